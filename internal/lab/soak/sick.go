package soak

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// One round in roundsPerSickFleet also drains a sick fleet. Every second such fleet has a guest and a
// domain with local disks.
const roundsPerSickFleet = 4

// SickFleet is the text of a scenario in which a rack is drained while up to a third of the other
// hosts are dead, flapping or slow for good. The sound hosts have room for twice its VMs, and
// the deadline is generous, so the drain must finish. It also returns the sick hosts.
func SickFleet(seed uint64) (text string, sick []string) {
	d := dice{rand.New(rand.NewPCG(seed, 4))}
	var b strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }

	racks, hostsPerRack := 4+d.IntN(2), 2+d.IntN(2)
	var others []string
	for _, n := range d.Perm((racks - 1) * hostsPerRack) {
		others = append(others, scenario.HostName(1+n/hostsPerRack, n%hostsPerRack))
	}
	sick = others[:2+d.IntN(len(others)/3-1)]
	sound := others[len(sick):]
	uplink := pick(d, 500, 1000, 2000)
	withGuests, hostMemory := seed/roundsPerSickFleet%2 == 1, 512
	if withGuests {
		hostMemory += 384
	}

	line("name: sick-soak-%d\nseed: %[1]d", seed)
	line("fleet: {racks: %d, hosts_per_rack: %d, host_memory: %dMiB, host_link: %dMbit, rack_uplink: %dMbit}", racks, hostsPerRack, hostMemory, uplink*pick(d, 1, 2), uplink)
	line("vms:")
	line("  - {group: web, count: %d, at: r0, memory: %dMiB, dirty: {rate: 1MB/s, pattern: zipf}}", 6+d.IntN(9), pick(d, 8, 16, 32))
	line("  - {group: db, count: 2, at: r0, memory: %dMiB, dirty: {rate: %dMB/s, pattern: zipf}, policy: {spread: true}}", pick(d, 64, 128), pick(d, 2, 10))
	line("  - {group: resident, count: %d, at: [%s], memory: 64MiB}", len(sound), strings.Join(sound, ", ")) // so the sick hosts look best
	if withGuests {
		line("  - {group: guest, at: r0, %s}\n  - {group: domain, at: r0, %s}", linuxGuest(localGuest), linuxGuest(localDomain))
	}
	line("traffic: [{to: web, from: %s, rate: 300}]", sound[0])
	line("steps: [{at: %v, drain: r0, deadline: 90s}, {wait: 3s}]", d.time(14*time.Second, 18*time.Second))
	line("faults:")
	for _, host := range sick {
		flaps := fmt.Sprintf("{every: %v}, for: %v, do: ", d.time(4500*time.Millisecond, 6*time.Second), d.time(2100*time.Millisecond, 3*time.Second))
		line("  - {target: %s, when: %s}", host, pick(d,
			flaps+"cut", flaps+"cut, one_way: true", flaps+"crash", flaps+"kill", flaps+"freeze", flaps+"freeze-all",
			"{at: 1s}, do: crash", fmt.Sprintf("{at: 1s}, do: slow, rate: %dMbit", uplink/10), "{at: 1s}, do: slow, rate: 10Mbit"))
	}
	if d.IntN(3) == 0 {
		line("  - {when: {at: 1s}, do: slow, target: r0, rate: %dMbit}", uplink/2)
	}
	if d.IntN(3) == 0 { // the next leader has only the ledger to go by
		line("  - {when: {at: 13s}, do: kill, target: controller, for: 3s}")
	}
	return b.String(), sick
}
