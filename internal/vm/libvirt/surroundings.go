package libvirt

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/libvirt/ovs"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

// This file compares what a domain's definitions find on two hosts.
//
// Both hosts look up the same dependencies in the same way. A destination is refused if it lacks
// something that the source has, or has it in a worse form. What the source lacks too is no obstacle.

// Surroundings are the dependencies of a domain that its present host has, by their names.
type Surroundings map[string]Properties

// Properties are what matters of a dependency besides its existence. Each kind sets only its own.
type Properties struct {
	Size   int64  `json:"size,omitzero"`
	Inode  uint64 `json:"inode,omitzero"`
	Device string `json:"device,omitzero"` // as in a File

	LinkType  string `json:"link_type,omitzero"` // of a bridge
	MTU       int    `json:"mtu,omitzero"`
	Up        bool   `json:"up,omitzero"`
	Uplink    bool   `json:"uplink,omitzero"`     // a bridge has a port that leads off the host
	OVSUplink bool   `json:"ovs_uplink,omitzero"` // the same for Open vSwitch, for which Uplink is always set
	VLANs     bool   `json:"vlans,omitzero"`      // a bridge keeps VLANs apart

	// A controller that steers Open vSwitch may make its tunnels only once the guest is there.
	OnlyTunnels bool `json:"only_tunnels,omitzero"`
	steered     bool

	// Veths are a bridge's working ports of that type, and idleVeths the host's others.
	Veths     []string `json:"veths,omitzero"`
	idleVeths []string

	Gateways []string `json:"gateways,omitzero"`  // the host's addresses in a network
	Backed   bool     `json:"backed,omitzero"`    // a disk has all its backing files
	HasValue bool     `json:"has_value,omitzero"` // a secret has one, or is private and will not say
}

var errMissing = errors.New("this host has no such thing")

// surroundingsOf gives up if a file's storage does not answer.
func (c *Conn) surroundingsOf(running, persistent string) (Surroundings, error) {
	found := Surroundings{}
	done := make(chan error, 1)
	go func() {
		done <- c.eachDependency(running, persistent, func(host surveyor, d dependency) error {
			properties, err := host.lookUp(d)
			if err == nil {
				found[d.String()] = properties
			}
			if isMissing(err) {
				return nil
			}
			return err
		})
	}()
	select {
	case err := <-done:
		return found, err
	case <-time.After(CallTimeout):
		return nil, errors.New("the storage of a file that the domain's definition names does not answer")
	}
}

// withoutFiles returns the dependencies that can be looked up without touching any storage.
func (s Surroundings) withoutFiles() Surroundings {
	s = maps.Clone(s)
	maps.DeleteFunc(s, func(name string, _ Properties) bool {
		return slices.ContainsFunc(fileKinds, func(kind dependencyKind) bool { return strings.HasPrefix(name, string(kind)+" ") })
	})
	return s
}

// checkSurroundings names every dependency of vetted definitions that this host lacks. It passes over
// a backing file that the caller proves by its contents, since each host may have its own copy of that.
func (c *Conn) checkSurroundings(running, persistent string, source Surroundings, proved []File) error {
	refused := map[string]bool{} // so that one which both definitions have is named once
	return c.eachDependency(running, persistent, func(host surveyor, d dependency) error {
		theirs, needed := source[d.String()]
		isProved := d.isBase && slices.ContainsFunc(proved, func(f File) bool { return f.Path == d.name && f.Digest != "" })
		if !needed || isProved || refused[d.String()] {
			return nil
		}
		err := host.check(d, theirs)
		refused[d.String()] = err != nil
		return err
	})
}

// check fails if this host lacks a dependency, or has it in a worse form than the source.
func (s surveyor) check(d dependency, theirs Properties) error {
	ours, err := s.lookUp(d)
	if isMissing(err) {
		return fmt.Errorf("it has no %v, which the domain's definition names", d)
	}
	if err != nil {
		return err
	}
	if flaw := d.compare(ours, theirs); flaw != "" {
		return fmt.Errorf("its %v %s", d, flaw)
	}
	return nil
}

