package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/api/client"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/lab/soak"
)

func labSoakCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "soak",
		Short: "Move VMs under random faults, round after round, and judge safety",
		Args:  cobra.NoArgs,
	}
	var config soak.Config
	flags := cmd.Flags()
	flags.Uint64Var(&config.Seed, "seed", 0, "the seed of the first round; each later round takes the next number (default: a new one)")
	flags.IntVar(&config.Moves, "moves", 5000, "go on until so many moves have been tried")
	flags.IntVar(&config.Faults, "faults", 500, "and so many faults have struck")
	flags.IntVar(&config.Labs, "labs", 0, "how many rounds to play at once (default: one for every six cores)")
	replay := flags.Uint64("replay", 0, "play only the round with this `seed`")
	// For why --json is off, and when to use it, see the same flag in operator.go.
	asJSON := flags.Bool("json", false, "print the result as JSON, and no progress")
	cmd.MarkFlagsMutuallyExclusive("seed", "replay")

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if flags.Changed("replay") {
			config = soak.Config{Seed: *replay, Labs: 1}
		} else if !flags.Changed("seed") {
			config.Seed = newSeed()
		}
		config.Labs, config.Progress = max(cmp.Or(config.Labs, runtime.NumCPU()/6), 1), cmd.ErrOrStderr()
		if *asJSON {
			config.Progress = io.Discard
		}
		if config.Dir, err = filepath.Abs(client.LabDir()); err != nil {
			return err
		}
		tally, err := soak.Run(cmd.Context(), config)
		if err != nil {
			return labExit(err)
		}
		if *asJSON {
			if err := json.NewEncoder(cmd.OutOrStdout()).Encode(tally); err != nil {
				return fmt.Errorf("print the result: %w", err)
			}
		} else {
			fmt.Fprintf(cmd.OutOrStdout(), "%d moves (%d committed) under %d faults, in %s from seed %d: %d failed\n",
				tally.Moves, tally.Committed, tally.Faults, show.Count(tally.Rounds, "round"), tally.Seed, len(tally.Failed))
		}
		if len(tally.Failed) > 0 {
			return exitError{code: exitFailed}
		}
		return nil
	}
	return cmd
}
