package libvirt

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"

	virt "github.com/digitalocean/go-libvirt"
	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt/pinning"
)

// This file says, before anything is copied, why a domain cannot move or a host cannot run it.

// Needs is what a running domain requires of its next host.
type Needs struct {
	Type    string `json:"type"` // such as kvm
	Arch    string `json:"arch"`
	Machine string `json:"machine"`
	CPU     string `json:"cpu,omitzero"` // as XML

	// HostUUID is the source's. A move leaves it out, since libvirt then compares it.
	HostUUID string `json:"host_uuid,omitzero"`

	HugePages fleet.Bytes `json:"huge_pages,omitzero"` // for destinations of the last release

	Bridges  []string `json:"bridges,omitzero"`
	Networks []string `json:"networks,omitzero"` // libvirt's own

	// Sends is the files that the source will copy, as its agent describes them.
	Sends json.RawMessage `json:"sends,omitempty"`

	// These are as in an Offer.
	Files         []File `json:"files,omitzero"`
	ReadOnlyFiles []File `json:"read_only_files,omitzero"`
	Running       []byte `json:"running,omitzero"`
	Persistent    []byte `json:"persistent,omitzero"`
	Origin        Origin `json:"origin,omitzero"`

	// Abridged means that the definitions lack their descriptions and metadata.
	Abridged bool `json:"abridged,omitzero"`

	// Packed is all of the needs again, compressed, in place of large definitions. See Encode.
	Packed []byte `json:"packed,omitzero"`
}

// An Origin is what a domain's present host knows of it, and its definitions do not say.
type Origin struct {
	Surroundings  Surroundings `json:"surroundings,omitzero"`
	Listeners     Listeners    `json:"listeners,omitzero"`
	AutostartOnce bool         `json:"autostart_once,omitzero"`
	Records       Records      `json:"records,omitzero"`

	// SnapshotMedia are the CDs and the like that a revert would open, and a running domain does not have open.
	SnapshotMedia []string `json:"snapshot_media,omitzero"`

	// Stopped is the state of a guest that moves while it is paused.
	Stopped RunState `json:"stopped,omitzero"`

	// History is Recorder.History, wherever the domain itself changes hosts.
	History History `json:"history,omitzero"`

	// EveryImage takes its place in the offer of an earlier release. See KnownImages.
	EveryImage []string `json:"every_image,omitzero"`

	// Images are the files of the next boot that the domain does not have open, and that are not copied.
	// Aliases leads from each other name by which that boot opens a file to the file's path.
	Images  []File            `json:"images,omitempty"`
	Aliases map[string]string `json:"aliases,omitempty"`

	// Volumes has the path of each local file that the next boot names as POOL/VOLUME.
	Volumes map[string]string `json:"volumes,omitempty"`

	// CPUs are those that vCPUs have to themselves. A destination sets KeepPins if its move hook has chosen others.
	CPUs     []pinning.CPU `json:"cpus,omitzero"`
	KeepPins bool          `json:"keep_pins,omitzero"`

	// Ports and Learners are what the host has plugged and learned for the interfaces of a running domain.
	Ports    []Port    `json:"ports,omitzero"`
	Learners []Learner `json:"learners,omitzero"`

	// NamedTAPs are known even while the domain is shut off.
	NamedTAPs []NamedTAP `json:"named_taps,omitzero"`
}

// originOf takes the address of this host's agent.
func (c *Conn) originOf(domain virt.Domain, agent netip.Addr, running, persistent string) (o Origin, err error) {
	if o.Surroundings, err = c.surroundingsOf(running, persistent); err != nil {
		return o, err
	}
	if o.Listeners, err = listenersOf(agent, running, persistent); err != nil {
		return o, err
	}
	if dedicated := claimsOf(running, persistent).dedicated; len(dedicated) > 0 {
		o.CPUs = shapeOf(dedicated, onlineCPUs())
	}
	if o.Records, err = c.Records(domain); err != nil {
		return o, err
	}
	o.barOlderAgents()
	o.NamedTAPs = namedTAPsOf(cmp.Or(running, persistent))
	if o.AutostartOnce, err = once.get(c, domain); err != nil || running == "" {
		return o, err
	}
	live, err := c.Definition(domain) // which names each TAP
	if err != nil {
		return o, err
	}
	if o.SnapshotMedia, err = c.mediaOfSnapshots(o.Records, live); err != nil {
		return o, err
	}
	if o.Ports, err = portsOf(live); err != nil {
		return o, err
	}
	o.Learners, err = c.LearnersOf(live)
	return o, err
}