// isMissing tells a lookup that has found nothing from one that has failed.
func isMissing(err error) bool {
	return errors.Is(err, errMissing) || errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrPermission) ||
		errors.Is(err, unix.ENOTDIR) || errors.As(err, new(virt.Error)) || errors.As(err, new(netlink.LinkNotFoundError))
}

// compare says how this host's form of a dependency is worse than the source's, if it is.
func (d dependency) compare(ours, theirs Properties) (flaw string) {
	mtu := theirs.MTU
	if d.mtu > 0 {
		mtu = min(mtu, d.mtu)
	}
	switch {
	case ours.Size != theirs.Size:
		return fmt.Sprintf("takes %d bytes, and the domain's takes %d; install the same file on both hosts", ours.Size, theirs.Size)
	case ours.Inode != theirs.Inode || ours.Device != theirs.Device:
		return "is not the one that the domain's host has at that path; mount the same storage on every host"
	case ours.LinkType != theirs.LinkType:
		return fmt.Sprintf("is of the type %s, and the domain's is of the type %.20s", ours.LinkType, theirs.LinkType)
	case ours.MTU < mtu:
		return fmt.Sprintf("has an MTU of %d, and the guest may be using %d; raise it", ours.MTU, mtu)
	case theirs.Up && !ours.Up:
		return "is down"
	case ours.lacksUplinkOf(theirs):
		return "has no port that leads off the host and is up, so the guest would be cut off"
	case theirs.VLANs && !ours.VLANs:
		return "does not filter VLANs, and the domain's does"
	case slices.ContainsFunc(theirs.Gateways, func(gateway string) bool { return !slices.Contains(ours.Gateways, gateway) }):
		return fmt.Sprintf("lacks the guest's gateway; give it the addresses %.200q", strings.Join(theirs.Gateways, " "))
	case theirs.Backed && !ours.Backed:
		return "lacks a backing file; see `qemu-img info --backing-chain`"
	case theirs.HasValue && !ours.HasValue:
		return "has no value; run `virsh secret-set-value`"
	}
	return ""
}

// eachDependency calls do for the dependencies of both definitions, and returns all its errors.
func (c *Conn) eachDependency(running, persistent string, do func(surveyor, dependency) error) error {
	return Obstacles(c.eachDependencyOf(running, true, do), c.eachDependencyOf(persistent, false, func(host surveyor, d dependency) error {
		if err := do(host, d); err != nil {
			return fmt.Errorf("for the domain's next boot, %w; see `virsh dumpxml --inactive`", err)
		}
		return nil
	}))
}

func (c *Conn) eachDependencyOf(text string, running bool, do func(surveyor, dependency) error) error {
	if text == "" {
		return nil
	}
	definition, parseErr := Parse(text)
	dependencies, listErr := dependenciesOf(text, running)
	user, userErr := c.QEMUUser()
	if err := errors.Join(parseErr, listErr, userErr); err != nil {
		return err
	}
	host := surveyor{c, user, definition, sync.OnceValues(func() ([]string, error) { return c.deviceModels(definition.platform()) })}
	var failures []error
	for _, d := range dependencies {
		failures = append(failures, do(host, d))
	}
	return Obstacles(failures...)
}

// A surveyor looks up the dependencies of one definition on this host.
type surveyor struct {
	*Conn
	user       User
	definition *Definition
	models     func() ([]string, error)
}

func (s surveyor) lookUp(d dependency) (none Properties, err error) {
	if slices.Contains(fileKinds, d.kind) {
		return s.fileProperties(d)
	}
	switch d.kind {
	case bridge, hostInterface:
		return linkProperties(d.name, d.kind == bridge)
	case virtualNetwork:
		return s.networkProperties(d.name)
	case secret:
		return s.secretProperties(d.name)
	}
	has, err := s.has(d)
	if err == nil && !has {
		err = errMissing
	}
	return none, err
}

