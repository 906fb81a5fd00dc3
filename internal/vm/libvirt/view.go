package libvirt

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"
	"golang.org/x/sys/unix"
	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/move/fill"
	"github.com/tallowmere/ferry/internal/vm/diskreader"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file reads an arriving domain's disks, to fill its memory. It takes nothing from the source but a
// disk's place. The images are those of the definition that this host has vetted, and that its QEMU has open.

// OpenView opens one disk of a domain whose QEMU has passed VetQEMU. It can be read until ctx ends.
func (c *Conn) OpenView(ctx context.Context, domain virt.Domain, place int) (_ fill.Disk, err error) {
	definition, err := c.Definition(domain)
	if err != nil {
		return nil, err
	}
	drives := definition.xml.Devices.Disks
	if place >= len(drives) || drives[place].Source == nil || drives[place].Encryption != nil {
		return nil, errors.New("the domain has no such disk, or it is encrypted")
	}
	view, drive := new(disk.View), drives[place]
	source, format := drive.Source, cmp.Or(drive.Driver, new(libvirtxml.DomainDiskDriver)).Type
	for below, auth := drive.BackingStore, drive.Auth; ; below, auth = below.BackingStore, nil {
		image, err := c.openImage(ctx, domain, source, auth)
		if err == nil {
			err = view.Add(image, disk.Format(format))
		}
		if err != nil {
			return nil, errors.Join(err, view.Close())
		}
		if below == nil || c.daemon.layerOf(below.Source, "").Name == "" {
			return view, nil
		}
		source, format = below.Source, cmp.Or(below.Format, new(libvirtxml.DomainDiskFormat)).Type
	}
}

func (c *Conn) openImage(ctx context.Context, domain virt.Domain, source *libvirtxml.DomainDiskSource, auth *libvirtxml.DomainDiskAuth) (fill.Disk, error) {
	user, userErr := c.QEMUUser()
	pid, pidErr := c.daemon.Pid(domain.Name)
	path, pathErr := c.pathOf(source)
	switch err := cmp.Or(userErr, pidErr, pathErr); {
	case err != nil:
		return nil, err
	case source.Encryption != nil || source.Slices != nil:
		return nil, errors.New("the image is encrypted, or the guest sees only a slice of it")
	case path != "":
		return user.openAsQEMUHas(ctx, pid, path)
	case source.Network == nil || source.Network.Protocol != "rbd":
		return nil, errors.New("the image is neither a file, nor a device, nor on Ceph")
	}
	image, err := c.describeRBD(source.Network, cmp.Or(source.Network.Auth, auth))
	if err != nil {
		return nil, err
	}
	return diskreader.OpenRBD(ctx, image, &syscall.Credential{Uid: uint32(user.UID), Gid: uint32(user.GID)})
}

// openAsQEMUHas fails unless a path still leads to a file or a device that a QEMU has open.
func (u User) openAsQEMUHas(ctx context.Context, pid int, path string) (fill.Disk, error) {
	var file *os.File
	err := u.look(func() error {
		found, err := os.OpenFile(path, unix.O_PATH, 0) // opening a device can have an effect
		if err != nil {
			return err
		}
		handle := fmt.Sprint("/proc/self/fd/", found.Fd())
		if seen, err := u.sight(handle, unix.AT_STATX_DONT_SYNC); err != nil || !seen.isAmong(u.openFiles(pid)) {
			found.Close()
			return cmp.Or(err, fmt.Errorf("%s is not the file that the domain has open", path))
		}
		file = found
		return nil
	})
	if err != nil {
		return nil, err
	}
	return disk.ReadDirect(ctx, file, diskreader.Owner{UID: u.UID, GID: u.GID})
}

func (c *Conn) describeRBD(source *libvirtxml.DomainDiskSourceNetwork, auth *libvirtxml.DomainDiskAuth) (diskreader.RBD, error) {
	image := diskreader.RBD{Config: "/etc/ceph/ceph.conf", Options: map[string]string{"rbd_cache": "false", "admin_socket": "", "log_file": ""}}
	if image.Pool, image.Name, _ = strings.Cut(source.Name, "/"); strings.Contains(image.Name, "/") {
		return image, errors.New("the image is in one of Ceph's namespaces")
	}
	if source.Snapshot != nil {
		image.Snapshot = source.Snapshot.Name
	}
	var monitors []string
	for _, host := range source.Hosts {
		monitors = append(monitors, strings.TrimSuffix(net.JoinHostPort(host.Name, host.Port), ":"))
	}
	if len(monitors) > 0 {
		image.Options["mon_host"] = strings.Join(monitors, ";")
	}
	if auth == nil || auth.Secret == nil {
		return image, nil
	}
	var secret virt.Secret
	id, err := uuid.Parse(auth.Secret.UUID)
	if err == nil {
		secret, err = c.SecretLookupByUUID(virt.UUID(id))
	} else {
		secret, err = c.SecretLookupByUsage(int32(virt.SecretUsageTypeCeph), auth.Secret.Usage)
	}
	if err != nil {
		return image, err
	}
	key, err := c.SecretGetValue(secret, 0) // which libvirt refuses for a private secret
	image.User, image.Options["key"] = auth.Username, base64.StdEncoding.EncodeToString(key)
	return image, err
}
