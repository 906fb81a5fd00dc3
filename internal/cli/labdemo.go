package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/scenarios"
)

func init() { verbs = append(verbs, demoCommand) }

func demoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Drain a small rack on this machine, and check every promise",
		Long: `Demo starts a small fleet in network namespaces, drains a rack under traffic, and judges
the run. It needs root, 2 cores and 4 GiB, and touches none of the machine's own network.

If the machine itself stalls, demo says that it could not judge the times. It still fails
for any loss, and for any delay that no stall explains.`,
		Args: cobra.NoArgs,
	}
	flags, verdict := addLabFlags(cmd), addVerdictFlags(cmd, judgeFair)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		demo, err := scenario.Parse(scenarios.Demo)
		if err != nil {
			return err
		}
		config, err := flags.configOf(demo)
		if err = cmp.Or(err, verdict.check()); err != nil {
			return err
		}
		verdict.apply(&config)
		if err := runWhereFree(cmd.Context(), &config, ""); err != nil {
			return labExit(err)
		}
		return verdict.give(cmd, flags.json, config.Record)
	}
	return cmd
}
