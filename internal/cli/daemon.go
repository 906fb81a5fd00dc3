package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/internal/controller/provision"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/pki/enroll"
)

// asDaemon gives cmd the flags that all daemons share, and has it call run. Any
// flag of cmd can come from the --config file, so none may be marked required.
func asDaemon(cmd *cobra.Command, role pki.Role, run func(context.Context, *daemon.Node) error) *cobra.Command {
	var config daemon.Config
	config.AddFlags(cmd.Flags())
	path := cmd.Flags().String("config", "", "a YAML `file` whose keys are these flags; a flag overrides it")
	var rack string
	if role != pki.Host {
		cmd.Flags().StringVar(&rack, "rack", "", "the `name` of this machine's rack, so that no rollout closes two racks of the control plane at once")
	}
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
		if role != pki.Host {
			go publishMachine(ctx, node, role, rack)
		}
		if err := run(ctx, node); ctx.Err() == nil {
			return err
		}
		node.Wait()
		return nil
	}
	return cmd
}

// publishMachine keeps the ledger's description of a control machine, until ctx ends.
func publishMachine(ctx context.Context, node *daemon.Node, role pki.Role, rack string) {
	store := ledger.Open(node.Identity, node.Store)
	defer store.Close()
	store.KeepPublishing(ctx, func() ledger.Machine {
		return ledger.Machine{Role: role, Name: node.Name, Addr: node.Addr, Rack: rack, MACs: provision.OwnMACs(), Seen: time.Now()}
	})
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
