package libvirt

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file names the images of one disk, and tells which file each is. It never calls the
// daemon, which answers nothing about a domain while it waits for its hook.

// A layer is one image of a disk.
type layer struct {
	Name  string `json:"name"`          // its path, its volume, or its name on a server
	Path  string `json:"path,omitzero"` // empty if QEMU reaches it over the network
	Qcow2 bool   `json:"qcow2,omitzero"`
	Index uint   `json:"index,omitzero"` // the daemon's number, which no other image of the run has
	Plain bool   `json:"plain,omitzero"` // the guest sees its bytes as they are

	// An image on the network has its Servers in order, with spaces between them, and the name of the Secret that admits QEMU.
	Servers string `json:"servers,omitzero"`
	Secret  string `json:"secret,omitzero"`
}

func (l layer) String() string {
	if l.Servers == "" {
		return l.Name
	}
	return l.Name + " on " + l.Servers
}

// isAt reports whether two layers have the same name, and a server in common if both have any. An earlier release recorded none.
func (l layer) isAt(other layer) bool {
	theirs := strings.Fields(other.Servers)
	isTheirs := func(server string) bool { return slices.Contains(theirs, server) }
	return l.Name == other.Name && (l.Servers == "" || other.Servers == "" || slices.ContainsFunc(strings.Fields(l.Servers), isTheirs))
}

// defaultPorts are those that libvirt fills in, and that an operator's XML may lack.
var defaultPorts = map[string]string{
	"nbd": "10809", "iscsi": "3260", "gluster": "24007", "sheepdog": "7000", "vxhs": "9999", "ssh": "22",
	"http": "80", "https": "443", "ftp": "21", "ftps": "990", "tftp": "69",
}

func serversOf(source *libvirtxml.DomainDiskSourceNetwork) string {
	var servers []string
	for _, host := range source.Hosts {
		servers = append(servers, cmp.Or(host.Socket, net.JoinHostPort(strings.ToLower(host.Name), cmp.Or(host.Port, defaultPorts[source.Protocol]))))
	}
	if len(servers) == 0 {
		return cmp.Or(cmp.Or(source.Config, new(libvirtxml.DomainDiskSourceNetworkConfig)).File, "default")
	}
	return strings.Join(slices.Sorted(slices.Values(servers)), " ")
}

func secretOf(auth *libvirtxml.DomainDiskAuth) string {
	if auth == nil || auth.Secret == nil {
		return ""
	}
	return cmp.Or(auth.Secret.UUID, auth.Secret.Usage)
}

// A fileID tells a file or a block device from any other at its path. Writes do not change it.
type fileID struct {
	Inode  uint64 `json:"inode,omitzero"`
	Born   int64  `json:"born,omitzero"` // if the storage tells. A deleted file's inode is used again.
	Device string `json:"device,omitzero"`
}

func (a fileID) isKnown() bool { return a != fileID{} }

func (a fileID) is(b fileID) bool {
	return a.Inode == b.Inode && a.Device == b.Device && (a.Born == b.Born || a.Born == 0 || b.Born == 0)
}

// A sighting is what one stat shows of an image.
type sighting struct {
	id             fileID
	node           [2]uint64 // which is equal only for the same image, until the host reboots
	size, modified int64
}

// sight returns a zero node for anything but a file or a block device.
func (u User) sight(path string, flags int) (s sighting, err error) {
	var stat unix.Statx_t
	err = u.look(func() error {
		return unix.Statx(unix.AT_FDCWD, path, flags, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &stat)
	})
	if err != nil {
		return s, &os.PathError{Op: "find the disk", Path: path, Err: err}
	}
	nanoseconds := func(t unix.StatxTimestamp) int64 { return t.Sec*1e9 + int64(t.Nsec) }
	switch stat.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		s.id.Inode, s.node = stat.Ino, [2]uint64{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino}
		s.size, s.modified = int64(stat.Size), nanoseconds(stat.Mtime)
		if stat.Mask&unix.STATX_BTIME != 0 {
			s.id.Born = nanoseconds(stat.Btime)
		}
	case unix.S_IFBLK: // libvirt gives QEMU a node of its own for a device
		device := unix.Mkdev(stat.Rdev_major, stat.Rdev_minor)
		s.id.Device, s.node = nameOfDevice(unix.Stat_t{Rdev: device}), [2]uint64{device}
	}
	return s, nil
}

