package scenario

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/galewood-learning/galemeet/internal/yamlfile"
)

const (
	// maxNumber bounds every number, so that no duration or product of two fields overflows.
	maxNumber = 1e9
	// maxValueCount bounds the values decoded from one file, which YAML aliases could multiply.
	maxValueCount = 1_000_000
)

// FieldError reports an invalid value, with its position in the scenario file.
type FieldError struct {
	FileName string
	Line     int
	// Path is the key with its parents, such as meeting_groups[0].size.
	Path  string
	Cause string
}

// Error formats the error as FILE:LINE: PATH: CAUSE.
func (e *FieldError) Error() string {
	if e.Path == "" {
		return fmt.Sprintf("%s:%d: %s", e.FileName, e.Line, e.Cause)
	}
	return fmt.Sprintf("%s:%d: %s: %s", e.FileName, e.Line, e.Path, e.Cause)
}

// decoder fills structs from YAML nodes by their `key` tags, and keeps the first error.
type decoder struct {
	fileName string
	// lines maps the path of every value in the file to its line.
	lines map[string]int
	// keys maps the path of every mapping in the file to its keys.
	keys       map[string][]string
	valueCount int
	err        error
}

// fieldTag is a parsed `key` tag.
type fieldTag struct {
	key     string
	options []string
}

func (t fieldTag) hasOption(option string) bool { return slices.Contains(t.options, option) }

type taggedField struct {
	tag   fieldTag
	value reflect.Value
}

func newDecoder(fileName string) *decoder {
	return &decoder{fileName: fileName, lines: map[string]int{"": 1}, keys: map[string][]string{}}
}

// fail records an error at the line of path, or of its nearest parent that the file contains.
func (d *decoder) fail(path, format string, arguments ...any) {
	if d.err != nil {
		return
	}
	parent := path
	for !d.isPresent(parent) {
		parent = parent[:max(0, strings.LastIndexAny(parent, ".["))]
	}
	d.err = &FieldError{FileName: d.fileName, Line: d.lines[parent], Path: path, Cause: fmt.Sprintf(format, arguments...)}
}

func (d *decoder) isPresent(path string) bool {
	_, isPresent := d.lines[path]
	return isPresent
}

func indexPath(parent string, index int) string { return parent + "[" + strconv.Itoa(index) + "]" }

func (d *decoder) decodeValue(node *yaml.Node, path string, tag fieldTag, value reflect.Value) {
	if !d.isPresent(path) {
		d.lines[path] = node.Line
	}
	if d.valueCount++; d.valueCount > maxValueCount {
		d.fail(path, "the file has more than %d values", maxValueCount)
	}
	if d.err != nil {
		return
	}
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	switch target := value.Addr().Interface().(type) {
	case *string:
		*target = d.decodeString(node, path)
	case *bool:
		if node.ShortTag() != "!!bool" || node.Decode(target) != nil {
			d.fail(path, "expected true or false, got %s", yamlfile.DescribeNode(node))
		}
	case *uint64:
		if node.ShortTag() != "!!int" || node.Decode(target) != nil {
			d.fail(path, "expected a non-negative integer, got %s", yamlfile.DescribeNode(node))
		}
	case *int:
		number := d.decodeNumber(node, path, tag)
		if number != math.Trunc(number) {
			d.fail(path, "expected an integer, got %s", yamlfile.DescribeNode(node))
		}
		*target = int(number)
	case *float64:
		*target = d.decodeNumber(node, path, tag)
	case *time.Duration:
		*target = convertDuration(d.decodeNumber(node, path, tag), tag.key)
		if *target == 0 && tag.hasOption("positive") {
			d.fail(path, "must be at least 1 ns, got %s", node.Value)
		}
	case *Range:
		*target = d.decodeRange(node, path, tag)
	case *DurationRange:
		bounds := d.decodeRange(node, path, tag)
		*target = DurationRange{convertDuration(bounds.Min, tag.key), convertDuration(bounds.Max, tag.key)}
	case *CurvePoint:
		*target = d.decodeCurvePoint(node, path, tag)
	case *Target:
		target.Kind, target.Name, _ = strings.Cut(d.decodeString(node, path), ":")
	case *NamedValue:
		target.Value = d.decodeNumber(node, path, tag)
	default:
		d.decodeComposite(node, path, tag, value)
	}
}

