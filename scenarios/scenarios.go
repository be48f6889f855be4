// Package scenarios embeds the values that a scenario file may omit.
package scenarios

import _ "embed" // Required by the go:embed directive.

// Defaults is the content of defaults.yaml.
//
//go:embed defaults.yaml
var Defaults []byte
