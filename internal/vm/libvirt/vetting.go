package libvirt

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file puts what another host says of a domain through package vet.

// Vet returns an offer with definitions that this host has checked and written itself.
func (c *Conn) Vet(rules vet.Rules, offer Offer) (Offer, error) {
	this, err := c.thisHost()
	if err != nil {
		return offer, err
	}
	host, rules := offer.withCopies(this, rules)
	if offer.Running, err = rules.Running(host, offer.Running); err != nil {
		return offer, err
	}
	if offer.Persistent != "" {
		if offer.Persistent, err = rules.Persistent(host, offer.Persistent); err != nil {
			return offer, fmt.Errorf("in its persistent definition, %w", err)
		}
	}
	return offer, host.vetFiles(rules, offer.AllFiles())
}

// VetNeeds is Vet for a dry run. Neither definition says more there than a persistent one
// does, and the source may have left both out.
func (c *Conn) VetNeeds(rules vet.Rules, needs Needs) (running, persistent string, err error) {
	host, err := c.thisHost()
	if err == nil && len(needs.Running) > 0 {
		running, err = rules.Persistent(host, string(needs.Running))
	}
	if err == nil && len(needs.Persistent) > 0 {
		persistent, err = rules.Persistent(host, string(needs.Persistent))
	}
	if err != nil {
		return "", "", err
	}
	return running, persistent, host.vetFiles(rules, slices.Concat(needs.Files, needs.ReadOnlyFiles))
}

// vetFiles comes before this host looks at them, and so tells the source of their size or their contents.
func (h thisHost) vetFiles(rules vet.Rules, files []File) error {
	for _, file := range files {
		if err := rules.Disk(h, file.Path, file.ReadOnly); err != nil {
			return err
		}
	}
	return nil
}

// VetQEMU checks the files that an arriving domain's QEMU has opened, before it is given any of the guest.
func (c *Conn) VetQEMU(rules vet.Rules, offer Offer, domain string, pid int) error {
	host, err := c.thisHost()
	if err != nil {
		return err
	}
	_, rules = offer.withCopies(host, rules)
	dir := fmt.Sprintf("/proc/%d/fd", pid)
	descriptors, err := os.ReadDir(dir)
	if err != nil {
		return fmt.Errorf("list the files that QEMU has open: %w", err)
	}
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	if err != nil {
		return fmt.Errorf("list the files that QEMU has mapped: %w", err)
	}
	for _, descriptor := range descriptors {
		path := filepath.Join(dir, descriptor.Name())
		var link, file unix.Stat_t
		target, err := os.Readlink(path)
		if err = errors.Join(err, unix.Lstat(path, &link), unix.Stat(path, &file)); errors.Is(err, os.ErrNotExist) {
			continue // it has just been closed
		}
		kind := file.Mode & unix.S_IFMT
		isStored := kind == unix.S_IFBLK || kind == unix.S_IFREG && filepath.IsAbs(target)
		if err != nil || isStored && !isMapped(string(maps), file.Ino, target) {
			open := vet.OpenFile{Path: target, Reads: link.Mode&unix.S_IRUSR != 0, Writes: link.Mode&unix.S_IWUSR != 0}
			if refusal := rules.Opened(host, domain, open); refusal != nil {
				return fleet.IncompatibleIf(err == nil, refusal)
			}
		}
	}
	return nil
}

// isMapped tells a guest's own memory from another's, which has the same name and can be opened through /proc. QEMU maps no disk.
func isMapped(maps string, inode uint64, path string) bool {
	for line := range strings.Lines(maps) {
		if fields := strings.Fields(line); len(fields) > 4 && fields[4] == fmt.Sprint(inode) && strings.HasSuffix(line, " "+path+"\n") {
			return true
		}
	}
	return false
}

// definitionsForDryRun returns what an Offer would, without its passwords.
func (c *Conn) definitionsForDryRun(domain virt.Domain) (running, persistent []byte, err error) {
	text, err := c.XMLWithoutSecrets(domain, 0)
	if err != nil {
		return nil, nil, err
	}
	running = []byte(text)
	if is, err := c.DomainIsPersistent(domain); err != nil {
		return nil, nil, err
	} else if is != 0 {
		if text, err = c.XMLWithoutSecrets(domain, virt.DomainXMLInactive); err != nil {
			return nil, nil, err
		}
		persistent = []byte(text)
	}
	return running, persistent, nil
}

