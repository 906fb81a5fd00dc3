package cli

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/reflector"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/system/strict"
)

func init() { verbs = append(verbs, reflectorCommand) }

func reflectorCommand() *cobra.Command {
	var config reflector.Config
	cmd := &cobra.Command{
		Use:   "reflector",
		Short: "Run a BGP route reflector, which tells every host where each VM is",
	}
	cmd.Flags().Var((*daemon.Addrs)(&config.Mesh), "mesh", "the addresses of all the reflectors; needed when there is more than one pair")
	// --peer-keys lets other EVPN speakers, such as FRR, follow the VMs. It is off because Ferry's own hosts do not need
	// it, and TCP-MD5 protects less than their TLS. Turn it on for a gateway or a switch that must reach tenants. The
	// gain was not measured. See journal/third-parties.md.
	keys := cmd.Flags().String("peer-keys", "", "a YAML `file` of address: key, for EVPN speakers that peer on port 179 with TCP-MD5")
	// --lag-socket lets a test reorder routes: with a lasting lag, a planted lower sequence was caught in 7 runs of 7.
	// It is off because it can make routes late. Only the lab should turn it on. See journal/fault-testing.md.
	cmd.Flags().StringVar(&config.LagSocket, "lag-socket", "", "for rehearsals: a local `socket` through which the lab delays route updates")

	return asDaemon(cmd, pki.Reflector, func(ctx context.Context, node *daemon.Node) (err error) {
		if config.Keys, err = readPeerKeys(*keys); err != nil {
			return badInput(err)
		}
		debug.SetGCPercent(reflectorGCPercent)
		config.Addr, config.Identity, config.Log, config.Metrics = node.Addr, node.Identity, node.Log, node.Metrics
		config.Ledger = ledger.Open(node.Identity, node.Store)
		defer config.Ledger.Close()
		r := reflector.New(config)
		priority.SetLowLatency()
		node.Check(r.Ready)
		node.Check(config.Ledger.Monitor(ctx))

		g, ctx := errgroup.WithContext(ctx)
		g.Go(func() error { return r.Run(ctx) })
		g.Go(func() error { return node.Serve(ctx, fleet.ReflectorPort, r.Handler()) })
		return g.Wait()
	})
}

func readPeerKeys(path string) (keys map[netip.Addr]string, err error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.ReadFile(path)
	if err == nil {
		keys = map[netip.Addr]string{}
		err = strict.ReadSecrets(file, "the file", strict.Pairs(func(key, value *yaml.Node) error {
			peer, err := netip.ParseAddr(strings.TrimSpace(key.Value))
			if err != nil {
				return strict.ErrorAt(key.Line, "a peer must be an IP address") // and the text may be a secret
			}
			var secret string
			if err := strict.Text(&secret)(key.Value, value); err != nil {
				return err
			}
			if value.Tag == "!!null" {
				return strict.ErrorAt(key.Line, "%s has no key", peer)
			}
			keys[peer] = secret
			return nil
		}))
	}
	if err != nil {
		return nil, fmt.Errorf("read --peer-keys: %w (each line is like `10.0.3.7: secret`)", err)
	}
	return keys, nil
}
