// Package cmdline builds the command lines of tests.
package cmdline

import (
	"slices"
	"strings"
)

// With adds flags to a command. Each replaces the command's own flag of that name, with its value,
// since ferry refuses a flag that is given two values.
func With(command []string, flags ...string) []string {
	command = slices.Clone(command)
	for _, flag := range flags {
		name, _, _ := strings.Cut(flag, "=")
		if i := slices.Index(command, name); i >= 0 && strings.HasPrefix(name, "--") {
			command = slices.Delete(command, i, i+2)
		}
	}
	return append(command, flags...)
}
