// Package scenarios holds the one scenario that is built into the binary.
package scenarios

import _ "embed" // for go:embed

// Demo is the text of demo.yaml, which `ferry demo` plays.
//
//go:embed demo.yaml
var Demo []byte
