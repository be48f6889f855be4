package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/build"
	"go/constant"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"
)

const header = "// Code generated from api/signaling by `make generate`. DO NOT EDIT.\n"

var (
	// renamedTypes avoids the names of JavaScript's global types.
	renamedTypes        = map[string]string{"Error": "ErrorBody"}
	wordBoundaryPattern = regexp.MustCompile(`([a-z0-9])([A-Z])|([A-Z])([A-Z][a-z]{2})`)
)

// generator translates one type-checked package.
type generator struct {
	scope *types.Scope
	// comments has the doc comments by the position of the declared name.
	comments map[token.Pos]string
	err      error
}

// generateFiles returns the contents of the JavaScript files for the Go package in directory, by file name.
func generateFiles(directory string) (map[string]string, error) {
	description, err := build.ImportDir(directory, 0)
	if err != nil {
		return nil, err
	}
	g, fileSet := &generator{comments: map[token.Pos]string{}}, token.NewFileSet()
	var files []*ast.File
	for _, name := range description.GoFiles {
		file, err := parser.ParseFile(fileSet, filepath.Join(directory, name), nil, parser.ParseComments)
		if err != nil {
			return nil, err
		}
		ast.Inspect(file, g.recordComment)
		files = append(files, file)
	}
	checked, err := (&types.Config{Importer: importer.Default()}).Check(description.Name, fileSet, files, nil)
	if err != nil {
		return nil, err
	}
	g.scope = checked.Scope()
	typeText, constantText := header, header+"\n"
	for _, name := range g.scope.Names() {
		if !token.IsExported(name) {
			continue
		}
		switch object := g.scope.Lookup(name).(type) {
		case *types.TypeName:
			typeText += g.formatTypedef(object)
		case *types.Const:
			constantText += formatConstant(object)
		}
	}
	return map[string]string{"messages.js": typeText + "\nexport {};\n", "protocol.js": constantText}, g.err
}

func (g *generator) recordComment(node ast.Node) bool {
	switch node := node.(type) {
	case *ast.GenDecl:
		if node.Tok == token.TYPE && len(node.Specs) == 1 {
			g.comments[node.Specs[0].Pos()] = strings.Join(strings.Fields(node.Doc.Text()), " ")
		}
	case *ast.Field:
		g.comments[node.Pos()] = strings.Join(strings.Fields(node.Doc.Text()), " ")
	}
	return true
}

// formatConstant omits the values of the package's own types, which formatTypedef lists. A duration becomes milliseconds.
func formatConstant(object *types.Const) string {
	name, value := strings.ToUpper(wordBoundaryPattern.ReplaceAllString(object.Name(), "${1}${3}_${2}${4}")), object.Val()
	if object.Type().String() == "time.Duration" {
		nanoseconds, _ := constant.Int64Val(value)
		return fmt.Sprintf("export const %s_MS = %d;\n", name, time.Duration(nanoseconds).Milliseconds())
	}
	if _, isNamed := object.Type().(*types.Named); isNamed {
		return ""
	}
	return fmt.Sprintf("export const %s = %s;\n", name, value.ExactString())
}

func (g *generator) formatTypedef(object types.Object) string {
	definition, properties := "object", []string(nil)
	if fields, isStruct := object.Type().Underlying().(*types.Struct); isStruct {
		properties = g.listProperties(fields)
	} else if definition = g.formatUnion(object.Type()); definition == "" {
		definition = g.formatType(object.Type().Underlying())
	}
	lines := append([]string{g.comments[object.Pos()], fmt.Sprintf("@typedef {%s} %s", definition, g.formatType(object.Type()))}, properties...)
	return "\n/**\n * " + strings.Join(lines, "\n * ") + "\n */\n"
}

// formatUnion lists the string constants of type named.
func (g *generator) formatUnion(named types.Type) string {
	var values []string
	for _, name := range g.scope.Names() {
		if object, isConstant := g.scope.Lookup(name).(*types.Const); isConstant && object.Type() == named && object.Val().Kind() == constant.String {
			values = append(values, object.Val().ExactString())
		}
	}
	return strings.Join(values, " | ")
}

// listProperties follows encoding/json, which inlines an embedded struct without a name in its tag.
func (g *generator) listProperties(fields *types.Struct) (lines []string) {
	for index := range fields.NumFields() {
		field, options := fields.Field(index), strings.Split(reflect.StructTag(fields.Tag(index)).Get("json"), ",")
		name := options[0]
		embedded, isStruct := field.Type().Underlying().(*types.Struct)
		switch {
		case name == "" && field.Embedded() && isStruct:
			lines = append(lines, g.listProperties(embedded)...)
		case name == "-" || !field.Exported():
		case name == "":
			g.err = errors.Join(g.err, fmt.Errorf("field %s has no name in its json tag", field.Name()))
		default:
			if slices.Contains(options, "omitempty") || slices.Contains(options, "omitzero") {
				name = "[" + name + "]"
			}
			lines = append(lines, strings.TrimSpace(fmt.Sprintf("@property {%s} %s %s", g.formatType(field.Type()), name, g.comments[field.Pos()])))
		}
	}
	return lines
}

func (g *generator) formatType(goType types.Type) string {
	switch goType := goType.(type) {
	case *types.Named:
		if name := goType.Obj().Name(); goType.Obj().Parent() == g.scope {
			if renamed, isRenamed := renamedTypes[name]; isRenamed {
				return renamed
			}
			return name
		}
	case *types.Pointer:
		return g.formatType(goType.Elem())
	case *types.Slice:
		if types.Identical(goType.Elem(), types.Typ[types.Byte]) {
			// encoding/json uses base64.
			return "string"
		}
		return g.formatType(goType.Elem()) + "[]"
	case *types.Array:
		return "[" + strings.Join(slices.Repeat([]string{g.formatType(goType.Elem())}, int(goType.Len())), ", ") + "]"
	case *types.Map:
		return "Record<string, " + g.formatType(goType.Elem()) + ">"
	case *types.Basic:
		switch info := goType.Info(); {
		case info&types.IsBoolean != 0:
			return "boolean"
		case info&types.IsNumeric != 0:
			return "number"
		case info&types.IsString != 0:
			return "string"
		}
	}
	g.err = errors.Join(g.err, fmt.Errorf("type %s has no JavaScript form", goType))
	return ""
}
