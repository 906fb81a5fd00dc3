package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/timing"
)

func labTimeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "time DIR...",
		Short: "Say where the time of each drain went, from the saved records of a run",
		Args:  cobra.MinimumNArgs(1),
	}
	// For why --json is off, and when to use it, see the same flag in operator.go.
	asJSON := cmd.Flags().Bool("json", false, "print the accounts as JSON")
	cmd.RunE = func(cmd *cobra.Command, dirs []string) error {
		run, err := record.Load(dirs...)
		if err != nil {
			return badInput(err)
		}
		drains := timing.Of(run)
		if len(drains) == 0 {
			return badInput(errors.New("the record has no drain that moved a VM"))
		}
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(drains)
		}
		var tables []string
		for _, d := range drains {
			tables = append(tables, d.Table())
		}
		_, err = fmt.Fprint(cmd.OutOrStdout(), strings.Join(tables, "\n"))
		return err
	}
	return cmd
}
