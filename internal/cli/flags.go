package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/strict"
)

// A quantity is a flag that takes a number with its unit.
type quantity[T fleet.Bytes | fleet.Rate] struct {
	value *T
	parse func(string) (T, error)
	kind  string
}

func sizeValue(value *fleet.Bytes) quantity[fleet.Bytes] {
	return quantity[fleet.Bytes]{value, fleet.ParseBytes, "size"}
}

func rateValue(value *fleet.Rate) quantity[fleet.Rate] {
	return quantity[fleet.Rate]{value, fleet.ParseRate, "rate"}
}

func (q quantity[T]) Set(text string) (err error) {
	*q.value, err = q.parse(text)
	return err
}

func (q quantity[T]) String() string {
	if *q.value == 0 {
		return ""
	}
	return fmt.Sprint(*q.value)
}

func (q quantity[T]) Type() string { return q.kind }

// refusesEmptyFlags marks the verbs that use the API, which takes an empty value for "any" or "the default".
const refusesEmptyFlags = "refuses-empty-flags"

// mayBeEmpty are the flags for which an empty value is an ordinary one.
var mayBeEmpty = []string{"after", "cmdline", "reason"}

// checkFlags refuses a command line of which any part would be dropped in silence.
func checkFlags(cmd *cobra.Command, args []string) error {
	if cmd.DisableFlagParsing {
		return nil // as for the shell's completion
	}
	_, args, err := cmd.Root().Find(args) // drops the names of the verbs
	if err != nil {
		return err
	}
	return strict.CommandLine(cmd.Flags(), args, func(flag, value string) error {
		if value == "" && cmd.Annotations[refusesEmptyFlags] != "" && !slices.Contains(mayBeEmpty, flag) {
			return fmt.Errorf("--%s is empty; check for an unset shell variable, or leave the flag out", flag)
		}
		return nil
	})
}
