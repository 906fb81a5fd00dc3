package machine

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// In a scenario with domains, each of the racks' hosts runs libvirt for as long as it has power.
// Like the host's kernel, that daemon is not struck by a fault of the agent.

const libvirtState = "/var/lib/libvirt"

// hideMachinesLibvirt keeps what the lab's agents write there from this machine's own domains, and from other labs.
var hideMachinesLibvirt = sync.OnceValue(func() error {
	return cmp.Or(os.MkdirAll(libvirtState, 0o755), unix.Mount("tmpfs", libvirtState, "tmpfs", 0, ""))
})

// startLibvirt needs n.mu. It does not wait for the daemon, and nor does the host's agent.
func (n *node) startLibvirt() (err error) {
	if n.HasLibvirt {
		if err := hideMachinesLibvirt(); err != nil {
			return fmt.Errorf("hide this machine's %s from the lab: %w", libvirtState, err)
		}
		host := libvirtd.Host{Disk: filepath.Join(n.disk(), "libvirt"), Hook: libvirt.MarkersIn(n.disk()).Hook(), Witness: n.WitnessDir()}
		n.awaitLibvirt, err = libvirtd.Daemon(n.Name).Launch(host, n.start)
	}
	return err
}

// AwaitLibvirt returns once every daemon of libvirt's on the machine can run guests.
func (m *Local) AwaitLibvirt(ctx context.Context) error {
	return wait.Each(m.hosts(), func(n *node) error {
		n.mu.Lock()
		await := n.awaitLibvirt
		n.mu.Unlock()
		if await == nil {
			return nil
		}
		return await(ctx)
	})
}

// watchDomains has each host's witness look at its QEMUs, until ctx ends.
func (m *Local) watchDomains(ctx context.Context) {
	for m.layout.Scenario.HasDomains() && wait.For(ctx, domainLookInterval) {
		for _, host := range m.hosts() {
			host.domains.Look()
		}
	}
}

// recordDomains logs when each domain ran on the host.
func (n *node) recordDomains() error {
	copies, err := n.domains.Copies()
	for _, c := range copies {
		n.machine.log.Add(record.Entry{Gates: &record.Gates{Witnesses: []record.Witness{{Host: n.Name, Copy: c}}}})
	}
	return err
}

// Namespace returns that of a port on one of the machine's hosts, or the host's own if port is empty.
func (m *Local) Namespace(host, port string) *topology.Namespace {
	if port == "" {
		return m.nodes[host].ns
	}
	return m.nodes[host].portNamespace(port)
}
