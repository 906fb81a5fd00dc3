package soak

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// The shape of a round: about 150 moves in ten seconds, and a fault for every
// eight of them.
const (
	bouncers       = 4
	bounces        = 30
	faultsPerRound = 18
	roundTime      = 10 * time.Second

	// One round in roundsPerLinux has two Linux guests. They boot under an emulator, which
	// makes such a round several times as dear.
	roundsPerLinux = 4
	linuxBounces   = 8

	// One other round in roundsPerDomains has the same guests as libvirt's domains.
	roundsPerDomains = 8
)

// Round is the text of the scenario that a seed stands for. VMs bounce between
// the hosts of two racks, and a third is drained, powered off and filled again,
// all while faults overlap. Half of the drains are prepared, half are scheduled, and half are
// followed by a return. Some rounds have real guests, with disks. Whatever the outcomes, the promises must hold. A VM in
// doubt is left so: it may have answered from its destination, and recovering it
// would undo that.
func Round(seed uint64) string {
	d := dice{rand.New(rand.NewPCG(seed, 0))}
	ahead := dice{rand.New(rand.NewPCG(seed, 1))} // dice of its own, so that old seeds keep their faults
	windows := dice{rand.New(rand.NewPCG(seed, 2))}
	guests := dice{rand.New(rand.NewPCG(seed, 3))}
	withDomains := seed%roundsPerDomains == roundsPerDomains-2
	withLinux := seed%roundsPerLinux == roundsPerLinux-1 || withDomains
	var b strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	line("name: soak-%d\nseed: %[1]d", seed)
	hostMemory := pick(d, 128, 256)
	if withLinux {
		hostMemory += 384
	}
	line("fleet: {racks: 3, hosts_per_rack: 3, host_memory: %dMiB, host_link: 2Gbit, endpoints: 30, routes: 300, store_members: %d, controllers: %d}",
		hostMemory, pick(d, 1, 3, 3, 3, 5), pick(d, 1, 2, 2, 3))

	routes := make([][]string, bouncers)
	line("vms:")
	for i := range routes {
		routes[i] = d.route()
		line("  - {group: vm%d, at: %s, memory: %dMiB, fill: {zero: %.1f}, dirty: {rate: %dMB/s, pattern: %s}}",
			i, routes[i][len(routes[i])-1], pick(d, 8, 16, 32), pick(d, 0, 0.5), pick(d, 1, 10, 40), pick(d, "uniform", "zipf", "sequential"))
	}
	line("  - {group: web, count: 6, at: r2, memory: 16MiB, dirty: {rate: 2MB/s}}")
	line("  - {group: db, count: 2, at: r2, memory: 16MiB, dirty: {rate: 20MB/s}, policy: {spread: %s}}", pick(windows, "true", "rack"))
	linuxRoute := guests.route()
	if withLinux { // one guest bounces, and the other is prepared, drained and brought home
		kind := "hypervisor: qemu, disk: true"
		if withDomains {
			kind = "hypervisor: libvirt"
		}
		guest := linuxGuest(kind)
		line("  - {group: nomad, at: %s, %s}", linuxRoute[len(linuxRoute)-1], guest)
		line("  - {group: linux, at: r2, %s}", guest)
	}
	line("traffic:\n  - {to: web, from: %s, rate: 300}", d.host())
	if withLinux {
		line("  - {to: nomad, from: %s, rate: 50}\n  - {to: linux, from: %s, rate: 50}", guests.host(), guests.host())
	}
	for i := range routes {
		line("  - {to: vm%d, from: [%s, %s], rate: 300}", i, d.host(), d.host())
	}
	line("steps:")
	for i, route := range routes {
		line("  - {at: 0s, bounce: vm%d-0, via: [%s], moves: %d, deadline: 2m, expect: any}", i, strings.Join(route, ", "), bounces)
	}
	if withLinux {
		line("  - {at: 0s, bounce: nomad-0, via: [%s], moves: %d, deadline: 2m, expect: any}", strings.Join(linuxRoute, ", "), linuxBounces)
	}
	line("  - {at: 0s, wait: %v}", d.time(0, time.Second))
	for range 2 {
		if ahead.IntN(2) == 0 {
			line("  - {prepare: r2, deadline: 5s, expect: any}\n  - {wait: %v}", ahead.time(0, time.Second))
		}
		line("  - {drain: r2, partial: %v, in: %v, deadline: 15s, expect: any}", d.IntN(2) == 0, windows.delay())
		line("  - {power_off: r2, deadline: 3s, expect: any}")
		if windows.IntN(2) == 0 {
			line("  - {undrain: r2, return: true, in: %v, deadline: 15s, expect: any}", windows.delay())
		}
		line("  - {undrain: r2, deadline: 15s, expect: any}")
		line("  - {move: web, to: r2, deadline: 15s, expect: any}\n  - {move: db, to: r2, deadline: 15s, expect: any}")
		if withLinux {
			line("  - {move: linux, to: r2, deadline: 15s, expect: any}")
		}
	}
	if ahead.IntN(2) == 0 { // the bouncing VMs then take over, or cancel, copies that were made ahead
		line("  - {at: %v, prepare: %s, deadline: 5s, expect: any}", ahead.time(0, roundTime/2), ahead.host())
	}
	line("faults:")
	for range faultsPerRound {
		line("  - %s", d.fault())
	}
	if withLinux { // few of the faults above land on a guest's moves
		for _, vm := range []string{"nomad", "nomad", "linux"} {
			line("  - %s", guests.faultInAMoveOf(vm))
		}
	}
	return b.String()
}

