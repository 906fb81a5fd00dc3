package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/pki/enroll"
)

// asDaemon gives cmd the flags that all daemons share, and has it call run. Any
// flag of cmd can come from the --config file, so none may be marked required.
func asDaemon(cmd *cobra.Command, role pki.Role, run func(context.Context, *daemon.Node) error) *cobra.Command {
	var config daemon.Config
	config.AddFlags(cmd.Flags())
	path := cmd.Flags().String("config", "", "a YAML `file` whose keys are these flags; a flag overrides it")
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := applyConfig(cmd, *path); err != nil {
			return badInput(err)
		}
		ctx := cmd.Context()
		node, err := daemon.Start(ctx, role, config)
		if err != nil {
			return badInput(err)
		}
		slog.SetDefault(node.Log)
		go enroll.KeepFresh(ctx, node)
		if err := run(ctx, node); ctx.Err() == nil {
			return err
		}
		node.Wait()
		return nil
	}
	return cmd
}

func applyConfig(cmd *cobra.Command, path string) error {
	if path == "" {
		return nil
	}
	file, err := os.ReadFile(path)
	if err == nil {
		err = daemon.ApplyFile(cmd.Flags(), file)
	}
	if err != nil {
		return fmt.Errorf("read the configuration in %s: %w", path, err)
	}
	return nil
}