// has is for the kinds that have no properties.
func (s surveyor) has(d dependency) (bool, error) {
	switch d.kind {
	case machineType, deviceModel:
		models, err := s.models()
		return d.kind == machineType || slices.Contains(models, d.name), err
	case cpuModel:
		needs, err := s.needsOf(s.definition)
		return true, errors.Join(err, s.checkCPU(needs))
	case hostCPUs:
		return isOnline("cpu", d.name)
	case numaNodes:
		return isOnline("node", d.name)
	case hugePagePool:
		return slices.ContainsFunc(hugePagePools(), func(pool pagePool) bool { return pool.page.String() == d.name && pool.total > 0 }), nil
	case networkFilter:
		_, err := s.NwfilterLookupByName(d.name)
		return true, err
	case portGroup:
		return s.hasPortGroup(d.name)
	}
	return false, fmt.Errorf("cannot look for the %v", d)
}

// deviceModels lists those that this host's QEMU has, such as "graphics type spice".
func (c *Conn) deviceModels(platform Needs) (models []string, err error) {
	text, err := c.capabilities(platform)
	if err != nil {
		return nil, err
	}
	var list string
	_, err = vet.Walk(text, func(p vet.Part) {
		switch path := strings.Split(p.Kind, "/"); {
		case path[0] != "devices":
		case len(path) == 3:
			list = path[1] + " " + p.Get("name")
		case len(path) == 4:
			models = append(models, list+" "+p.Text())
		}
	})
	return models, err
}

// isOnline reports whether this host has every CPU or node of a set.
func isOnline(kind, set string) (bool, error) {
	text, err := os.ReadFile("/sys/devices/system/" + kind + "/online")
	online := parseSet(string(text))
	return !slices.ContainsFunc(parseSet(set), func(id int) bool { return !slices.Contains(online, id) }), err
}

func (s surveyor) fileProperties(d dependency) (p Properties, err error) {
	stat, err := s.user.stat(d.name)
	switch kind := stat.Mode & unix.S_IFMT; {
	case err != nil:
	case (d.kind == directory) != (kind == unix.S_IFDIR):
		err = errMissing
	case d.kind == optionROM:
		p.Size = 1 << bits.Len64(uint64(max(stat.Size-1, 0))) // as QEMU rounds it up
	case d.kind == firmware, d.kind == readOnlyDisk:
		p.Size = stat.Size
	case d.kind == writableDisk && kind == unix.S_IFBLK:
		p.Device = nameOfDevice(stat)
	case d.kind == writableDisk:
		p.Inode = stat.Ino
	}
	p.Backed = err == nil && d.format == "qcow2" && s.hasBackingFiles(d.name)
	return p, err
}

// hasBackingFiles reports whether this host has every file under a qcow2 image.
func (s surveyor) hasBackingFiles(image string) bool {
	for range vet.MaxLayers {
		backing, err := thisHost{conn: s.Conn, user: s.user}.BackingFile(image)
		if err != nil || backing.Format != "qcow2" {
			return err == nil
		}
		image = backing.Path
	}
	return false
}

func (s surveyor) secretProperties(name string) (p Properties, err error) {
	secrets, _, err := s.ConnectListAllSecrets(1, 0)
	i := slices.IndexFunc(secrets, func(known virt.Secret) bool {
		return known.UsageID == name || uuid.UUID(known.UUID).String() == name
	})
	if i < 0 {
		return p, cmp.Or(err, errMissing)
	}
	value, err := s.SecretGetValue(secrets[i], 0) // libvirt has no other way to ask
	clear(value)
	return Properties{HasValue: !hasCode(err, virt.ErrNoSecret)}, nil
}

