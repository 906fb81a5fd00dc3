package libvirt

import (
	"cmp"
	"encoding/xml"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/vm/libvirt/claim"
)

// This file gives each disk that a domain writes the keys by which another host knows that disk. It
// asks no storage and no daemon, so nothing that has stalled holds it up.

// networkFileSystems name their servers, or their clusters, in a mount's source.
var networkFileSystems = []string{"nfs", "nfs4", "cifs", "smb3", "ceph", "fuse.ceph-fuse", "fuse.glusterfs", "lustre", "gpfs", "beegfs"}

// mayBeShared is true of the other file systems that several hosts can have.
func mayBeShared(kind string) bool {
	return kind == "fuse" || strings.HasPrefix(kind, "fuse.") || slices.Contains([]string{"gfs2", "ocfs2", "9p", "virtiofs"}, kind)
}

// DiskKeys returns those of a definition.
//
// A disk that is `shareable`, or whose name may mean another disk on another host, has only a key that
// includes the domain's name. So it counts only between two domains of one name.
func (d Daemon) DiskKeys(definition *Definition) (keys []claim.Key) {
	mounts, _ := procfs.GetMounts() // no agent runs without /proc
	for _, drive := range definition.xml.Devices.Disks {
		if drive.Source == nil || drive.ReadOnly != nil || drive.Transient != nil || drive.Device == "cdrom" {
			continue
		}
		names, isUnique := d.namesOfImage(drive.Source, mounts)
		for _, name := range names {
			if keys = append(keys, claim.KeyOf("disk of", definition.Name(), name)); isUnique && drive.Shareable == nil {
				keys = append(keys, claim.KeyOf("disk", name))
			}
		}
	}
	return keys[:min(len(keys), claim.MaxKeys)]
}

// DiskKeysOfRun returns those of a domain that is running, and none for any other.
func (d Daemon) DiskKeysOfRun(name string) []claim.Key {
	var status struct {
		Domain libvirtxml.Domain `xml:"domain"`
	}
	text, err := os.ReadFile(filepath.Join(d.pidFiles(), name+".xml"))
	if err != nil || xml.Unmarshal(text, &status) != nil || status.Domain.Devices == nil {
		return nil
	}
	return d.DiskKeys(&Definition{xml: status.Domain})
}

// StatusVersion changes whenever DiskKeysOfRun may have.
func (d Daemon) StatusVersion(name string) int64 {
	status, err := os.Stat(filepath.Join(d.pidFiles(), name+".xml"))
	if err != nil {
		return 0
	}
	return status.ModTime().UnixNano()
}

// namesOfImage returns none for an image that only this host can have. isUnique means that no host has another image of such a name.
func (d Daemon) namesOfImage(source *libvirtxml.DomainDiskSource, mounts []*procfs.MountInfo) (names []string, isUnique bool) {
	switch {
	case source.Network != nil:
		return namesOnNetwork(source.Network)
	case source.File != nil:
		return namesOfPath(source.File.File, mounts)
	case source.Block != nil:
		return namesOfPath(source.Block.Dev, mounts)
	case source.Volume == nil:
		return nil, false
	}
	if path := d.placeOf(source.Volume); path != "" {
		return namesOfPath(path, mounts)
	}
	return []string{"volume " + source.Volume.Pool + "/" + source.Volume.Volume}, false
}

// namesOnNetwork has one for each server, since two definitions may list different monitors.
func namesOnNetwork(source *libvirtxml.DomainDiskSourceNetwork) (names []string, isUnique bool) {
	image := source.Protocol + ":" + source.Name + " on "
	if len(source.Hosts) == 0 {
		return []string{image}, false
	}
	isUnique = true
	for _, host := range source.Hosts {
		server := strings.ToLower(host.Name)
		if addr, _ := netip.ParseAddr(server); server == "" || server == "localhost" || addr.IsLoopback() {
			isUnique = false
		}
		if source.Protocol != "rbd" { // a monitor has two ports, and a default
			server += ":" + host.Port
		}
		names = append(names, image+cmp.Or(host.Socket, server))
	}
	return names, isUnique
}

// namesOfPath follows symbolic links only as far as the first share.
func namesOfPath(path string, mounts []*procfs.MountInfo) (names []string, isUnique bool) {
	const maxLinks = 40 // as in the kernel
	byPoint := map[string]*procfs.MountInfo{}
	for _, m := range mounts {
		byPoint[strings.ReplaceAll(m.MountPoint, `\040`, " ")] = m
	}
	at, rest := "/", strings.Split(path, "/")
	for links := 0; len(rest) > 0 && links <= maxLinks; {
		next := filepath.Join(at, rest[0])
		rest = rest[1:]
		if m := byPoint[next]; m != nil && (slices.Contains(networkFileSystems, m.FSType) || mayBeShared(m.FSType)) {
			return namesOnShare(filepath.Join(next, filepath.Join(rest...)), byPoint)
		}
		target, err := os.Readlink(next)
		if err != nil {
			at = next
			continue
		}
		if links, rest = links+1, append(strings.Split(target, "/"), rest...); filepath.IsAbs(target) {
			at = "/"
		}
	}
	var stat unix.Stat_t
	if unix.Stat(at, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFBLK || nameOfDevice(stat) == "" {
		return nil, false
	}
	return []string{"device " + nameOfDevice(stat)}, true
}

// namesOnShare goes by the innermost mount.
func namesOnShare(path string, byPoint map[string]*procfs.MountInfo) (names []string, isUnique bool) {
	point := path
	for byPoint[point] == nil && point != "/" {
		point = filepath.Dir(point)
	}
	m := cmp.Or(byPoint[point], new(procfs.MountInfo))
	if !slices.Contains(networkFileSystems, m.FSType) && !mayBeShared(m.FSType) {
		return nil, false
	}
	return []string{"file " + filepath.Join(m.Source, m.Root, strings.TrimPrefix(path, point))}, slices.Contains(networkFileSystems, m.FSType)
}
