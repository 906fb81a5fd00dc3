package cli

import (
	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/lab/crowd"
)

func init() { verbs = append(verbs, labCrowdCommand) }

func labCrowdCommand() *cobra.Command {
	return &cobra.Command{
		Use:    crowd.Verb,
		Short:  "Be some hundreds of the lab's extra endpoints; the lab runs this",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return crowd.Serve(cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
}
