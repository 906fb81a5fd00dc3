package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/lab/qemubench"
)

func init() {
	benchmarks = append(benchmarks, benchQEMUCommand)
	sandboxed(qemubench.InsideVerb, func(cmd *cobra.Command, _ string, trial qemubench.Trial) error {
		return qemubench.Inside(cmd.Context(), trial)
	})
}

func benchQEMUCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "qemu [CASE...]",
		Short: "Compare Ferry with QEMU's own live migration",
		Long: `Move the same guests over the same 10Gbit link, with Ferry and with QEMU's
own migration in several tunings, in turn. Then move them as libvirt's domains, with
Ferry and with virsh migrate --live in the same tunings. Both use the QEMU on the PATH.

  tiny   1GiB with no operating system, so that only the move causes silence; needs gcc
  quiet  1GiB, writing nothing
  busy   1GiB, writing 900MB/s
  eight  8 guests of 512MiB, each writing 900MB/s

With no case it runs them all, which takes root, 24 cores, 12GiB and an hour.`,
		Example:   "  ferry bench qemu busy --only 'ferry|5ms' --runs 1",
		ValidArgs: []string{"tiny", "quiet", "busy", "eight"},
		Args:      cobra.OnlyValidArgs,
	}
	runs := cmd.Flags().Int("runs", 3, "how many times each contender runs each case")
	runTrials := trialFlags(cmd, qemubench.Table)
	cmd.RunE = func(_ *cobra.Command, chosen []string) error {
		cases := slices.DeleteFunc(slices.Clone(qemubench.Cases), func(c qemubench.Case) bool { return len(chosen) > 0 && !slices.Contains(chosen, c.Name) })
		return runTrials(cases, *runs)
	}
	return cmd
}

// trialFlags adds the flags that the comparisons with QEMU share. The function that it returns has
// the contenders take turns at the cases, and prints the table.
func trialFlags(cmd *cobra.Command, table func([]qemubench.Result) string) func(cases []qemubench.Case, runs int) error {
	limit := cmd.Flags().Duration("limit", time.Minute, "when to give up on moves that have not ended")
	// For why --json is off, and when to use it, see the same flag in operator.go.
	asJSON := cmd.Flags().Bool("json", false, "print each run as a line of JSON")
	only := new(regexp.Regexp)
	cmd.Flags().TextVar(only, "only", regexp.MustCompile(""), "only the contenders whose names match this `pattern`")

	return func(cases []qemubench.Case, runs int) error {
		if err := linux.Check(); err != nil {
			return badInput(err)
		}
		dir, err := newBenchDir()
		if err != nil {
			return err
		}
		var trials []qemubench.Trial
		for _, c := range slices.Repeat(cases, max(runs, 0)) {
			trials = append(trials, c.Trials(newSeed(), *limit, dir)...)
		}
		trials = slices.DeleteFunc(trials, func(t qemubench.Trial) bool { return !only.MatchString(t.Contender()) })
		if err := libvirtd.Check(); err != nil && slices.ContainsFunc(trials, func(t qemubench.Trial) bool { return t.Libvirt }) {
			return badInput(fmt.Errorf("%w\n  try: or leave libvirt out, with --only '^ferry$|^qemu'", err))
		}
		if err := compare(cmd, trials, *asJSON, table); err != nil {
			return labExit(err) // its logs stay
		}
		return os.RemoveAll(dir)
	}
}

func compare(cmd *cobra.Command, trials []qemubench.Trial, asJSON bool, table func([]qemubench.Result) string) error {
	var results []qemubench.Result
	for i, trial := range trials {
		cmd.PrintErrf("%d of %d: %s, %s: ", i+1, len(trials), trial.Case.Name, trial.Contender())
		result, err := trial.Run(cmd.Context())
		if err != nil {
			return err
		}
		cmd.PrintErrf("%d moved in %.1fs, silent up to %.0fms\n", result.Moved, result.Seconds, slices.Max(result.Silences))
		results = append(results, result)
		if asJSON {
			if err := json.NewEncoder(cmd.OutOrStdout()).Encode(result); err != nil {
				return fmt.Errorf("print the result: %w", err)
			}
		}
	}
	if !asJSON {
		fmt.Fprint(cmd.OutOrStdout(), table(results))
	}
	return nil
}
