package cli

import (
	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/lab/traffic"
)

func init() { verbs = append(verbs, labClientCommand) }

func labClientCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "lab-client",
		Short:  "Be one of the lab's clients; the lab runs this",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return traffic.Serve(cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
}