func linuxGuest(kind string) string {
	return "memory: 192MiB, " + kind + ", fill: {zero: 0.9}, dirty: {rate: 2MB/s, working_set: 0.1}, policy: {max_silence: 500ms}"
}

type dice struct{ *rand.Rand }

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d dice) host() string { return scenario.HostName(d.IntN(2), d.IntN(3)) }

// route is two or three different hosts.
func (d dice) route() (hosts []string) {
	for _, n := range d.Perm(6)[:2+d.IntN(2)] {
		hosts = append(hosts, scenario.HostName(n/3, n%3))
	}
	return hosts
}

func (d dice) time(least, most time.Duration) time.Duration {
	return (least + time.Duration(d.Int64N(int64(most-least)))).Round(time.Millisecond)
}

// delay is how much later a window opens: half of them open at once.
func (d dice) delay() time.Duration { return pick(d, 0, d.time(time.Second, 3*time.Second)) }

func (d dice) fault() string {
	when := fmt.Sprintf("{at: %v}", d.time(0, roundTime))
	hosts := []scenario.Target{scenario.AnyHost, scenario.AnyHost, pick[scenario.Target](d, "r0", "r1", "r2")}
	if d.IntN(3) > 0 {
		when = fmt.Sprintf("{vm: any, phase: %s, nth: %d}", pick(d, scenario.Phases...), 1+d.IntN(bouncers*bounces*3/4))
		hosts = []scenario.Target{scenario.Source, scenario.Destination}
	}
	services := []scenario.Target{
		scenario.StoreLeader, scenario.StoreLeader, scenario.StoreMember, scenario.Store,
		scenario.Controller, scenario.Controllers, scenario.Reflector, scenario.Reflectors,
	}
	target, do := pick(d, services...), pick(d, scenario.Kill, scenario.Crash, scenario.Wipe, scenario.Rewind, scenario.Freeze, scenario.Cut)
	if d.IntN(2) == 0 {
		// A host's power loss takes VMs out of the round, so it is rare.
		target, do = pick(d, hosts...), pick(d, scenario.Kill, scenario.Kill, scenario.Freeze, scenario.FreezeAll, scenario.Cut, scenario.Cut, scenario.Slow)
		if d.IntN(8) == 0 {
			do = pick(d, scenario.Crash, scenario.Wipe, scenario.Rewind)
		}
	}
	how := ""
	switch {
	case do == scenario.Slow:
		how = fmt.Sprintf(", rate: %dMbit", pick(d, 50, 200))
	case do == scenario.Cut:
		how = fmt.Sprintf(", one_way: %v", d.IntN(2) == 0)
		if from := pick(d, append(hosts, scenario.Store, scenario.Reflectors, scenario.Controllers)...); from != target && d.IntN(2) == 0 {
			how += ", from: " + string(from)
		}
	case strings.HasPrefix(string(target), string(scenario.Reflector)) && d.IntN(3) == 0:
		do, how = scenario.Lag, fmt.Sprintf(", by: %v, jitter: %v", d.time(0, time.Second), d.time(0, time.Second))
	}
	length := pick(d, d.time(5*time.Millisecond, 100*time.Millisecond), d.time(100*time.Millisecond, 2500*time.Millisecond))
	return fmt.Sprintf("{when: %s, do: %s, target: %s%s, for: %v}", when, do, target, how, length)
}

func (d dice) faultInAMoveOf(vm string) string {
	return fmt.Sprintf("{when: {vm: %s, phase: %s, nth: %d}, do: %s, target: %s, for: %v}", vm, pick(d, scenario.Phases...), 1+d.IntN(3),
		pick(d, scenario.Kill, scenario.Freeze, scenario.Cut), pick(d, scenario.Source, scenario.Destination), d.time(5*time.Millisecond, 1500*time.Millisecond))
}