func (s surveyor) networkProperties(name string) (p Properties, err error) {
	network, err := s.NetworkLookupByName(name)
	if err != nil {
		return p, err
	}
	if active, err := s.NetworkIsActive(network); err != nil {
		return p, err
	} else if active == 0 {
		return p, errMissing
	}
	device, err := s.NetworkGetBridgeName(network)
	if errors.As(err, new(virt.Error)) {
		return p, nil // it has none, as a network of macvtaps
	}
	if err != nil {
		return p, err
	}
	p, err = linkProperties(device, true)
	p.LinkType = "" // which a network is there to hide
	unread := s.walkNetwork(network, func(part vet.Part) {
		if part.Kind == "ip" {
			p.Gateways = append(p.Gateways, part.Get("address"))
		}
	})
	return p, cmp.Or(err, unread)
}

func (s surveyor) walkNetwork(network virt.Network, visit func(vet.Part)) error {
	text, err := s.NetworkGetXMLDesc(network, 0)
	if err == nil {
		_, err = vet.Walk(text, visit)
	}
	return err
}

func (s surveyor) hasPortGroup(path string) (has bool, err error) {
	name, group, _ := strings.Cut(path, "/")
	network, err := s.NetworkLookupByName(name)
	if err != nil {
		return false, err
	}
	err = s.walkNetwork(network, func(p vet.Part) { has = has || p.Kind == "portgroup" && p.Get("name") == group })
	return has, err
}

func linkProperties(name string, asBridge bool) (p Properties, err error) {
	link, err := netlink.LinkByName(name)
	if err != nil {
		return p, err
	}
	p = Properties{MTU: link.Attrs().MTU, Up: link.Attrs().Flags&net.FlagUp != 0, Uplink: true}
	if asBridge {
		p.LinkType = link.Type()
	}
	device, isBridge := link.(*netlink.Bridge)
	if !isBridge && asBridge {
		switches, err := ovs.Read()
		uplinks := switches.UplinksOf(name, leadsOffHost)
		p.OVSUplink, p.OnlyTunnels, p.steered = uplinks.Device || uplinks.Tunnel, uplinks.Tunnel && !uplinks.Device, uplinks.Steered
		return p, err
	}
	if !isBridge {
		return p, nil
	}
	p.VLANs = filtersVLANs(device)
	links, err := listWhole(netlink.LinkList)
	p.Uplink = false
	for _, port := range links {
		works := port.Attrs().RawFlags&unix.IFF_RUNNING != 0 && port.Attrs().MasterIndex == device.Index
		switch {
		case port.Type() == "veth" && works:
			p.Veths = append(p.Veths, port.Attrs().Name)
		case port.Type() == "veth":
			p.idleVeths = append(p.idleVeths, port.Attrs().Name)
		case port.Type() != "tuntap" && works:
			p.Uplink = true
		}
	}
	p.Veths = p.Veths[:min(len(p.Veths), maxVeths)]
	return p, err
}

// lacksUplinkOf reports whether a bridge is cut off, and the source's is not. A veth may lead to a
// container, so it counts as the source's uplink only if this host has one of the same name.
func (p Properties) lacksUplinkOf(theirs Properties) bool {
	isIdleHere := func(veth string) bool { return slices.Contains(p.idleVeths, veth) }
	hasOnlyIdleVeth := len(p.Veths) == 0 && slices.ContainsFunc(theirs.Veths, isIdleHere)
	awaitsTunnels := theirs.OnlyTunnels && p.steered
	return !p.Uplink && (theirs.Uplink || hasOnlyIdleVeth) || theirs.OVSUplink && !p.OVSUplink && !awaitsTunnels
}

// leadsOffHost is false of a guest's TAP, and of the veth of a container.
func leadsOffHost(port ovs.Interface) bool {
	link, err := netlink.LinkByName(port.Name)
	return err == nil && link.Type() != "tuntap" && (link.Type() != "veth" || !port.Labelled)
}

func filtersVLANs(bridge *netlink.Bridge) bool {
	return bridge.VlanFiltering != nil && *bridge.VlanFiltering
}

// listWhole repeats a listing that the kernel has interrupted for a change.
func listWhole[T any](list func() (T, error)) (T, error) {
	all, err := list()
	for try := 1; errors.Is(err, netlink.ErrDumpInterrupted) && try < maxLinkListings; try++ {
		all, err = list()
	}
	return all, err
}
