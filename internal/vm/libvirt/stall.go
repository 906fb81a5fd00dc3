package libvirt

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	virt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sync/singleflight"
	"libvirt.org/go/libvirtxml"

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
		for i, file := range files {
			found, _ := user.identify(file.Path, false) // which tests an image's locks, as no cache can
			files[i].Locked = found.Locked
			disk.Probe(file.Path)
		}
		return c.vouchesForStorage(definition, files), nil
	})
	select {
	case vouches := <-answered:
		if vouches.Val.(bool) {
			c.moreFlags.Store(uint32(virt.MigrateUnsafe))
		}
		cookie, running, err = c.DomainMigrateBegin3Params(domain, nil, uint32(flags)|c.moreFlags.Load())
		if hasCode(err, virt.ErrMigrateUnsafe) {
			err = fmt.Errorf("%w; on a file system that libvirt does not know, each disk needs cache='none', and QEMU's locks must work", err)
		}
		return cookie, running, err
	case <-c.socket.open.Done():
	case <-time.After(CallTimeout):
	}
	return nil, "", fmt.Errorf("the storage of %s does not answer; check the servers of its disks", domain.Name)
}

// vouchesForStorage reports whether Ferry's checks take the place of libvirt's, which knows neither that
// Ferry copies local files, nor every shared file system. A destination must then find each other image
// by its inode and by the lock that QEMU holds on it here, and neither host may cache it.
func (c *Conn) vouchesForStorage(d *Definition, files []File) bool {
	if slices.ContainsFunc(files, func(f File) bool { return !f.ReadOnly && d.isLocal(f) }) {
		return true
	}
	return !slices.ContainsFunc(d.xml.Devices.Disks, func(drive libvirtxml.DomainDisk) bool {
		if drive.Source == nil || drive.ReadOnly != nil || drive.Source.File == nil {
			return drive.Source != nil && drive.Source.NVME != nil
		}
		isUncached := drive.Driver != nil && slices.Contains([]string{"none", "directsync"}, drive.Driver.Cache)
		return !isUncached || !slices.Contains(files, File{Path: drive.Source.File.File, Locked: true})
	})
}
