// Package yamlfile parses hand-written YAML files, and describes their errors by the likely cause.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

// ErrEmpty means that the text has no YAML document.
var ErrEmpty = errors.New("the file contains no YAML document")

var fencePattern = regexp.MustCompile("(?m)^[\ufeff \t]*(```|~~~)")

// ParseDocument returns the root node of the only document in text.
func ParseDocument(text []byte) (*yaml.Node, error) {
	if location := fencePattern.FindIndex(text); location != nil {
		return nil, fmt.Errorf("line %d is a Markdown code fence; delete it", 1+bytes.Count(text[:location[0]], []byte("\n")))
	}
	parser := yaml.NewDecoder(bytes.NewReader(text))
	var document, extraDocument yaml.Node
	if err := parser.Decode(&document); errors.Is(err, io.EOF) {
		return nil, ErrEmpty
	} else if err != nil {
		return nil, err
	}
	if err := parser.Decode(&extraDocument); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if err == nil && extraDocument.Content[0].ShortTag() != "!!null" {
		return nil, fmt.Errorf("line %d: expected one YAML document, found a second", extraDocument.Line)
	}
	return document.Content[0], nil
}

// AddWhitespaceHint adds to err the first character of text that looks like a space in an
// editor and is none in YAML. It returns nil if err is nil.
func AddWhitespaceHint(err error, text []byte) error {
	if err == nil {
		return nil
	}
	for index, line := range strings.Split(string(text), "\n") {
		content, _, _ := strings.Cut(line, "#")
		if strings.HasPrefix(strings.TrimLeft(content, " "), "\t") {
			return fmt.Errorf("%w (line %d is indented with a tab; YAML requires spaces)", err, index+1)
		}
		if strings.Contains(content, "\u00a0") {
			return fmt.Errorf("%w (line %d has a no-break space; YAML requires ordinary spaces)", err, index+1)
		}
	}
	return err
}

// DescribeNode returns node as the object of "expected X, got".
func DescribeNode(node *yaml.Node) string {
	switch {
	case node.Kind == yaml.MappingNode:
		return "a mapping"
	case node.Kind == yaml.SequenceNode:
		return fmt.Sprintf("a list of length %d", len(node.Content))
	case node.ShortTag() == "!!null":
		return "no value"
	case node.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) != 0:
		return fmt.Sprintf("the quoted string %.60q", node.Value)
	default:
		return fmt.Sprintf("%.60q", node.Value)
	}
}

// JoinPath returns the path of key in the mapping at parent. The root's path is empty.
func JoinPath(parent, key string) string {
	if parent == "" {
		return key
	}
	return parent + "." + key
}
