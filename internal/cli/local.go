package cli

import "github.com/spf13/cobra"

// asLocal is asOperator for a verb that does not use the controllers' API. Its
// console has no client.
func asLocal(cmd *cobra.Command, run func(cmd *cobra.Command, c *console, args []string) error) *cobra.Command {
	asJSON := cmd.Flags().Bool("json", false, "print the result as JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return withExitCode(run(cmd, &console{out: cmd.OutOrStdout(), status: cmd.ErrOrStderr(), json: *asJSON}, args))
	}
	return cmd
}