func (d *decoder) decodeComposite(node *yaml.Node, path string, tag fieldTag, value reflect.Value) {
	switch {
	case value.Kind() == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		d.decodeValue(node, path, tag, value.Elem())
	case value.Kind() == reflect.Struct:
		d.decodeStruct(node, path, value)
	case tag.hasOption("named"):
		value.SetZero()
		d.visitMapping(node, path, func(key string, child *yaml.Node) {
			element := reflect.New(value.Type().Elem()).Elem()
			element.FieldByName("Name").SetString(key)
			d.decodeValue(child, yamlfile.JoinPath(path, key), tag, element)
			value.Set(reflect.Append(value, element))
		})
	case node.Kind != yaml.SequenceNode:
		d.fail(path, "expected a list, got %s", yamlfile.DescribeNode(node))
	default:
		value.Set(reflect.MakeSlice(value.Type(), len(node.Content), len(node.Content)))
		for index, child := range node.Content {
			d.decodeValue(child, indexPath(path, index), tag, value.Index(index))
		}
	}
}

func (d *decoder) decodeStruct(node *yaml.Node, path string, value reflect.Value) {
	fields := listFields(value)
	d.visitMapping(node, path, func(key string, child *yaml.Node) {
		index := slices.IndexFunc(fields, func(field taggedField) bool { return field.tag.key == key })
		if index < 0 {
			d.fail(yamlfile.JoinPath(path, key), "unknown field; expected one of %s", strings.Join(listKeys(fields), ", "))
			return
		}
		d.decodeValue(child, yamlfile.JoinPath(path, key), fields[index].tag, fields[index].value)
	})
}

// visitMapping calls visit for each entry of a mapping, in file order. It expands merge keys (<<).
func (d *decoder) visitMapping(node *yaml.Node, path string, visit func(key string, child *yaml.Node)) {
	if node.Kind != yaml.MappingNode {
		d.fail(path, "expected a mapping of keys to values, got %s", yamlfile.DescribeNode(node))
		return
	}
	d.keys[path] = []string{}
	entries := slices.Clone(node.Content)
	for index := 0; index+1 < len(entries) && d.err == nil; index += 2 {
		key, child := entries[index], entries[index+1]
		if key.ShortTag() == "!!merge" && child.Kind == yaml.AliasNode && len(entries) < maxValueCount {
			entries = append(entries, child.Alias.Content...)
			continue
		}
		childPath := yamlfile.JoinPath(path, key.Value)
		firstLine, isDuplicate := d.lines[childPath]
		if isDuplicate && index >= len(node.Content) {
			continue // An explicit key overrides a merged one.
		}
		d.lines[childPath] = key.Line
		if isDuplicate {
			d.fail(childPath, "duplicate key, first defined on line %d", firstLine)
		}
		d.keys[path] = append(d.keys[path], key.Value)
		visit(key.Value, child)
	}
}

// checkRequired reports the first required key that a mapping of the file omits.
func (d *decoder) checkRequired(path string, tag fieldTag, value reflect.Value) {
	switch value.Kind() {
	case reflect.Struct:
		for _, field := range listFields(value) {
			fieldPath := yamlfile.JoinPath(path, field.tag.key)
			if d.isPresent(fieldPath) {
				d.checkRequired(fieldPath, field.tag, field.value)
			} else if field.tag.hasOption("required") {
				d.fail(fieldPath, "required field is missing")
			}
		}
	case reflect.Slice:
		if value.Len() == 0 && tag.hasOption("required") {
			d.fail(path, "must not be empty")
		}
		for index := range value.Len() {
			elementPath := indexPath(path, index)
			if tag.hasOption("named") {
				elementPath = yamlfile.JoinPath(path, value.Index(index).FieldByName("Name").String())
			}
			d.checkRequired(elementPath, tag, value.Index(index))
		}
	default:
	}
}

