package soak

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/lab/scenario"
)

const (
	// One round in roundsPerLocalDisks also plays LocalDisks.
	roundsPerLocalDisks = 4

	localGuest  = "hypervisor: qemu, disk: local, disk_size: 16MiB"
	localDomain = "hypervisor: libvirt, disk: local, disk_size: 16MiB"
)

// LocalDisks is the text of a scenario in which a guest and a domain bounce with their local disks,
// while their hosts and the control plane fail. It has no other VMs, because on six cores an emulated
// guest that flushes every write falls so far behind beside a Round's that its own socket overflows.
func LocalDisks(seed uint64) string {
	d := dice{rand.New(rand.NewPCG(seed, 5))}
	var b strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	groups, routes := []string{"guest", "domain"}, [][]string{d.route(), d.route()}

	line("name: disk-soak-%d\nseed: %[1]d", seed)
	line("fleet: {racks: 2, hosts_per_rack: 3, host_memory: 512MiB, host_link: 2Gbit}")
	line("vms:")
	for i, kind := range []string{localGuest, localDomain} {
		line("  - {group: %s, at: %s, %s}", groups[i], routes[i][len(routes[i])-1], linuxGuest(kind))
	}
	line("traffic: [{to: guest, from: %s, rate: 50}, {to: domain, from: %s, rate: 50}]", d.host(), d.host())
	line("steps:")
	for i, group := range groups {
		line("  - {at: 0s, bounce: %s-0, via: [%s], moves: %d, deadline: 2m, expect: any}", group, strings.Join(routes[i], ", "), linuxBounces)
	}
	line("faults:")
	for _, group := range groups {
		for range 3 {
			line("  - %s", d.faultInAMoveOf(group))
		}
		for _, target := range []scenario.Target{pick(d, scenario.Source, scenario.Destination), scenario.Store, scenario.Controllers} {
			line("  - {when: {vm: %s, phase: %s, nth: %d}, do: %s, target: %s, for: %v}", group, pick(d, scenario.Phases...), 3+d.IntN(linuxBounces-3),
				pick(d, scenario.Crash, scenario.Crash, scenario.Wipe, scenario.Rewind), target, d.time(5*time.Millisecond, 1500*time.Millisecond))
		}
	}
	return b.String()
}
