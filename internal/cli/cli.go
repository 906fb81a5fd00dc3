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
	"syscall"

	"github.com/spf13/cobra"
)

// Exit codes, besides 0 for done.
const (
	exitFailed   = 1 // failed, aborted or partial
	exitBadInput = 2 // or an unfit machine
	exitRefused  = 3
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

// Main runs the command line and returns its exit code.
func Main(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	parsed := false
	root := &cobra.Command{
		Use:           "ferry",
		Short:         "Move running VMs between hosts, and their network location with them",
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			err := cmd.ValidateRequiredFlags()
			parsed = err == nil
			return err
		},
	}
	for _, verb := range verbs {
		root.AddCommand(verb())
	}
	root.SetArgs(args)

	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	exit := exitError{exitFailed, err}
	if !parsed {
		exit = exitError{exitBadInput, fmt.Errorf("%w\n  try: %s --help", err, cmd.CommandPath())}
	}
	errors.As(err, &exit)
	if exit.err != nil {
		fmt.Fprintln(os.Stderr, "ferry:", exit.err)
	}
	return exit.code
}