func listFields(value reflect.Value) []taggedField {
	var fields []taggedField
	for index := range value.NumField() {
		text, isTagged := value.Type().Field(index).Tag.Lookup("key")
		if !isTagged {
			continue
		}
		parts := strings.Split(text, ",")
		tag := fieldTag{key: parts[0], options: parts[1:]}
		if tag.hasOption("inline") {
			fields = append(fields, listFields(value.Field(index))...)
		} else {
			fields = append(fields, taggedField{tag, value.Field(index)})
		}
	}
	return fields
}

func listKeys(fields []taggedField) []string {
	return collectNames(fields, func(field taggedField) string { return field.tag.key })
}

func (d *decoder) decodeString(node *yaml.Node, path string) string {
	if node.Kind != yaml.ScalarNode || node.ShortTag() == "!!null" {
		d.fail(path, "expected a string, got %s", yamlfile.DescribeNode(node))
	}
	return node.Value
}

func (d *decoder) decodeNumber(node *yaml.Node, path string, tag fieldTag) float64 {
	var number float64
	isNumeric := node.ShortTag() == "!!int" || node.ShortTag() == "!!float"
	switch {
	case !isNumeric || node.Decode(&number) != nil || math.IsNaN(number):
		d.fail(path, "expected a number, got %s", yamlfile.DescribeNode(node))
	case len(node.Value) > 1 && node.Value[0] == '0' && node.Value[1] >= '0' && node.Value[1] <= '9':
		d.fail(path, "%s is ambiguous, because YAML reads a leading zero as octal; remove the zero", node.Value)
	case number < 0:
		d.fail(path, "must not be negative, got %s", node.Value)
	case number == 0 && tag.hasOption("positive"):
		d.fail(path, "must be greater than 0, got %s", node.Value)
	case number > 1 && tag.hasOption("share"):
		d.fail(path, "must be between 0 and 1, got %s", node.Value)
	case number > maxNumber:
		d.fail(path, "must be at most %.0f, got %s", maxNumber, node.Value)
	default:
		return number
	}
	return 0
}

func (d *decoder) decodeRange(node *yaml.Node, path string, tag fieldTag) Range {
	if node.Kind != yaml.SequenceNode {
		number := d.decodeNumber(node, path, tag)
		return Range{number, number}
	}
	if len(node.Content) != 2 {
		d.fail(path, "expected a number or [min, max], got %s", yamlfile.DescribeNode(node))
		return Range{}
	}
	bounds := Range{d.decodeNumber(node.Content[0], path, tag), d.decodeNumber(node.Content[1], path, tag)}
	if bounds.Min > bounds.Max {
		d.fail(path, "min %v exceeds max %v", bounds.Min, bounds.Max)
	}
	return bounds
}

func (d *decoder) decodeCurvePoint(node *yaml.Node, path string, tag fieldTag) CurvePoint {
	if node.Kind != yaml.SequenceNode || len(node.Content) != 2 {
		d.fail(path, "expected [time_s, value], got %s", yamlfile.DescribeNode(node))
		return CurvePoint{}
	}
	return CurvePoint{
		At:    convertDuration(d.decodeNumber(node.Content[0], path, fieldTag{}), "time_s"),
		Value: d.decodeNumber(node.Content[1], path, tag),
	}
}

// convertDuration applies the unit that the suffix of key names.
func convertDuration(number float64, key string) time.Duration {
	unit := time.Second
	if strings.HasSuffix(key, "_ms") {
		unit = time.Millisecond
	}
	return time.Duration(math.Round(number * float64(unit)))
}
