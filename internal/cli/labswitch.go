package cli

import (
	"io"

	"github.com/spf13/cobra"
)

func init() { verbs = append(verbs, labSwitchCommand) }

func labSwitchCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "lab-switch NAME",
		Short:  "Own the namespace of one of a lab's switches until standard input ends",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := io.Copy(io.Discard, cmd.InOrStdin())
			return err
		},
	}
}
