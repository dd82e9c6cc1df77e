package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"

	"github.com/danielgtaylor/huma/v2"
)

// encodeJSON returns only the errors of encoding value, on which huma panics. A failed write
// means that the client has disconnected or stalled, and net/http then ends the connection or the stream.
func encodeJSON(w io.Writer, value any) error {
	return huma.DefaultJSONFormat.Marshal(errorDiscardingWriter{w}, value)
}

// errorDiscardingWriter reports every write as complete.
type errorDiscardingWriter struct{ io.Writer }

func (w errorDiscardingWriter) Write(data []byte) (int, error) {
	_, _ = w.Writer.Write(data)
	return len(data), nil
}

func decodeStrictJSON(data []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return err
	}
	if _, err := decoder.Token(); err != io.EOF {
		return errors.New("text follows the JSON value")
	}
	return nil
}