// NeedsOf describes a domain that runs here. It takes the address of this host's agent.
func (c *Conn) NeedsOf(domain virt.Domain, agent netip.Addr) (needs Needs, err error) {
	definition, err := c.Definition(domain)
	if err != nil {
		return needs, err
	}
	if needs, err = c.needsOf(definition); err != nil {
		return needs, err
	}
	if needs.HostUUID, err = c.hostUUID(); err != nil {
		return needs, err
	}
	if needs.Running, needs.Persistent, err = c.definitionsForDryRun(domain); err != nil {
		return needs, err
	}
	if needs.Origin, err = c.originOf(domain, agent, string(needs.Running), string(needs.Persistent)); err != nil {
		return needs, err
	}
	needs.Origin.Records = needs.Origin.Records.WithoutSecrets()
	if status, _ := c.Status(domain); status == Paused { // the move itself asks QEMU
		needs.Origin.Stopped = StoppedByCommand
		needs.Origin.barOlderAgents()
	}
	files, err := c.identifyFiles(definition)
	needs.Files, needs.ReadOnlyFiles = divide(files)
	if err == nil {
		err = c.addImages(&needs.Origin, string(needs.Persistent), files)
	}
	return needs, err
}

// IsEmulated reports whether the guest runs without KVM.
func (n Needs) IsEmulated() bool { return n.Type != "kvm" }

// hostUUID returns what libvirt tells this host from others by.
func (c *Conn) hostUUID() (string, error) {
	text, err := c.ConnectGetCapabilities()
	if err != nil {
		return "", err
	}
	var capabilities libvirtxml.Caps
	err = capabilities.Unmarshal(text)
	return capabilities.Host.UUID, err
}

// checkOtherHost refuses a source that has this host's UUID, as libvirt does in a move.
func (c *Conn) checkOtherHost(needs Needs) error {
	if needs.HostUUID == "" {
		return nil
	}
	own, err := c.hostUUID()
	if err == nil && own == needs.HostUUID {
		return fmt.Errorf("its libvirt has the same host UUID as the source's, %s, and takes the two for one host; "+
			"give it another host_uuid in libvirtd.conf, and restart libvirtd", own)
	}
	return err
}

// platform is the part of a definition's Needs that selects a host's capabilities.
func (d *Definition) platform() (needs Needs) {
	needs.Type = d.xml.Type
	if d.xml.OS != nil && d.xml.OS.Type != nil {
		needs.Arch = d.xml.OS.Type.Arch
		needs.Machine = d.xml.OS.Type.Machine
	}
	return needs
}

func (c *Conn) needsOf(d *Definition) (needs Needs, err error) {
	needs = d.platform()
	if backing := d.xml.MemoryBacking; backing != nil && backing.MemoryHugePages != nil {
		forOneNode := func(page libvirtxml.DomainMemoryHugepage) bool { return page.Nodeset != "" }
		if !slices.ContainsFunc(backing.MemoryHugePages.Hugepages, forOneNode) {
			needs.HugePages = d.Memory()
		}
	}
	for _, card := range d.xml.Devices.Interfaces {
		switch source := card.Source; {
		case source == nil:
		case source.Bridge != nil:
			needs.Bridges = append(needs.Bridges, source.Bridge.Bridge)
		case source.Network != nil:
			needs.Networks = append(needs.Networks, source.Network.Network)
		}
	}
	cpu := d.xml.CPU
	if d.hasHostsCPU() {
		if cpu, err = c.hostCPU(needs, cpu.Features); err != nil {
			return needs, err
		}
	}
	if cpu != nil && cpu.Model != nil {
		needs.CPU, err = (&libvirtxml.DomainCPU{Mode: "custom", Match: "exact", Model: cpu.Model, Vendor: cpu.Vendor, Features: cpu.Features}).Marshal()
	}
	return needs, err
}

