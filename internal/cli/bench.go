package cli

import "github.com/spf13/cobra"

func init() { verbs = append(verbs, benchCommand) }

// benchmarks is added to by each benchmark's file.
var benchmarks []func() *cobra.Command

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "bench", Short: "Measure a part of Ferry on this machine, beside what others do"}
	for _, benchmark := range benchmarks {
		cmd.AddCommand(benchmark())
	}
	return cmd
}
