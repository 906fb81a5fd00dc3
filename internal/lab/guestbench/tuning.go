package guestbench

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// The guests have a sixteenth of a real VM's memory and load. So a host has a sixteenth of
// 10 Gb/s, of its 2.5 Gb/s share of the uplink, and of its four cores for compression.
const (
	fleetFile = `
name: guests
fleet: {racks: 3, hosts_per_rack: 4, host_memory: 1200MiB, host_link: 625Mbit, rack_uplink: 625Mbit, store_members: 1, controllers: 1, reflectors: 1}
`
	compressionCores = "0.25"

	// hostsShare is one host's part of 100 Gb/s, when forty drain at once.
	hostsShare = 2.5 * fleet.Gbit
)

var guests = []struct {
	role   string
	memory fleet.Bytes
}{{"pg", fleet.GiB}, {"jvm", fleet.GiB}, {"quiet", fleet.GiB}, {"redis", 512 * fleet.MiB}}

// An emulated guest's device state alone takes tens of milliseconds on a busy machine.
var policy = fleet.Policy{MaxSilence: 500 * time.Millisecond, MaxSlowdown: fleet.DefaultPolicy.MaxSlowdown}

// RacksRefresh is these guests' part of a tenth of 100 Gb/s, among 1,200 VMs of 16 GB.
const RacksRefresh = 1.96 * fleet.Mbit

const (
	// usualBranches is pgbench's scale. Each branch takes 15 MB.
	usualBranches = 50

	// leastProse is several frames, so that a piece of it seldom comes twice in one.
	leastProse = 1 << 20

	// bootTimeout allows for filling a database's caches under emulation.
	bootTimeout = 20 * time.Minute

	// answerTimeout allows for a guest that has just moved to translate its code again.
	answerTimeout = 2 * time.Minute

	// A drain's bytes are counted from windowLead before its window, so that none is missed.
	windowLead = 200 * time.Millisecond
)

// These are for the comparison with virsh.
const (
	// domainsFleetFile takes the domains' memory in GiB, and the link in Mb/s.
	domainsFleetFile = `
name: domains
fleet: {racks: 3, hosts_per_rack: 1, host_memory: %dGiB, host_link: %[2]fMbit, rack_uplink: %[2]fMbit, store_members: 1, controllers: 1, reflectors: 1}
`
	// domainsWithDisks follows that, and takes the size of a disk in MiB.
	domainsWithDisks = `vms:
  - {group: shared, count: %[1]d, at: [r0], tenant: guests, memory: 192MiB, hypervisor: libvirt, disk: true, disk_size: 16MiB, policy: {max_silence: 500ms}}
  - {group: local, count: %[1]d, at: [r0], tenant: guests, memory: 192MiB, hypervisor: libvirt, disk: local, disk_size: %[3]dMiB, policy: {max_silence: 500ms}}
`
	// bytesFleetFile takes the number of guests, and the link for moves in Mb/s.
	bytesFleetFile = `
name: bytes
fleet: {racks: 4, hosts_per_rack: %d, host_memory: 2GiB, move_link: %fMbit, storage_link: 10Gbit, store_members: 1, controllers: 1, reflectors: 1}
`
	cpuInterval = 50 * time.Millisecond

	countWritesFor = 5 * time.Second

	// With domainsCPUs, a busy program seldom keeps the guest from answering its client.
	domainsCPUs = 2

	parallelStreams = "4"
	virshTimeout    = 10 * time.Minute

	// probeInterval is the precision of a silence. Each request costs the emulated guest time.
	probeInterval = 2 * time.Millisecond

	// afterwards is how long a move's silence is looked for after its end, and how long an answer may take.
	afterwards = 2 * time.Second
)