// thisHost implements vet.Host.
type thisHost struct {
	conn *Conn
	user User
}

func (c *Conn) thisHost() (thisHost, error) {
	user, err := c.QEMUUser()
	return thisHost{c, user}, err
}

func (h thisHost) Emulator(domainType, arch string) (string, error) {
	text, err := h.conn.ConnectGetDomainCapabilities(nil, virt.OptString{arch}, nil, virt.OptString{domainType}, 0)
	if err != nil {
		return "", err
	}
	var capabilities libvirtxml.DomainCaps
	err = capabilities.Unmarshal(text)
	return capabilities.Path, err
}

func (h thisHost) VolumePath(pool, volume string) (string, error) {
	return h.conn.volumePath(&libvirtxml.DomainDiskSourceVolume{Pool: pool, Volume: volume})
}

func (h thisHost) BackingFile(image string) (backing vet.Backing, err error) {
	name, format, isRelative, err := h.backingName(image)
	if isRelative {
		name, err = h.Resolve(name)
	}
	if name == "" || err != nil {
		return backing, err
	}
	stat, err := h.user.stat(name)
	return vet.Backing{Path: name, Format: string(format), IsDevice: stat.Mode&unix.S_IFMT == unix.S_IFBLK}, err
}

func (h thisHost) DataFile(image string) (string, error) {
	file, err := h.user.open(image)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return disk.DataFile(file)
}

func (h thisHost) Resolve(path string) (target string, err error) {
	err = h.user.look(func() error {
		// The links in /proc could lead into another mount namespace, whose paths mislead.
		found, err := unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_MAGICLINKS})
		if err != nil {
			if _, dangling := os.Readlink(path); dangling == nil && err == unix.ENOENT {
				return fmt.Errorf("%q is a link to nothing", path)
			}
			return &os.PathError{Op: "find", Path: path, Err: err}
		}
		defer unix.Close(found)
		target, err = os.Readlink(fmt.Sprint("/proc/thread-self/fd/", found))
		return err
	})
	return target, err
}

func (h thisHost) IsShared(dir string) bool {
	shared, _ := h.user.isShared(dir) // there may be no such directory
	return shared
}

func (thisHost) HasInterface(name string) bool {
	_, err := net.InterfaceByName(name)
	return err == nil
}

func (thisHost) CarriesGuests(name string) bool {
	link, err := netlink.LinkByName(name)
	if tunnel, is := link.(*netlink.Vxlan); is {
		return tunnel.FlowBased // as the forwarder's is
	}
	return err == nil && slices.Contains([]string{"tuntap", "macvtap", "macvlan"}, link.Type())
}

func (h thisHost) IsSpareVolumeKey(name, domain string) (bool, error) {
	all, _, err := h.conn.ConnectListAllSecrets(1, 0)
	if err != nil {
		return false, err
	}
	var names []string
	for _, known := range all {
		if id := uuid.UUID(known.UUID); known.UsageID == name || isSameUUID(name, id.String()) {
			if virt.SecretUsageType(known.UsageType) != virt.SecretUsageTypeVolume {
				return false, nil
			}
			names = append(names, id.String(), known.UsageID)
		}
	}
	own, err := uuid.Parse(domain)
	if len(names) == 0 || err != nil {
		return true, err // the check of its surroundings will miss the secret, unless a move hook defines it
	}
	spare := true
	err = h.conn.eachOtherDefinition(virt.UUID(own), func(other *Definition) error {
		text, err := other.xml.Marshal()
		needs, errNeeds := dependenciesOf(text, true)
		spare = spare && !slices.ContainsFunc(needs, func(d dependency) bool { return d.kind == secret && slices.Contains(names, d.name) })
		return errors.Join(err, errNeeds)
	})
	return spare, err
}

// isSameUUID reads a UUID as libvirt does, which passes over dashes and spaces anywhere.
func isSameUUID(written, id string) bool {
	digits := func(text string) string { return strings.Join(strings.Fields(strings.ReplaceAll(text, "-", "")), "") }
	return strings.EqualFold(digits(written), digits(id))
}
