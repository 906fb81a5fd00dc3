package qemubench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/traffic"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/qemu"
)

// A mover is a guest that a rival has booted.
type mover interface {
	// move returns when the guest runs on the destination, or ctx has ended.
	move(ctx context.Context) (arrived bool, err error)
}

// A guest is two plain QEMUs. The second waits from the start, so the time to
// launch it, which Ferry's figures include, is not counted against QEMU.
type guest struct {
	spec     fleet.Spec
	port     int
	from, to process
	arrived  bool
	cost     cost
}

// Inside is a rival's trial, within the sandbox that Run has made. It leaves a
// record like a lab's, and takes nothing down: the sandbox does.
func Inside(ctx context.Context, t Trial) error {
	s, err := t.scenario()
	if err != nil {
		return err
	}
	dir := lab.RecordDir(t.Dir)
	log, err := record.Create(dir)
	if err != nil {
		return err
	}
	hosts, err := buildHosts(s.Fleet.HostLink)
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(hosts) // collecting it would close the namespaces, and so cut the network
	setup := record.Setup{Scenario: s}
	specs, guests, err := t.bootAll(ctx, s, hosts)
	if err != nil {
		return err
	}
	for _, spec := range specs {
		setup.VMs = append(setup.VMs, fleet.VM{Spec: spec})
	}

	var clients traffic.Group
	prober := traffic.Plan(setup, []string{hosts.client.Name})[0]
	prober.Record = dir
	if err := clients.Start(prober, sandbox.Self(traffic.Verb), hosts.tenant.Start); err != nil {
		return err
	}
	runtime.GC() // now, and not by chance while the moves are timed
	span := record.Span{Start: time.Now()}
	time.Sleep(warmUp)
	step, err := t.moveAll(ctx, specs, guests, &clients)
	time.Sleep(afterwards)
	span.End = time.Now()

	log.Add(record.Entry{Setup: &setup})
	log.Add(record.Entry{Step: &step})
	log.Add(record.Entry{Span: &span})
	return errors.Join(err, clients.Stop(), log.Close(), os.WriteFile(t.cpuFile(), fmt.Append(nil, cpuPerGiB(guests)), 0o644))
}

func (t Trial) bootAll(ctx context.Context, s *scenario.Scenario, h *hosts) (specs []fleet.Spec, guests []mover, err error) {
	image, err := linux.BuildForLab(sandbox.RunDir, t.Case.Tiny)
	if err == nil && t.Rival.TLS {
		err = os.WriteFile(filepath.Join(sandbox.RunDir, "keys.psk"), fmt.Appendf(nil, "qemu:%x\n", rand.Text()), 0o600)
	}
	if err == nil && t.Libvirt {
		err = h.startLibvirt(ctx, filepath.Join(t.Dir, "rivals"))
	}
	if err != nil {
		return nil, nil, err
	}
	image.Isolated, image.LeastCPUs = isolated, t.Case.CPUs
	for i, vm := range s.VMs() {
		spec := fleet.Spec{
			Name: vm.Name, NIC: nic(1 + i), Memory: vm.Group.Memory, Policy: vm.Group.Policy,
			Guest: image.Guest(vm.Name, fleet.Workload{Seed: s.Seed, Dirty: vm.Group.Dirty}),
		}
		spec.Guest.Accelerator = qemu.Accelerator()
		var booted mover
		if t.Libvirt {
			booted, err = bootDomain(ctx, h, spec, *t.Rival)
		} else {
			plain := &guest{spec: spec, port: 4000 + i}
			booted, err = plain, plain.boot(h, *t.Rival)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("boot %s: %w", vm.Name, err)
		}
		specs = append(specs, spec)
		guests = append(guests, booted)
	}
	return specs, guests, nil
}

func (g *guest) boot(h *hosts, tuning Tuning) (err error) {
	if g.from, err = g.start(h.source, tuning); err != nil {
		return err
	}
	if g.to, err = g.start(h.destination, tuning, "-incoming", "defer"); err != nil {
		return err
	}
	listen := qemu.Command{Name: "migrate-incoming", Arguments: g.uri()}
	// To a QEMU that awaits a migration, this means "as soon as it has come".
	run := qemu.Command{Name: "cont"}
	return errors.Join(g.to.Run(listen, run), g.from.Run(run))
}

