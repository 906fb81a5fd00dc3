package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/controller"
	"github.com/tallowmere/ferry/internal/controller/autofence"
	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/controller/confirm"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/fencing"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/ledger/relay"
	"github.com/tallowmere/ferry/internal/network/reflector"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/pki/enroll"
	"github.com/tallowmere/ferry/internal/pki/rebuilt"
	"github.com/tallowmere/ferry/internal/system/priority"
)

func init() { verbs = append(verbs, controllerCommand) }

func controllerCommand() *cobra.Command {
	var reflectors daemon.Addrs
	cmd := &cobra.Command{
		Use:   "controller",
		Short: "Run a controller, which plans drains and serves the API",
	}
	cmd.Flags().Var(&reflectors, "reflectors", "the addresses of all the route reflectors")
	// --webhook tells another system of every event, and --webhook-secret lets that system check who sent it. They are
	// off because only the operator knows where events may go. Turn them on to tell tenants of their moves. The gain was
	// not measured. See journal/events.md.
	webhookURLs := cmd.Flags().StringArray("webhook", nil, "a `URL` to which every event is posted; may be repeated")
	secretFile := cmd.Flags().String("webhook-secret", "", "a `file` with the secret that signs what is posted to the webhooks")
	// --fence makes every --fenced a checked fact, and lets Ferry cut a host's power. It is off because only the operator
	// knows the hosts' power switches. Turn it on wherever hosts have BMCs or switched outlets. See journal/fencing.md.
	fenceProgram := cmd.Flags().String("fence", "", "a standard fence agent `program`, such as fence_ipmilan, which cuts hosts' power and checks each --fenced")
	fenceOptions := cmd.Flags().String("fence-options", "", "a YAML `file` that tells the fence agent how to reach each host's power switch")
	fenceAfter := cmd.Flags().Duration("fence-after", autofence.DefaultAfter, "how long a host that holds up a drain or a rollout must be out of reach, before it is fenced and evacuated")
	fenceAtMost := cmd.Flags().Int("fence-at-most", -1, fmt.Sprintf("how many hosts drains and rollouts may fence; -1 for %d, and a rack's worth more that are off already", autofence.DefaultCuts))
	// --fence-one-link lets Ferry switch off a hung host that has domains or external VMs. It is off
	// because Ferry cannot probe those, and would end domains that still serve. Turn it on if every host has all its
	// networks on one link or bond. See journal/unattended-fencing.md.
	fenceOneLink := cmd.Flags().Bool("fence-one-link", false, "every host's own networks use the link of its address, so a host that nobody reaches serves nobody")

	return asDaemon(cmd, pki.Controller, func(ctx context.Context, node *daemon.Node) error {
		if len(reflectors) == 0 {
			return badInput(errors.New("no reflectors are named; list their addresses with --reflectors"))
		}
		authority, err := pki.LoadAuthority(node.Certs)
		if err != nil {
			return badInput(fmt.Errorf("%w (a controller signs with it; copy %s from another controller)", err, pki.AuthorityKeyFile))
		}
		former, err := pki.LoadFormerAuthorities(node.Certs)
		if err != nil {
			return badInput(err)
		}
		webhooks, err := loadWebhooks(*webhookURLs, *secretFile)
		if err != nil {
			return badInput(err)
		}
		fenceAgent, err := loadFenceAgent(*fenceProgram, *fenceOptions)
		if err != nil {
			return badInput(err)
		}
		if *fenceAfter < confirm.UnheardFor {
			return badInput(fmt.Errorf("--fence-after must be at least %v, or a link that flaps would cost a host its VMs", confirm.UnheardFor))
		}
		if *fenceAtMost < -1 {
			return badInput(errors.New("--fence-at-most must be a number of hosts, 0 for none, or -1 for the default"))
		}
		var store *ledger.Client
		gate := rebuilt.NewGate(node.Identity, node.Certs, func(ctx context.Context, keys ...string) (*ledgerv1.ReadResponse, error) {
			return store.Read(ctx, keys...)
		})
		store = ledger.Open(node.Identity, node.Store)
		defer store.Close()
		routes := reflector.NewClient(node.Identity, reflectors)
		var c *controller.Controller
		agents := controller.Agents(node.Identity, func(host string) string { return c.CloneOf(host) })
		c = controller.New(ledger.Leader{Name: node.Name, Addr: node.Addr}, authority, store, agents, routes)
		c.UseDisk(backup.WithTimeout(backup.File(filepath.Join(node.Data, "hosts.json"))), backup.File(filepath.Join(node.Data, "vms.jsonl")))
		c.UseFormerAuthorities(former)
		c.Webhooks = webhooks
		c.FenceAgent, c.AutoFence = fenceAgent, autofence.Settings{After: *fenceAfter, OneLink: *fenceOneLink}
		if *fenceAtMost >= 0 {
			c.AutoFence.AtMost = fenceAtMost
		}
		c.Reflectors = reflectors
		c.Connects, c.Probes = controller.AgentConnects, controller.ProbeKernels
		priority.SetLowLatency()
		node.Check(c.Ready)
		node.Check(store.Monitor(ctx))
		node.Metrics.MustRegister(c.Metrics())

		g, ctx := errgroup.WithContext(ctx)
		g.Go(func() error { c.Run(ctx); return nil })
		g.Go(func() error { gate.Run(ctx); return nil })
		go store.KeepBackups(ctx, filepath.Join(node.Data, "backups"), c.LedgerIsWhole) // a disk that hangs must not hold up the daemon's end
		pruner := reflector.Pruner{Ledger: store, Reflectors: routes, Check: c.CheckMayPrune, IsPoweredOff: c.IsPoweredOff}
		g.Go(func() error { pruner.Run(ctx); return nil })
		g.Go(func() error {
			return node.Serve(ctx, fleet.ControllerPort, relay.Serve(node.Store, gate.Guard(c.Handler())))
		})
		server := enroll.Server{Authority: authority, Identity: node.Identity, Ledger: store, Store: node.Store, Reflectors: reflectors, Certs: node.Certs}
		server.Former = former
		server.IsForgotten = c.IsForgotten
		server.ForgottenHosts = c.ForgottenHosts
		server.LedgerIsWhole = c.LedgerIsWhole
		server.Checkpoint = c.CheckpointRevocation
		server.Guard = gate.Guard
		server.Record = func(ctx context.Context, author, kind, subject string) error {
			return events.Post(ctx, store, author, kind, subject)
		}
		g.Go(func() error { return server.Serve(ctx, node) })
		return g.Wait()
	})
}

