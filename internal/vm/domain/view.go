package domain

import (
	"context"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/move/fill"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// OpenDisk opens one disk of a staged copy until ctx ends. Arrive must have succeeded, since that vets the disks.
func (c *Copy) OpenDisk(ctx context.Context, place int) (opened fill.Disk, err error) {
	err = c.config.withDaemon(ctx, c.spec, func(daemon *libvirt.Conn, domain virt.Domain) error {
		opened, err = daemon.OpenView(ctx, domain, place)
		return err
	})
	return opened, err
}
