package api

import (
	"bufio"
	"encoding/csv"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"github.com/danielgtaylor/huma/v2"
)

const (
	csvType       = "text/csv; charset=utf-8"
	csvBufferSize = 64 << 10
)

var negativeNumberPattern = regexp.MustCompile(`^-[0-9]+(\.[0-9]+)?$`)

// escapeCSVText puts an apostrophe before a cell that a spreadsheet would run as a formula.
func escapeCSVText(text string) string {
	if text != "" && strings.IndexByte("=+-@\t\r", text[0]) >= 0 && !negativeNumberPattern.MatchString(text) {
		return "'" + text
	}
	return text
}

func formatNumber[T uint8 | uint16 | uint32 | uint64](value T) string {
	return strconv.FormatUint(uint64(value), 10)
}

// trackingWriter records whether a response has begun.
type trackingWriter struct {
	io.Writer
	hasWritten bool
}

func (w *trackingWriter) Write(data []byte) (int, error) {
	w.hasWritten = true
	return w.Writer.Write(data)
}

// newCSVResponse streams the rows that produce writes, with every cell escaped. If produce fails after the
// response has begun, the connection is reset, so that no client takes a partial file for a whole one.
func (s *Server) newCSVResponse(columns []string, produce func(writeRow func(cells ...string) error) error) *huma.StreamResponse {
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		ctx.SetHeader("Content-Type", csvType)
		body := &trackingWriter{Writer: ctx.BodyWriter()}
		writer := csv.NewWriter(bufio.NewWriterSize(body, csvBufferSize))
		err := writer.Write(columns)
		if err == nil {
			err = produce(func(cells ...string) error {
				for index, cell := range cells {
					cells[index] = escapeCSVText(cell)
				}
				return writer.Write(cells)
			})
		}
		switch {
		case err == nil:
			writer.Flush()
		case body.hasWritten:
			panic(http.ErrAbortHandler)
		default:
			s.writeError(ctx, err)
		}
	}}
}
