package config

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/galewood-learning/galemeet/internal/yamlfile"
)

// checkSchema normalizes the numbers and durations below node, and returns the line, key and cause of
// the first value that does not fit valueType. The YAML library's own errors name Go types instead of keys.
func checkSchema(node *yaml.Node, path string, valueType reflect.Type) error {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	if err := normalizeScalar(node, valueType); err != nil {
		return newSchemaError(node, path, err.Error())
	}
	switch {
	case node.Kind == yaml.MappingNode && valueType.Kind() == reflect.Struct:
		return checkMapping(node, path, valueType)
	case node.Kind == yaml.SequenceNode && valueType.Kind() == reflect.Slice:
		for index, child := range node.Content {
			if err := checkSchema(child, fmt.Sprintf("%s[%d]", path, index), valueType.Elem()); err != nil {
				return err
			}
		}
	case node.Decode(reflect.New(valueType).Interface()) != nil:
		return newSchemaError(node, path, "expected "+describeType(valueType)+", got "+yamlfile.DescribeNode(node))
	}
	return nil
}

func normalizeScalar(node *yaml.Node, valueType reflect.Type) error {
	if node.Kind != yaml.ScalarNode || node.ShortTag() == "!!null" {
		return nil
	}
	var normalize func(string) (string, error)
	switch isQuoted := node.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) != 0; {
	case valueType == reflect.TypeFor[time.Duration]():
		normalize = NormalizeDuration
	case valueType.Kind() == reflect.Int && !isQuoted:
		normalize = NormalizeInteger
	case valueType.Kind() == reflect.Float64 && !isQuoted:
		normalize = normalizeFraction
	default:
		return nil
	}
	normalized, err := normalize(node.Value)
	if err == nil && normalized != node.Value {
		node.Value, node.Tag = normalized, ""
	}
	return err
}

func checkMapping(node *yaml.Node, path string, structType reflect.Type) error {
	var keys []string
	var fieldTypes []reflect.Type
	for _, field := range reflect.VisibleFields(structType) {
		if key, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); key != "-" && !field.Anonymous {
			keys, fieldTypes = append(keys, key), append(fieldTypes, field.Type)
		}
	}
	for entry := range slices.Chunk(node.Content, 2) {
		key, value := entry[0], entry[1]
		if key.ShortTag() == "!!merge" {
			mergedType := structType
			if value.Kind == yaml.SequenceNode {
				mergedType = reflect.SliceOf(structType)
			}
			if err := checkSchema(value, path, mergedType); err != nil {
				return err
			}
			continue
		}
		childPath, index := yamlfile.JoinPath(path, key.Value), slices.Index(keys, key.Value)
		if index < 0 {
			return newSchemaError(key, childPath, "unknown key; expected one of "+strings.Join(keys, ", "))
		}
		if err := checkSchema(value, childPath, fieldTypes[index]); err != nil {
			return err
		}
	}
	return nil
}

func newSchemaError(node *yaml.Node, path, cause string) error {
	if path == "" {
		return fmt.Errorf("line %d: %s", node.Line, cause)
	}
	return fmt.Errorf("line %d: %s: %s", node.Line, path, cause)
}

func describeType(valueType reflect.Type) string {
	if valueType == reflect.TypeFor[time.Duration]() {
		return "a duration with a unit of ms, s, m, h or d"
	}
	switch valueType.Kind() {
	case reflect.Struct:
		return "a mapping of keys to values"
	case reflect.Slice:
		return "a list"
	case reflect.Bool:
		return "true or false"
	case reflect.String:
		return "a string"
	default:
		return "a number"
	}
}