func (g *guest) uri() qemu.Object {
	return qemu.Object{"uri": "tcp:" + netip.AddrPortFrom(destinationAddr, uint16(g.port)).String()}
}

// start gives QEMU what it likes best: private memory in huge pages, and the TAP itself.
// The memory is touched beforehand, for the reason that a lab warms Ferry's.
func (g *guest) start(h *host, tuning Tuning, more ...string) (process, error) {
	c := qemu.NewCommandLine(g.spec, guestfile.Anywhere)
	tap, noTAP := h.newTAP(g.spec.Name)
	socket, noMonitor := c.AddMonitor()
	if err := errors.Join(c.Err(), noTAP, noMonitor); err != nil {
		return process{}, err
	}
	c.Add("-object", fmt.Sprintf("memory-backend-ram,id=ram,prealloc=on,size=%d", g.spec.Memory), "-netdev", fmt.Sprintf("tap,id=net,fd=%d", c.Pass(tap)))
	c.Add(more...)
	credentials := ""
	if tuning.TLS {
		credentials = "client"
		if h.Addr == destinationAddr {
			credentials = "server"
		}
		c.Add("-object", fmt.Sprintf("tls-creds-psk,id=%[1]s,endpoint=%[1]s,dir=%s,priority=NORMAL:-CIPHER-ALL:+AES-128-GCM", credentials, sandbox.RunDir))
	}
	c.Stdout, c.Stderr = os.Stderr, os.Stderr // a guest that crashes says so
	err := h.ns.Start(c.Cmd)
	ipc.CloseAll(c.ExtraFiles)
	if err != nil {
		return process{}, err
	}
	monitor, err := qemu.NewMonitor(socket, func(e qemu.Event) { g.arrived = g.arrived || e.Name == "RESUME" && h.Addr == destinationAddr })
	if err != nil {
		return process{}, err
	}
	return process{monitor, c.Process.Pid}, monitor.Run(
		qemu.Command{Name: "migrate-set-capabilities", Arguments: qemu.Object{"capabilities": []qemu.Object{
			{"capability": "auto-converge", "state": tuning.AutoConverge},
			{"capability": "multifd", "state": tuning.Multifd},
		}}},
		qemu.Command{Name: "migrate-set-parameters", Arguments: qemu.Object{
			"downtime-limit": tuning.downtimeLimit(), "max-bandwidth": 1 << 40, "multifd-channels": multifdChannels, "tls-creds": credentials,
			"multifd-compression": tuning.compression(),
		}},
	)
}

func (t Trial) moveAll(ctx context.Context, specs []fleet.Spec, guests []mover, clients *traffic.Group) (record.Step, error) {
	ctx, cancel := context.WithTimeout(ctx, t.Limit)
	defer cancel()
	step := record.Step{Start: time.Now()}
	var moves errgroup.Group
	if t.Rival.InTurn {
		moves.SetLimit(1)
	}
	arrived := make([]bool, len(guests))
	for i, g := range guests {
		moves.Go(func() (err error) {
			clients.Observe(trace.Event{VM: specs[i].Name, Phase: trace.Copying})
			defer clients.Observe(trace.Event{VM: specs[i].Name, Phase: trace.Ended})
			arrived[i], err = g.move(ctx)
			return err
		})
	}
	err := moves.Wait()
	step.End = time.Now()
	for i, spec := range specs {
		if arrived[i] {
			step.Results = append(step.Results, record.Result{VM: spec.Name, Outcome: scenario.Committed})
		}
	}
	return step, err
}

func (g *guest) move(ctx context.Context) (arrived bool, err error) {
	if ctx.Err() != nil {
		return false, nil
	}
	cpuBefore, err := g.cpuSeconds()
	if err := errors.Join(err, g.from.Run(qemu.Command{Name: "migrate", Arguments: g.uri()})); err != nil {
		return false, err
	}
	for !g.arrived && ctx.Err() == nil {
		// The monitor times out every few seconds, which lets us look at ctx.
		if err := g.to.Await(func() bool { return g.arrived }); err != nil && !errors.Is(err, qemu.ErrNoAnswer) {
			return false, fmt.Errorf("migrate %s: %w", g.spec.Name, err)
		}
	}
	if g.arrived {
		g.cost, err = g.costSince(cpuBefore)
	}
	return g.arrived, err
}
