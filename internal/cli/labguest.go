package cli

import (
	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/lab/linux"
)

func init() { verbs = append(verbs, labGuestCommand) }

func labGuestCommand() *cobra.Command {
	return &cobra.Command{
		Use:    linux.Verb + " WORKLOAD",
		Short:  "Be the first process of the lab's Linux guest",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE:   func(_ *cobra.Command, args []string) error { return linux.Init(args[0]) },
	}
}
