package libvirt

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	virt "github.com/digitalocean/go-libvirt"
	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file finds the files of disks that a definition names as volumes of storage pools.
// libvirt knows only the volumes that it saw when it last refreshed their pool.

type volume = libvirtxml.DomainDiskSourceVolume

func (d *Definition) volumes() (all []*volume) {
	for _, drive := range d.xml.Devices.Disks {
		if drive.Source != nil && drive.Source.Volume != nil {
			all = append(all, drive.Source.Volume)
		}
	}
	return all
}

// volumePath also says where a volume would be that a move has yet to copy into a local pool.
func (c *Conn) volumePath(v *volume) (string, error) {
	pool, err := c.StoragePoolLookupByName(v.Pool)
	if err != nil {
		return "", fmt.Errorf("find the storage pool %s: %w", v.Pool, err)
	}
	found, err := c.StorageVolLookupByName(pool, v.Volume)
	if err == nil {
		return c.StorageVolGetPath(found)
	}
	if path, _ := c.localPlaceOf(v); path != "" && hasCode(err, virt.ErrNoStorageVol) { // or else the first error says more
		return path, nil
	}
	return "", fmt.Errorf("find the volume %s in the storage pool %s: %w", v.Volume, v.Pool, err)
}

// localPlaceOf is empty unless the volume's pool is a directory, and is not of the kind that libvirt mounts from a server.
func (c *Conn) localPlaceOf(v *volume) (string, error) {
	pool, err := c.StoragePoolLookupByName(v.Pool)
	if hasCode(err, virt.ErrNoStoragePool) {
		return "", nil
	}
	var described libvirtxml.StoragePool
	text, errText := c.StoragePoolGetXMLDesc(pool, 0)
	if err := cmp.Or(err, errText, described.Unmarshal(text)); err != nil {
		return "", err
	}
	if !slices.Contains([]string{"dir", "fs"}, described.Type) || described.Target == nil || strings.Contains(v.Volume, "/") || !filepath.IsLocal(v.Volume) {
		return "", nil
	}
	return filepath.Join(described.Target.Path, v.Volume), nil
}

// RefreshPools has libvirt find the volumes of a definition that have been copied here.
func (c *Conn) RefreshPools(definition string) error {
	if definition == "" {
		return nil
	}
	d, err := Parse(definition)
	if err != nil {
		return err
	}
	for _, v := range d.volumes() {
		pool, err := c.StoragePoolLookupByName(v.Pool)
		if _, missing := c.StorageVolLookupByName(pool, v.Volume); err == nil && missing != nil {
			err = c.StoragePoolRefresh(pool, 0)
		}
		if err != nil {
			return fmt.Errorf("refresh the storage pool %s: %w", v.Pool, err)
		}
	}
	return nil
}

// volumesAmong returns an Origin's Volumes.
func (c *Conn) volumesAmong(d *Definition, files []File) map[string]string {
	paths := map[string]string{}
	for _, v := range d.volumes() {
		path, _ := c.volumePath(v) // one that is missing is not among the files
		if slices.ContainsFunc(files, func(f File) bool { return f.Path == path && d.isLocal(f) }) {
			paths[v.Pool+"/"+v.Volume] = path
		}
	}
	return paths
}

func (c *Conn) checkVolumes(source Origin) error {
	for name, theirs := range fleet.InOrder(source.Volumes) {
		var v volume
		v.Pool, v.Volume, _ = strings.Cut(name, "/")
		if ours, err := c.volumePath(&v); err == nil && ours != theirs { // vetting refuses one that is missing
			return fmt.Errorf("the volume %s is %s here, and %s on the domain's host; give the pool the same directory on both hosts", name, ours, theirs)
		}
	}
	return nil
}
