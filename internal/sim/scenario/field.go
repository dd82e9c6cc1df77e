package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// maxErrorCount limits the errors reported for one file.
const maxErrorCount = 20

// field is a position in a YAML document. An absent field has no node and the line of its parent.
type field struct {
	path   string
	name   string
	line   int
	node   *yaml.Node
	errors *[]error
}

func newRootField(path string, document *yaml.Node) field {
	root := field{path: path, line: 1, errors: new([]error)}
	if len(document.Content) > 0 {
		root.node = document.Content[0]
	}
	return root
}

func (f field) newChild(name string, node *yaml.Node) field {
	f.name, f.node = name, node
	if node != nil {
		f.line = node.Line
		if node.Alias != nil {
			f.node = node.Alias
		}
	}
	return f
}

// listEntries returns the values of a mapping by key, including those merged with "<<".
func (f field) listEntries() map[string]yaml.Node {
	var entries map[string]yaml.Node
	if f.node == nil || f.node.Decode(&entries) != nil {
		return nil
	}
	return entries
}

func (f field) getKey(key string) field {
	name := strings.TrimPrefix(f.name+"."+key, ".")
	if node, isPresent := f.listEntries()[key]; isPresent {
		return f.newChild(name, &node)
	}
	return f.newChild(name, nil)
}

func (f field) getItem(index int) field {
	name := fmt.Sprintf("%s[%d]", f.name, index)
	if f.node != nil && f.node.Kind == yaml.SequenceNode && index < len(f.node.Content) {
		return f.newChild(name, f.node.Content[index])
	}
	return f.newChild(name, nil)
}

func (f field) isPresent() bool { return f.node != nil && f.node.ShortTag() != "!!null" }

func (f field) addError(format string, arguments ...any) {
	if len(*f.errors) < maxErrorCount {
		*f.errors = append(*f.errors, fmt.Errorf("%s:%d: %s: %s", f.path, f.line, f.name, fmt.Sprintf(format, arguments...)))
	}
}

func (f field) getError() error { return errors.Join(*f.errors...) }

// checkRange records an error unless low <= value <= high. NaN is out of every range.
func checkRange[T cmp.Ordered](f field, value, low, high T) {
	if isInRange := value >= low && value <= high; !isInRange {
		f.addError("got %v, expected %v to %v", value, low, high)
	}
}

// checkCount is checkRange for an integer. The decoder truncates a fraction without an error.
func checkCount(f field, value, low, high int) {
	var exact float64
	if f.isPresent() && f.node.Decode(&exact) == nil && exact != float64(value) {
		f.addError("got %s, expected an integer", f.node.Value)
		return
	}
	checkRange(f, value, low, high)
}

func checkChoice[T ~string](f field, value T, choices ...T) bool {
	isValid := slices.Contains(choices, value)
	if !isValid {
		f.addError("got %q, expected one of %v", value, choices)
	}
	return isValid
}

// checkItems records an error for each empty item of a list, which the decoder would skip.
func checkItems(f field) {
	if f.node == nil {
		return
	}
	for index := range f.node.Content {
		if item := f.getItem(index); !item.isPresent() {
			item.addError("list item is empty")
		}
	}
}
