package machine

import (
	"fmt"
	"os"

	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/storage"
	"github.com/tallowmere/ferry/internal/lab/topology"
)

// shareDisks shows the directory of shared disks to every host, behind the storage's link if there is one.
func (m *Local) shareDisks() error {
	l := m.layout
	if !l.HasStorageNode() && !l.Scenario.SharesDomainsDisks() && l.SharedDisksAt == "" {
		return nil
	}
	if err := os.MkdirAll(l.SharedDisksSource(), 0o755); err != nil {
		return err
	}
	if !l.HasStorageNode() {
		return libvirtd.Share(l.SharedDisksSource(), l.DomainDisksDir())
	}
	node, err := m.net.Namespace(l.Storage.Name)
	if err != nil {
		return err
	}
	log, err := m.OpenLog(l.Storage.Name)
	if err != nil {
		return err
	}
	defer log.Close()
	server := sandbox.Self(storage.Verb, l.SharedDisksSource(), l.DomainDisksDir(), l.Storage.Addr.String())
	server.Stderr = log // it outlives `ferry lab up`, whose caller may wait for the end of its own
	if m.storage, err = storage.Start(server, node.Start); err != nil {
		return fmt.Errorf("%w%s", err, m.logTail(l.Storage.Name))
	}
	return nil
}

// UseStorageLink has the hosts' reads of shared disks cross the network from now on, if the fleet has a link for them.
func (m *Local) UseStorageLink() error {
	if m.storage == nil {
		return nil
	}
	return m.storage.UseLinks()
}

// StorageNamespace is that of the storage's node, if the fleet has one.
func (m *Local) StorageNamespace() *topology.Namespace {
	node, _ := m.net.Namespace(m.layout.Storage.Name)
	return node
}
