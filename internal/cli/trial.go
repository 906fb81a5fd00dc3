package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/install/trial"
	"github.com/tallowmere/ferry/internal/install/trial/guest"
)

func init() {
	verbs = append(verbs, trialCommand)
	// What ssh runs on each host of a trial. It must live to clean up after a broken connection.
	hidden(trial.StationVerb, 0, func(cmd *cobra.Command, _ []string) error {
		signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
		return trial.ServeStation(cmd.InOrStdin(), cmd.OutOrStdout())
	})
	// The first process of a trial's guest.
	hidden(guest.Verb, 1, func(_ *cobra.Command, args []string) error {
		rate, err := strconv.ParseFloat(args[0], 64)
		if err != nil {
			return err
		}
		return guest.Init(fleet.Rate(rate))
	})
}

func trialCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trial HOST HOST",
		Short: "Move a throwaway guest between two hosts, and measure its silence, tracking and the link",
		Long: `Trial is the first thing to run on new hardware. It measures the link between two hosts,
boots a small QEMU guest on the first, moves it to the second and back, and deletes it.

The guest boots the first host's own kernel, and has a disk on the shared storage. It
keeps rewriting and checking its memory and its disk, and watches its clock. A client
times its replies. The first move is slowed down, so that the guest can time its writes
to pages that are being tracked.

Trial reaches the hosts with ssh, as root, and runs "ferry" there. It exits with code 1
if the guest finds anything wrong, if a request is lost, or if a move fails. A silence
longer than --max-silence is only a warning.

WARNING: Trial fills the link between the two hosts for two seconds each way.`,
		Example: `  ferry trial r0h0 r1h0
  ferry trial r0h0 r1h0 --client gateway --cpu Skylake-Server`,
		Args: cobra.ExactArgs(2),
	}
	var config trial.Config
	flags := cmd.Flags()
	placeFlag(cmd, &config.Client, "client", "the `host` from which the client calls the guest (default: the first host)")
	ssh := flags.String("ssh", "ssh -l root", "the `command` that runs a program as root on the address which follows it")
	flags.StringVar(&config.Dir, "dir", "", "the shared `directory` for the guest's files (default: the first of the first host's guest-dirs)")
	flags.StringVar(&config.CPU, "cpu", fleet.DefaultGuest.CPU, "the guest's CPU `model`")
	flags.StringVar((*string)(&config.Accelerator), "accelerator", "", "kvm or tcg (default: kvm, if it works on the first host)")
	flags.DurationVar(&config.MaxSilence, "max-silence", fleet.DefaultPolicy.MaxSilence, "the guest's policy; raise it to measure hosts that cannot keep it")
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		config.From = args[0]
		config.To = args[1]
		config.SSH = strings.Fields(*ssh)
		config.Progress = func(step string) { fmt.Fprintln(c.status, step) }
		switch {
		case config.From == config.To:
			return badInput(errors.New("a trial needs two different hosts"))
		case len(config.SSH) == 0:
			return badInput(errors.New("--ssh is empty; give a command such as \"ssh -l root\""))
		}
		return c.runTrial(ctx, config)
	})
}

func (c *console) runTrial(ctx context.Context, config trial.Config) error {
	result, failure := trial.Run(ctx, c.Client, config)
	if len(result.Links) > 0 {
		if err := c.print(result, func(w io.Writer) { show.Trial(w, result, config.MaxSilence) }); err != nil {
			return err
		}
	}
	var move trial.MoveError
	switch {
	case errors.Is(failure, trial.ErrNotAHost):
		return badInput(failure)
	case errors.As(failure, &move):
		var why strings.Builder
		show.Outcome(&why, move.Job)
		failure = fmt.Errorf("%w\n%s", failure, strings.TrimSpace(why.String()))
		if move.Job.Outcome == ferryv1.Refused {
			return exitError{exitRefused, failure}
		}
	case failure == nil && len(result.Faults) > 0:
		return fmt.Errorf("the trial FAILED; move no tenant's VM between %s and %s until you know why", config.From, config.To)
	}
	return failure
}
