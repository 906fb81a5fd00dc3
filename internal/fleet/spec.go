package fleet

import (
	"strings"
	"time"
)

// A Spec is what a VM is, wherever it runs.
type Spec struct {
	Name   string `json:"name"`
	Group  string `json:"group,omitzero"`
	Tenant string `json:"tenant"`
	NIC
	Memory     Bytes      `json:"memory,omitzero"`
	Policy     Policy     `json:"policy,omitzero"`
	Hypervisor Hypervisor `json:"hypervisor"`

	// Virtual lists the addresses that the VM may hold besides its own. Several VMs may hold such
	// an address in turn. An operator can change Virtual, like Policy, while the VM runs.
	Virtual Addrs `json:"virtual,omitzero"`

	// Signed covers Policy and Virtual.
	Signed SettingsSignature `json:"signed,omitzero"`

	Workload  Workload `json:"workload,omitzero"`  // for Standin
	Guest     Guest    `json:"guest,omitzero"`     // for QEMU
	Domain    Domain   `json:"domain,omitzero"`    // for Libvirt, with Guest.CPUs
	Interface string   `json:"interface,omitzero"` // for External: its name on the host
}

// A Hypervisor names what runs a VM.
type Hypervisor string

const (
	Standin Hypervisor = "standin"
	QEMU    Hypervisor = "qemu"

	// Libvirt is a domain that libvirt runs, and that Ferry has adopted in order to move it.
	Libvirt Hypervisor = "libvirt"

	// External is something that Ferry does not run, such as a container or a
	// gateway. Ferry connects its interface to the tenant, and never moves it.
	External Hypervisor = "external"
)

// A Workload is what a stand-in VM does with its memory. Only the stand-in
// reads it: the mover learns how a VM writes by watching.
type Workload struct {
	Seed  uint64 `json:"seed,omitzero"`
	Fill  Fill   `json:"fill,omitzero"`
	Dirty Dirty  `json:"dirty,omitzero"`

	// Disk is the path of the raw image from which Fill.Disk is read. Every host must see it.
	Disk string `json:"disk,omitzero"`
}

// Fill gives the shares of pages that start as zeros, as text and as blocks of the
// stand-in's disk. The rest are random bytes.
type Fill struct {
	Zero float64 `json:"zero,omitzero"`
	Text float64 `json:"text,omitzero"`
	Disk float64 `json:"disk,omitzero"`
}

// Dirty describes a stand-in's writes.
type Dirty struct {
	Rate         Rate          `json:"rate,omitzero"` // page writes a second, times PageSize
	Pattern      Pattern       `json:"pattern,omitzero"`
	WorkingSet   float64       `json:"working_set,omitzero"`    // share of memory ever written; zero means all
	BytesPerPage int           `json:"bytes_per_page,omitzero"` // zero means PageSize
	Drift        time.Duration `json:"drift,omitzero"`          // how often the working set jumps elsewhere
	Burst        Burst         `json:"burst,omitzero"`
}

// A Pattern is the order in which a stand-in picks pages of its working set.
type Pattern string

const (
	Uniform    Pattern = "uniform"
	Zipf       Pattern = "zipf"
	Sequential Pattern = "sequential"
)

// A Burst replaces the write rate for a while, again and again.
type Burst struct {
	Rate  Rate          `json:"rate"`
	Every time.Duration `json:"every"`
	For   time.Duration `json:"for"`
}

// A Guest is what QEMU boots. Its files must be at the same paths on every
// host that is to run it.
type Guest struct {
	CPUs    int    `json:"cpus,omitzero"`
	Kernel  string `json:"kernel,omitzero"`
	Initrd  string `json:"initrd,omitzero"`
	Cmdline string `json:"cmdline,omitzero"`
	Disk    string `json:"disk,omitzero"`
	Devices string `json:"devices,omitzero"` // more of QEMU's, with spaces between them

	// DiskID says which disk the path must lead to. A controller fills it in before the first boot.
	DiskID DiskID `json:"disk_id,omitzero"`

	// What the guest runs on. It is fixed at boot, and every destination must match it.
	Machine     string      `json:"machine,omitzero"`
	CPU         string      `json:"cpu,omitzero"`
	Accelerator Accelerator `json:"accelerator,omitzero"`

	// NetQueues is how many pairs of queues the guest's NIC has. Zero is the NIC that earlier
	// versions of Ferry gave every guest: one pair, no offloads, and no MTU of its own.
	NetQueues int `json:"net_queues,omitzero"`

	// SpareSocket gives the machine room for a second vCPU, if it needs that. Earlier versions of Ferry gave none.
	SpareSocket bool `json:"spare_socket,omitzero"`

	// NoTunnelOffloads keeps UDP tunnel offloads from a NIC that would have them. See HasTunnelOffloads.
	NoTunnelOffloads bool `json:"no_tunnel_offloads,omitzero"`
}

// NeedsSpareSocket reports whether the guest needs room for a second vCPU in order to keep its
// memory barriers. Before 8.1, QEMU's emulator leaves out the barriers if there can be only one
// vCPU, and a virtio queue can then stall for good.
func (g Guest) NeedsSpareSocket() bool { return g.Accelerator == TCG && g.CPUs == 1 }

// MaxNetQueues bounds a NIC's queues, since vhost-net stops and starts each inside the pause.
const MaxNetQueues = 4

// UsualNetQueues is what a new guest gets: a pair for each vCPU. An emulator serves all queues
// from one thread, so it would gain nothing from a second.
func (g Guest) UsualNetQueues() int {
	if g.Accelerator != KVM {
		return 1
	}
	return min(g.CPUs, MaxNetQueues)
}

// A DiskID is the same on every host that has the very same disk, and differs for a copy of it.
type DiskID string

// Parts returns what the storage calls the disk, and the random mark that the disk carries, if it can.
func (id DiskID) Parts() (fingerprint, mark string) {
	fingerprint, mark, _ = strings.Cut(string(id), ".")
	return fingerprint, mark
}

// DevicePrefix begins the ID of a block device.
const DevicePrefix = "device-"

// IsDevice reports whether the disk is a block device, and not a file.
func (id DiskID) IsDevice() bool { return strings.HasPrefix(string(id), DevicePrefix) }

// DefaultGuest has what a guest need not state. Its CPU is the oldest that
// current distributions boot on, so that any host can take it.
var DefaultGuest = Guest{CPUs: 1, Machine: "pc-q35-7.2", CPU: "Nehalem", NetQueues: 1, SpareSocket: true}

// An Accelerator is how QEMU runs a guest's instructions.
type Accelerator string

const (
	KVM Accelerator = "kvm"
	TCG Accelerator = "tcg" // emulation
)
