package layout

import (
	"cmp"
	"path/filepath"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// What a lab keeps in its directory.
const (
	NodesDir = "nodes"
	LogsDir  = "logs"
)

// What a lab keeps in memory, inside its sandbox.
const (
	// ObserverSocket is where agents report their moves' phases.
	ObserverSocket = sandbox.RunDir + "/observer"

	// ModelledLinks is the file of modelled.Links.
	ModelledLinks = sandbox.RunDir + "/links"

	// ModelledRoutes is the file of modelled.FirstRoutes.
	ModelledRoutes = sandbox.RunDir + "/routes"

	// PeerKeys lets another EVPN speaker be tried in the lab's own namespace.
	PeerKeys = sandbox.RunDir + "/peer-keys.yaml"
)

// AuthorityDir holds the lab's certificate authority.
func (l *Layout) AuthorityDir() string { return filepath.Join(l.Dir, NodesDir, "authority") }

// nodeDir is in memory for a modelled host, since one real disk could not sync for thousands.
func (l *Layout) nodeDir(n Node) string {
	if n.Modelled {
		return filepath.Join(sandbox.RunDir, NodesDir, n.Name)
	}
	return filepath.Join(l.Dir, NodesDir, n.Name)
}

// CertsDir is apart from a node's disk, so that its certificates survive a wipe.
func (l *Layout) CertsDir(n Node) string { return filepath.Join(l.nodeDir(n), "certs") }

// DiskDir is a node's disk.
func (l *Layout) DiskDir(n Node) string { return filepath.Join(l.nodeDir(n), "disk") }

// LogFile has the output of a node's daemon, or of the lab itself.
func (l *Layout) LogFile(name string) string { return filepath.Join(l.Dir, LogsDir, name+".log") }

// RunDir is where a node keeps what a power cut would lose.
func (n Node) RunDir() string { return filepath.Join(sandbox.RunDir, "run", n.Name) }

// LagSocket is where a reflector is told to lag.
func (n Node) LagSocket() string { return filepath.Join(n.RunDir(), "lag") }

// WitnessDir is the lab's evidence and not the host's, so it outlasts a power cut.
func (n Node) WitnessDir() string { return filepath.Join(sandbox.RunDir, "witness", n.Name) }

// LocalDisksOnDrive is the directory of a host's drive that the host sees as LocalDisksDir.
const LocalDisksOnDrive = "guests"

// LocalDisksDir is where each host that has a drive keeps its own VMs' disks.
func (l *Layout) LocalDisksDir() string { return filepath.Join(l.Dir, NodesDir, "local") }

// SharedDisks is a directory that every host sees. Domains reach it through DomainDisksDir.
const SharedDisks = sandbox.RunDir + "/shared"

// SharedDisksSource is the directory that the lab shares.
func (l *Layout) SharedDisksSource() string { return cmp.Or(l.SharedDisksAt, SharedDisks) }

// DomainDisksDir is that directory as the hosts see it: through package storage if the fleet has a
// storage_link, and otherwise through libvirtd.Share.
func (l *Layout) DomainDisksDir() string { return filepath.Join(l.Dir, NodesDir, "shared") }

// GuestDisk is the image of a VM's disk, or empty if it has none. Unless the disk is local, it stands
// for shared storage: every host sees it, and no fault touches it.
func (l *Layout) GuestDisk(vm scenario.VM) string {
	switch {
	case !vm.Group.Disk:
		return ""
	case vm.Group.LocalDisk:
		return filepath.Join(l.LocalDisksDir(), vm.Name+".raw")
	case vm.Group.Hypervisor == fleet.Libvirt || l.HasStorageNode():
		return filepath.Join(l.DomainDisksDir(), vm.Name+".raw")
	}
	return filepath.Join(sandbox.RunDir, vm.Name+".disk")
}
