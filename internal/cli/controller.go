package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/controller"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/relay"
	"github.com/tallowmere/ferry/internal/network/reflector"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/pki/enroll"
)

func init() { verbs = append(verbs, controllerCommand) }

func controllerCommand() *cobra.Command {
	var reflectors daemon.Addrs
	cmd := &cobra.Command{
		Use:   "controller",
		Short: "Run a controller, which plans drains and serves the API",
	}
	cmd.Flags().Var(&reflectors, "reflectors", "the addresses of all the route reflectors")

	return asDaemon(cmd, pki.Controller, func(ctx context.Context, node *daemon.Node) error {
		if len(reflectors) == 0 {
			return badInput(errors.New("no reflectors are named; list their addresses with --reflectors"))
		}
		authority, err := pki.LoadAuthority(node.Certs)
		if err != nil {
			return badInput(fmt.Errorf("%w (a controller signs with it; copy %s from another controller)", err, pki.AuthorityKeyFile))
		}
		store := ledger.Open(node.Identity, node.Store)
		defer store.Close()
		c := controller.New(ledger.Leader{Name: node.Name, Addr: node.Addr}, authority, store,
			controller.Agents(node.Identity), reflector.NewClient(node.Identity, reflectors))
		node.Check(c.Ready)
		node.Metrics.MustRegister(c.Metrics())

		g, ctx := errgroup.WithContext(ctx)
		g.Go(func() error { c.Run(ctx); return nil })
		g.Go(func() error { return node.Serve(ctx, fleet.ControllerPort, relay.Serve(node.Store, c.Handler())) })
		server := enroll.Server{Authority: authority, Identity: node.Identity, Ledger: store, Store: node.Store, Reflectors: reflectors}
		g.Go(func() error { return server.Serve(ctx, node) })
		return g.Wait()
	})
}
