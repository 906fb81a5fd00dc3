// Package cli is the ferry command: one file for each verb.
//
// A verb parses its flags, calls the package that does the work, and prints the
// outcome. It decides nothing itself.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

// Exit codes, besides 0 for done.
const (
	exitFailed   = 1 // failed, aborted or partial
	exitBadInput = 2 // or an unfit machine
	exitRefused  = 3
	exitNotSafe  = 4 // done, but not confirmed: not safe to power off, or a memory check is pending
)

// An exitError ends the command with a particular code. Its err is nil if the
// verb has already said all there is to say.
type exitError struct {
	code int
	err  error
}

func (e exitError) Error() string { return fmt.Sprint(e.err) }
func (e exitError) Unwrap() error { return e.err }

func badInput(err error) error { return exitError{exitBadInput, err} }

// verbs is added to by each verb's file.
var verbs []func() *cobra.Command

// chapters sorts the verbs for --help and for the reference.
var chapters = []struct{ title, verbs string }{
	{"Maintenance", "drain undrain rollout status move cordon uncordon"},
	{"A drain or move under way", "attach pause resume cap extend cancel"},
	{"The fleet", "vm host network allow storage events history explain page recover audit"},
	{"Installing", "init token join renew reissue revoke authority doctor trial version"},
	{"Daemons", "agent controller reflector store"},
	{"Rehearsing and measuring", "demo lab bench"},
}

// Main runs the command line and returns its exit code.
func Main(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return execute(ctx, Root(), args)
}

// Root is the ferry command, with every verb.
func Root() *cobra.Command {
	root := &cobra.Command{
		Use:   "ferry",
		Short: "Live-migrate VMs between hosts, and move their network routes with them",
		Long: `Ferry live-migrates VMs, and updates their BGP EVPN routes as they move. It calls
a migration a "move", and the downtime that a client sees its "silence".

To take a rack through maintenance:

  ferry drain r0             move every VM off the rack
  ferry host check r0        exits 0 only if the rack is safe to power off
  ferry undrain r0 --return  afterwards, reopen the rack and bring its VMs back

Exit codes: 0 done; 1 failed, aborted or partial; 2 bad input or an unfit machine;
3 refused, with nothing changed; 4 done, but not confirmed: drained but not safe to
power off, or moved with its memory check pending.`,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	for _, verb := range verbs {
		cmd := verb()
		if cmd.HasSubCommands() && !cmd.Runnable() {
			// Left alone, cobra answers a mistyped subcommand with help and exit code 0.
			cmd.Args = noSuchSubcommand
			cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
		}
		root.AddCommand(cmd)
	}
	for _, chapter := range chapters {
		root.AddGroup(&cobra.Group{ID: chapter.title, Title: chapter.title + ":"})
		for _, cmd := range root.Commands() {
			if slices.Contains(strings.Fields(chapter.verbs), cmd.Name()) {
				cmd.GroupID = chapter.title
			}
		}
	}
	return root
}

func noSuchSubcommand(cmd *cobra.Command, args []string) error {
	if len(args) == 0 {
		return nil
	}
	cmd.SuggestionsMinimumDistance = 2
	if nearest := cmd.SuggestionsFor(args[0]); len(nearest) > 0 {
		return fmt.Errorf("%s has no command %q; did you mean %s?", cmd.CommandPath(), args[0], strings.Join(nearest, " or "))
	}
	return fmt.Errorf("%s has no command %q", cmd.CommandPath(), args[0])
}

func execute(ctx context.Context, root *cobra.Command, args []string) int {
	parsed := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups(), checkFlags(cmd, args))
		parsed = err == nil
		return err
	}
	root.SetArgs(args)

	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	exit := exitError{exitFailed, err}
	if !parsed {
		exit = exitError{exitBadInput, fmt.Errorf("%s\n  try: %s --help", strings.TrimSpace(err.Error()), cmd.CommandPath())}
	}
	errors.As(err, &exit)
	if exit.err != nil {
		fmt.Fprintln(root.ErrOrStderr(), "ferry:", exit.err)
	}
	return exit.code
}