// openFiles lists the files and block devices that a process has open. It asks no storage.
func (u User) openFiles(pid int) (open []sighting) {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // the pattern is well formed
	for _, descriptor := range descriptors {
		if s, err := u.sight(descriptor, unix.AT_STATX_DONT_SYNC); err == nil && s.node != [2]uint64{} {
			open = append(open, s)
		}
	}
	return open
}

func (s sighting) isAmong(open []sighting) bool {
	return slices.ContainsFunc(open, func(o sighting) bool { return o.node == s.node })
}

// layerOf has no Name for an empty drive, or for a kind of disk that has no image.
func (d Daemon) layerOf(source *libvirtxml.DomainDiskSource, format string) layer {
	if source == nil {
		return layer{}
	}
	l := layer{Qcow2: format == string(disk.Qcow2), Index: source.Index, Plain: format == string(disk.Raw) && source.Encryption == nil && source.Slices == nil}
	switch {
	case source.File != nil:
		l.Path = source.File.File
	case source.Block != nil:
		l.Path = source.Block.Dev
	case source.Volume != nil:
		l.Name, l.Path = source.Volume.Pool+"/"+source.Volume.Volume, d.placeOf(source.Volume)
	case source.Network != nil:
		l.Name, l.Servers, l.Secret = source.Network.Protocol+":"+source.Network.Name, serversOf(source.Network), secretOf(source.Network.Auth)
	}
	l.Name = cmp.Or(l.Name, l.Path)
	return l
}

// placeOf returns the path of a volume, if its pool is active and keeps each volume under its name.
func (d Daemon) placeOf(v *volume) string {
	var state struct {
		Pool libvirtxml.StoragePool `xml:"pool"`
	}
	text, err := os.ReadFile(filepath.Join(filepath.Dir(string(d)), "storage", v.Pool+".xml"))
	if cmp.Or(err, xml.Unmarshal(text, &state)) != nil || state.Pool.Target == nil ||
		!slices.Contains([]string{"dir", "fs", "netfs", "logical"}, state.Pool.Type) {
		return ""
	}
	return filepath.Join(state.Pool.Target.Path, v.Volume)
}

// namedLayers lists the images that a definition names for a disk, from the top down. whole means
// that it also says that the last of them has no backing file.
func (d Daemon) namedLayers(drive libvirtxml.DomainDisk) (layers []layer, whole bool) {
	next, below := d.layerOf(drive.Source, cmp.Or(drive.Driver, new(libvirtxml.DomainDiskDriver)).Type), drive.BackingStore
	next.Secret, next.Plain = cmp.Or(next.Secret, secretOf(drive.Auth)), next.Plain && drive.Encryption == nil
	for ; next.Name != ""; below = below.BackingStore {
		if layers = append(layers, next); below == nil {
			return layers, false
		}
		next = d.layerOf(below.Source, cmp.Or(below.Format, new(libvirtxml.DomainDiskFormat)).Type)
		next.Index = below.Index
	}
	return layers, true
}

// withBases adds the backing files that the headers name below some layers, as far as those can be read.
func (u User) withBases(layers []layer) []layer {
	for len(layers) > 0 && len(layers) < vet.MaxLayers {
		last := layers[len(layers)-1]
		if !last.Qcow2 || last.Path == "" {
			break
		}
		name, format, _, err := thisHost{user: u}.backingName(last.Path)
		if name == "" || err != nil {
			break
		}
		layers = append(layers, layer{Name: name, Path: name, Qcow2: format == disk.Qcow2})
	}
	return layers
}

// isEmptyOverlay is false of an image that cannot be read.
func (u User) isEmptyOverlay(l layer) bool {
	if !l.Qcow2 || l.Path == "" {
		return false
	}
	image, err := u.open(l.Path)
	if err != nil {
		return false
	}
	defer image.Close()
	empty, err := disk.IsEmptyOverlay(image)
	return empty && err == nil
}
