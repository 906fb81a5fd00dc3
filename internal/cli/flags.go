package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallowmere/ferry/internal/fleet"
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

// checkNoFlagIsEmpty reads the command line again, because a flag that takes a list drops an empty value.
func checkNoFlagIsEmpty(cmd *cobra.Command, args []string) error {
	if cmd.Annotations[refusesEmptyFlags] == "" {
		return nil
	}
	flags := pflag.NewFlagSet(cmd.Name(), pflag.ContinueOnError)
	flags.AddFlagSet(cmd.Flags())
	return flags.ParseAll(args, func(flag *pflag.Flag, value string) error {
		if value == "" && !slices.Contains(mayBeEmpty, flag.Name) {
			return fmt.Errorf("--%s is empty; check for an unset shell variable, or leave the flag out", flag.Name)
		}
		return nil
	})
}