// loadFenceAgent returns nil if the operator has named none.
func loadFenceAgent(program, optionsFile string) (fencing.Switches, error) {
	switch {
	case program != "":
		return fencing.New(program, optionsFile)
	case optionsFile != "":
		return nil, errors.New("--fence-options is for a fence agent; name that with --fence")
	}
	return nil, nil
}

func loadWebhooks(urls []string, secretFile string) (webhooks []*events.Webhook, err error) {
	var secret []byte
	if secretFile != "" {
		secret, err = os.ReadFile(secretFile)
		if err != nil {
			return nil, fmt.Errorf("read the webhooks' secret: %w", err)
		}
		secret = bytes.TrimSpace(secret)
		if len(secret) == 0 {
			return nil, fmt.Errorf("the webhooks' secret, %s, is empty; write a long random text to it", secretFile)
		}
	}
	// Other lists may be written with commas, but a URL may have one too.
	lines := regexp.MustCompile(`,\s*(https?://)`).ReplaceAllString(strings.Join(urls, "\n"), "\n$1")
	if len(urls) > 0 {
		urls = strings.Split(lines, "\n")
	}
	for _, url := range slices.Compact(slices.Sorted(slices.Values(urls))) {
		webhook, err := events.NewWebhook(url, secret)
		if err != nil {
			return nil, err
		}
		webhooks = append(webhooks, webhook)
	}
	return webhooks, nil
}
