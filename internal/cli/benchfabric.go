package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/lab/fabricbench"
	"github.com/tallowmere/ferry/internal/lab/fit"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
)

func init() {
	benchmarks = append(benchmarks, benchFabricCommand)
	sandboxed(benchFabricInside, measureFabric)
}

const benchFabricInside = "bench-fabric-inside"

// A fabricRun is what the sandbox of one run is told.
type fabricRun struct {
	Setup fabricbench.Setup
	JSON  bool
}

func benchFabricCommand() *cobra.Command {
	suites := slices.Sorted(maps.Keys(fabricbench.Suites))
	cmd := &cobra.Command{
		Use:   "fabric [SUITE...]",
		Short: "Time moves until the last of thousands of endpoints has the route",
		Long: `Time moves until the last of thousands of endpoints has the route.

  pair    one pair of reflectors: moves at a steady rate, and 1,200 at once
  pairs   the same with two pairs
  faults  reflectors die and freeze; endpoints reconnect, reboot and stop reading
  frr     FRR's bgpd as the reflectors (needs Debian's frr)
  scale   1,000 to 16,000 endpoints, at 80 moves a second

With no suite it runs them all, which takes root, 32 cores and 70 GiB. The flags
change every fabric of a suite.`,
		Example:   "  ferry bench fabric pair --endpoints 400 --routes 12000 --runs 1",
		ValidArgs: suites,
		Args:      cobra.OnlyValidArgs,
	}
	var change fabricbench.Setup
	cmd.Flags().IntVar(&change.Endpoints, "endpoints", 0, "tunnel endpoints")
	cmd.Flags().IntVar(&change.Routes, "routes", 0, "routes in every table")
	cmd.Flags().IntVar(&change.Reflectors, "reflectors", 0, "reflectors in all")
	cmd.Flags().IntVar(&change.Rate, "rate", 0, "moves a second")
	cmd.Flags().StringSliceVar(&change.Trials, "trials", nil, fmt.Sprint("some of ", fabricbench.Trials()))
	runs := cmd.Flags().Int("runs", 3, "how many times to run each fabric, in turn")
	// For why --json is off, and when to use it, see the same flag in operator.go.
	asJSON := cmd.Flags().Bool("json", false, "print each run as a line of JSON")

	cmd.RunE = func(cmd *cobra.Command, chosen []string) error {
		if len(chosen) == 0 {
			chosen = suites
		}
		setups, err := fabricSetups(chosen, change)
		if err != nil {
			return badInput(err)
		}
		for _, setup := range slices.Repeat(setups, max(*runs, 0)) {
			if err := runFabric(cmd.Context(), fabricRun{setup, *asJSON}); err != nil {
				return labExit(err)
			}
		}
		return nil
	}
	return cmd
}

func fabricSetups(suites []string, change fabricbench.Setup) (setups []fabricbench.Setup, err error) {
	for _, suite := range suites {
		for _, s := range fabricbench.Suites[suite] {
			s.Endpoints, s.Routes = cmp.Or(change.Endpoints, s.Endpoints), cmp.Or(change.Routes, s.Routes)
			s.Reflectors, s.Rate = cmp.Or(change.Reflectors, s.Reflectors), cmp.Or(change.Rate, s.Rate)
			if change.Trials != nil {
				s.Trials = change.Trials
			}
			if err := s.Check(); err != nil {
				return nil, err
			}
			if free := fit.ThisMachine().Memory; s.Memory() > free {
				return nil, fmt.Errorf("%s needs about %s, and %s is free\n  try: fewer --routes or --endpoints", s, s.Memory(), free)
			}
			setups = append(setups, s)
		}
	}
	return setups, nil
}

func runFabric(ctx context.Context, run fabricRun) error {
	dir, err := newBenchDir()
	if err != nil {
		return err
	}
	input, err := json.Marshal(run)
	if err == nil {
		_, err = sandbox.Start(ctx, []string{benchFabricInside, dir}, bytes.NewReader(input))
	}
	if err != nil {
		return err // its logs stay
	}
	return os.RemoveAll(dir)
}

// measureFabric is one run, within its sandbox.
func measureFabric(cmd *cobra.Command, dir string, run fabricRun) error {
	result, err := fabricbench.Run(cmd.Context(), run.Setup, dir)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", run.Setup, err)
	case run.JSON:
		return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
	}
	_, err = fmt.Fprint(cmd.OutOrStdout(), result)
	return err
}
