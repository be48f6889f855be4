// Package api holds the description of the HTTP API. Its subdirectories define the
// signaling messages and the protocol between nodes.
package api

import _ "embed"

// OpenAPI is the description of the HTTP API, as YAML.
//
//go:embed openapi.yaml
var OpenAPI []byte
