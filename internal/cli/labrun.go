package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/lab"
	"github.com/tallowmere/ferry/internal/lab/judge"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/system/strict"
)

func labRunCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run FILE",
		Short: "Play a scenario, and judge whether every promise held",
		Args:  cobra.ExactArgs(1),
	}
	flags, verdict := addLabFlags(cmd), addVerdictFlags(cmd, judgeAll)
	keep := cmd.Flags().String("record", "", "the `directory` for the run's record (default $FERRY_LAB/record)")
	drawn := cmd.Flags().String("page", "", "the `file` for pictures of the run, as HTML (default $FERRY_LAB/page.html)")
	launchers := map[string]string{}
	strict.Repeatable(cmd.Flags(), "launcher", "`RACK=PROGRAM` starts that rack's agents and libvirt through a program that execs its arguments, as to give them another QEMU", addPair(launchers))
	spread := addPartFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		config, err := flags.config(args[0])
		if err = cmp.Or(err, verdict.check(), spread.apply(&config)); err != nil {
			return err
		}
		if err := setLaunchers(&config, launchers); err != nil {
			return badInput(err)
		}
		config.Page = *drawn
		verdict.apply(&config)
		if err := runWhereFree(cmd.Context(), &config, *keep); err != nil {
			return labExit(err)
		}
		if config.Part > 0 {
			return spread.done(config, flags.json)
		}
		return verdict.give(cmd, flags.json, config.Record)
	}
	return cmd
}

func setLaunchers(config *lab.Config, programs map[string]string) error {
	config.Launchers = map[string]string{}
	for r := range config.Scenario.Fleet.Racks {
		config.Launchers[scenario.RackName(r)] = ""
	}
	for rack, program := range programs {
		if _, exists := config.Launchers[rack]; !exists {
			return fmt.Errorf("--launcher: the scenario has no rack %s", rack)
		}
		path, err := exec.LookPath(program)
		if err != nil {
			return fmt.Errorf("--launcher: %w", err)
		}
		config.Launchers[rack] = path
	}
	return nil
}

// runWhereFree moves on to another directory if the default one is in use.
// Unlike a lab that stays up, a run needs nobody to find it.
func runWhereFree(ctx context.Context, config *lab.Config, record string) (err error) {
	for first, n := config.Dir, 2; ; n++ {
		if config.Record, err = filepath.Abs(cmp.Or(record, lab.RecordDir(config.Dir))); err != nil {
			return err
		}
		if err = lab.Run(ctx, *config); !errors.Is(err, lab.ErrBusy) || os.Getenv("FERRY_LAB") != "" {
			return err
		}
		config.Dir = fmt.Sprint(first, "-", n)
	}
}

func labJudgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "judge DIR...",
		Short: "Judge the saved records of a run, from one machine or many",
		Args:  cobra.MinimumNArgs(1),
	}
	verdict := addVerdictFlags(cmd, judgeAll)
	// For why --json is off, and when to use it, see the same flag in operator.go.
	asJSON := cmd.Flags().Bool("json", false, "print the report as JSON")
	cmd.RunE = func(cmd *cobra.Command, dirs []string) error {
		if err := verdict.check(); err != nil {
			return err
		}
		return verdict.give(cmd, *asJSON, dirs...)
	}
	return cmd
}

// The values of --judge.
const (
	judgeAll    = "all"
	judgeFair   = "fair"
	judgeTimely = "timely"
	judgeSafety = "safety"
)

// verdictFlags are those of the verbs that judge a record.
type verdictFlags struct{ report, judge string }

func addVerdictFlags(cmd *cobra.Command, judge string) *verdictFlags {
	v := new(verdictFlags)
	cmd.Flags().StringVar(&v.report, "report", "", "also write the report to this `file`, as JSON")
	cmd.Flags().StringVar(&v.judge, "judge", judge, "all; fair: excuse lateness while a core stood still; timely: or while threads waited for cores; or safety: report the milliseconds but do not fail on them")
	return v
}

// check finds out before a run, and not after it, that a flag will not do.
func (v *verdictFlags) check() error {
	if !slices.Contains([]string{judgeAll, judgeFair, judgeTimely, judgeSafety}, v.judge) {
		return badInput(fmt.Errorf("--judge takes all, fair, timely or safety, not %q", v.judge))
	}
	if _, err := os.Stat(filepath.Dir(v.report)); err != nil {
		return badInput(fmt.Errorf("there is nowhere to write the report: %w", err))
	}
	return nil
}

// apply has a run record the evidence that this way of judging needs.
func (v *verdictFlags) apply(config *lab.Config) {
	config.WatchCores, config.WatchDelays = v.judge == judgeFair, v.judge == judgeTimely
}

func (v *verdictFlags) give(cmd *cobra.Command, asJSON bool, dirs ...string) error {
	run, err := record.Load(dirs...)
	if err != nil {
		return badInput(err)
	}
	report := judge.Judge(run, judge.Options{SafetyOnly: v.judge != judgeAll, Timely: v.judge == judgeFair || v.judge == judgeTimely})
	text, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	text = append(text, '\n')
	if asJSON {
		if _, err := cmd.OutOrStdout().Write(text); err != nil {
			return fmt.Errorf("print the report: %w", err)
		}
	} else {
		fmt.Fprint(cmd.OutOrStdout(), report.Table())
	}
	if v.report != "" {
		if err := os.WriteFile(v.report, text, 0o644); err != nil {
			return fmt.Errorf("write the report: %w", err)
		}
	}
	if !report.Passed() {
		return exitError{code: exitFailed}
	}
	return nil
}