func (d *Definition) hasHostsCPU() bool {
	return d.xml.CPU != nil && (d.xml.CPU.Mode == "host-passthrough" || d.xml.CPU.Mode == "maximum")
}

// capabilities asks once for each platform and connection, since a dry run has little time for each domain.
func (c *Conn) capabilities(needs Needs) (string, error) {
	ask, _ := c.knownCapabilities.LoadOrStore([...]string{needs.Arch, needs.Machine, needs.Type}, sync.OnceValues(func() (string, error) {
		return c.ConnectGetDomainCapabilities(nil, virt.OptString{needs.Arch}, virt.OptString{needs.Machine}, virt.OptString{needs.Type}, 0)
	}))
	return ask.(func() (string, error))()
}

// hostCPU spells out what a guest gets that has its host's own CPU, less the features that its
// definition turns off. libvirt itself would move such a guest anywhere.
func (c *Conn) hostCPU(needs Needs, defined []libvirtxml.DomainCPUFeature) (*libvirtxml.DomainCPU, error) {
	text, err := c.capabilities(needs)
	if err != nil {
		return nil, err
	}
	var capabilities libvirtxml.DomainCaps
	if err := capabilities.Unmarshal(text); err != nil || capabilities.CPU == nil {
		return nil, err
	}
	i := slices.IndexFunc(capabilities.CPU.Modes, func(mode libvirtxml.DomainCapsCPUMode) bool { return mode.Name == "host-model" && len(mode.Models) > 0 })
	if i < 0 {
		return nil, nil
	}
	mode := capabilities.CPU.Modes[i]
	cpu := &libvirtxml.DomainCPU{Model: &libvirtxml.DomainCPUModel{Value: mode.Models[0].Name}, Vendor: mode.Vendor}
	for _, feature := range mode.Features {
		cpu.Features = append(cpu.Features, libvirtxml.DomainCPUFeature(feature))
	}
	for _, feature := range defined {
		if feature.Policy == "disable" || feature.Policy == "forbid" {
			cpu.Features = slices.DeleteFunc(cpu.Features, func(f libvirtxml.DomainCPUFeature) bool { return f.Name == feature.Name })
			cpu.Features = append(cpu.Features, libvirtxml.DomainCPUFeature{Policy: "disable", Name: feature.Name})
		}
	}
	return cpu, nil
}

// CheckName fails if this host has another domain of the same name, or the same under another name.
func (c *Conn) CheckName(domain virt.Domain) error {
	if other, err := c.DomainLookupByName(domain.Name); err == nil && other.UUID != domain.UUID {
		return fmt.Errorf("its libvirt has another domain named %s; rename or undefine that one with virsh", domain.Name)
	}
	if other, err := c.DomainLookupByUUID(domain.UUID); err == nil && other.Name != domain.Name {
		return fmt.Errorf("its libvirt has a domain with the UUID of %s, named %s; undefine that one with virsh", domain.Name, other.Name)
	}
	return nil
}

func (c *Conn) checkCPU(needs Needs) error {
	if needs.CPU == "" {
		return nil
	}
	_, err := c.ConnectCompareHypervisorCPU(nil, virt.OptString{needs.Arch}, virt.OptString{needs.Machine}, virt.OptString{needs.Type}, needs.CPU, uint32(virt.ConnectCompareCPUFailIncompatible))
	if err != nil {
		return fmt.Errorf("its CPU lacks features that the guest has been given: %w", err)
	}
	return nil
}

// checkLinks is all that a dry run can check of bridges and networks if the source has sent no Origin.
func (c *Conn) checkLinks(needs Needs) error {
	for _, bridge := range needs.Bridges {
		if _, err := net.InterfaceByName(bridge); err != nil {
			return fmt.Errorf("it has no bridge %s, which the domain's definition names", bridge)
		}
	}
	for _, name := range needs.Networks {
		network, err := c.NetworkLookupByName(name)
		if active, _ := c.NetworkIsActive(network); err != nil || active == 0 {
			return fmt.Errorf("its libvirt has no active network %s, which the domain's definition names", name)
		}
	}
	return nil
}
