package layout

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/api/client"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

// CommandLine is how an operator would start the node's daemon, followed by the
// flags by which a run watches the daemon and makes it lag.
func (l *Layout) CommandLine(n Node) []string {
	list := func(nodes []Node) string { return daemon.Addrs(Addrs(nodes)).String() }
	megabits := func(r fleet.Rate) string { return fmt.Sprintf("%fMbit", r/fleet.Mbit) }
	args := []string{string(n.Role), "--name", n.Name, "--addr", n.Addr.String(),
		"--data", l.DiskDir(n), "--certs", l.CertsDir(n), "--store", list(l.Stores)}
	if n.Role != pki.Host {
		args = append(args, "--rack", "control") // in which no host stands
	}
	switch n.Role {
	case pki.Reflector:
		args = append(args, "--lag-socket", n.LagSocket(), "--peer-keys", PeerKeys)
	case pki.Controller:
		args = append(args, "--reflectors", list(l.Reflectors))
	case pki.Host:
		args[0] = "agent"
		args = append(args, "--rack", cmp.Or(n.Rack, record.OwnRack), "--memory", fmt.Sprintf("%dKiB", n.memory/fleet.KiB),
			"--link", megabits(cmp.Or(n.Link, l.Scenario.Fleet.HostLink)), "--reflectors", list(l.Reflectors), "--run", n.RunDir(),
			"--guest-dirs", strings.Join(guestfile.Anywhere, ","), "--libvirt", libvirtd.Daemon(n.Name).Socket()) // and never this machine's own
		args = append(args, l.AgentFlags...)
		if n.Move.Exists() {
			args = append(args, "--move-addr", n.Move.Addr.String(), "--move-link", megabits(n.Move.Link))
		}
		if n.HasLibvirt {
			args = append(args, "--move-emulated-domains")
		}
		if n.Rack != "" {
			args = append(args, "--uplink", megabits(l.Scenario.Fleet.RackUplink))
		}
		if l.Record != "" {
			args = append(args, "--witness", n.WitnessDir(), "--observer", ObserverSocket)
			if held := l.heldPhases(); len(held) > 0 {
				args = append(args, "--hold", strings.Join(held, ","))
			}
		}
	}
	return args
}

// heldPhases are those at which agents wait for the lab. A wait in the pause
// adds to the silence, so there is none unless a fault might land there.
func (l *Layout) heldPhases() []string {
	var phases []string
	if l.ComparesMemory() {
		phases = append(phases, string(trace.Checked))
	}
	if slices.ContainsFunc(l.Scenario.Steps, scenario.Step.CopiesAhead) {
		phases = append(phases, string(trace.CatchingUp)) // for the probers to speed up
	}
	for _, f := range l.Scenario.Faults {
		if phase := string(f.When.Phase); phase != "" && !slices.Contains(phases, phase) {
			phases = append(phases, phase)
		}
	}
	return phases
}

// ComparesMemory reports whether the run is small enough for the lab to compare both
// memories of every move itself.
func (l *Layout) ComparesMemory() bool {
	var total fleet.Bytes
	for _, g := range l.Scenario.Groups {
		if g.Memory > witness.MaxArrival {
			return false
		}
		total += g.Memory * fleet.Bytes(g.Count)
	}
	return total <= mostComparedMemory && len(l.Peers) <= 1 && !l.Scenario.Fleet.Modelled
}

// OperatorConfig is how a client reaches the lab's controllers.
func (l *Layout) OperatorConfig() client.Config {
	return client.Config{Controllers: Addrs(l.Controllers), Certs: l.CertsDir(l.Operator)}
}
