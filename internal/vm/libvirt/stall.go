package libvirt

import (
	"cmp"
	"fmt"
	"time"

	virt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sync/singleflight"

	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file keeps a question about a move from holding a guest up.
//
// When the daemon is asked to begin a migration, even as a trial, QEMU looks at each image while it holds its
// main lock. If the storage is stalled, the guest then stands still. So Ferry looks first, and does the waiting.

// TryStorage is TryLocks, but first waits for each block device to answer a read.
func (d Disks) TryStorage() error {
	for _, file := range d.Files {
		if file.Device != "" {
			disk.Probe(file.Path)
		}
	}
	return d.TryLocks()
}

// storageTests has at most one for each domain, since a test that waits for the storage holds a thread.
var storageTests singleflight.Group

// begin asks the daemon to begin a migration, once the domain's storage has answered.
func (c *Conn) begin(domain virt.Domain, flags virt.DomainMigrateFlags) (cookie []byte, running string, err error) {
	definition, definitionErr := c.Definition(domain)
	user, userErr := c.QEMUUser()
	if err := cmp.Or(definitionErr, userErr); err != nil {
		return nil, "", err
	}
	answered := storageTests.DoChan(domain.Name, func() (any, error) {
		files, _ := c.pathsOf(definition) // an error is an answer too, and identifyFiles reports it
		for _, file := range files {
			_, _ = user.identify(file.Path, false) // which tests an image's locks, as no cache can
			disk.Probe(file.Path)
		}
		c.noteLocalDisks(definition, files)
		return nil, nil
	})
	select {
	case <-answered:
		return c.DomainMigrateBegin3Params(domain, nil, uint32(flags)|c.moreFlags.Load())
	case <-c.socket.open.Done():
	case <-time.After(CallTimeout):
	}
	return nil, "", fmt.Errorf("the storage of %s does not answer; check the servers of its disks", domain.Name)
}
