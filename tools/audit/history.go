package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"
)

// operation is one HTTP request with its response, one event of a stream, or one injected fault.
type operation struct {
	Kind    string `json:"kind"`
	Hub     int    `json:"hub"`
	Method  string `json:"method,omitempty"`
	Path    string `json:"path,omitempty"` // For a fault, the node's name.
	Key     string `json:"key,omitempty"`  // The idempotency key, or the ID of a stream.
	Request string `json:"request,omitempty"`
	// Status is 0 if no complete response arrived.
	Status int `json:"status"`
	// Response is the body. Binary bodies are replaced with a summary.
	Response string `json:"response,omitempty"`
	// Start and End count from the start of the recording, on one monotonic clock.
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
}

func (o operation) isSuccess() bool { return o.Status/100 == 2 }

// isRefusal is true if the API promises that the request changed nothing and that a retry is pointless.
func (o operation) isRefusal() bool {
	return o.Status/100 == 4 && o.Status != http.StatusTooManyRequests
}

func (o operation) isDecided() bool { return o.isSuccess() || o.isRefusal() }

func (o operation) String() string {
	return fmt.Sprintf("[%.3f-%.3f hub/%d %s %s key=%s %.120s -> %d %.240s]",
		o.Start.Seconds(), o.End.Seconds(), o.Hub, o.Method, o.Path, o.Key, o.Request, o.Status, o.Response)
}

// decodeJSON returns the zero value for malformed text, which the checks then report as a mismatch.
func decodeJSON[T any](text string) (value T) {
	_ = json.Unmarshal([]byte(text), &value)
	return value
}

func encodeJSON(value any) string {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return string(text)
}

// history holds operations in the order of their End.
type history []operation

func newHistory(operations []operation) history {
	slices.SortStableFunc(operations, func(a, b operation) int { return cmp.Compare(a.End, b.End) })
	return operations
}

func (h history) filter(isSelected func(operation) bool) history {
	return slices.DeleteFunc(slices.Clone(h), func(o operation) bool { return !isSelected(o) })
}

func (h history) getKinds(kinds ...string) history {
	return h.filter(func(o operation) bool { return slices.Contains(kinds, o.Kind) })
}

func (h history) getSuccesses(kinds ...string) history {
	return h.getKinds(kinds...).filter(operation.isSuccess)
}

// getCommands merges the attempts of each key into one operation, from the first Start to the first decided response.
// A command without one keeps the status of an undecided attempt.
func (h history) getCommands(kinds ...string) (commands history) {
	indexes := map[string]int{}
	for _, attempt := range h.getKinds(kinds...) {
		index, exists := indexes[attempt.Key]
		if !exists {
			indexes[attempt.Key] = len(commands)
			commands = append(commands, attempt)
			continue
		}
		start := min(commands[index].Start, attempt.Start)
		if !commands[index].isDecided() {
			commands[index] = attempt
		}
		commands[index].Start = start
	}
	return newHistory(commands)
}

func writeHistoryFile(path string, operations []operation) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	for _, o := range operations {
		fmt.Fprintln(writer, encodeJSON(o))
	}
	return errors.Join(writer.Flush(), file.Close())
}

func readHistoryFile(path string) (operations []operation, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		var o operation
		if err := decoder.Decode(&o); errors.Is(err, io.EOF) {
			return operations, nil
		} else if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		operations = append(operations, o)
	}
}
