package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/judge"
)

func TestThereAndBackLosesNoPacket(t *testing.T) {
	report := newLab(t, shipped(t, "there-and-back.yaml")).run()
	if got := committed(report); got != 60 || report.Packets.Lost+report.Packets.Duplicated > 0 {
		t.Errorf("%d moves committed, and %+v", got, report.Packets)
	}
}

// smallRack is a rack to drain, and two to take its VMs.
const smallRack = `
fleet: {racks: 3, hosts_per_rack: 2, host_memory: 512MiB, host_link: 1Gbit, rack_uplink: 1Gbit, endpoints: 20, routes: 200}
vms: [{group: web, count: 8, at: r0, memory: 48MiB, dirty: {rate: 5MB/s, pattern: zipf}}]
traffic: [{to: web, from: r2h1, rate: 500}]
`

// Each story's own expectations are what is tested, beside the promises.
func TestADrainCarriesOn(t *testing.T) {
	t.Parallel()
	stories := map[string]string{
		"when its destination dies for good": `
steps: [{drain: r0, deadline: 60s}, {power_off: r0}]
faults: [{when: {phase: transferred}, do: crash, target: destination}]`,

		"when a rack of destinations goes dark and returns": `
steps: [{drain: r0, deadline: 60s}, {wait: 2s}, {move: web, to: r1, deadline: 60s}]
faults: [{when: {phase: copying}, do: crash, target: r1, for: 1s}]`,

		"under one new controller after another": `
steps: [{drain: r0, deadline: 60s}, {power_off: r0}]
faults:
  - {when: {phase: paused, nth: 2}, do: crash, target: controller, for: 1s}
  - {when: {phase: committed, nth: 5}, do: freeze, target: controller, for: 3s}`,

		"while agents keep dying": `
steps: [{drain: r0, deadline: 90s}]
faults: [{when: {every: 1500ms}, do: kill, target: any-host, for: 200ms}]`,

		"without one of every service": `
steps: [{drain: r0, deadline: 60s}, {power_off: r0}]
faults:
  - {when: {at: 500ms}, do: crash, target: store-leader}
  - {when: {at: 1s}, do: crash, target: controller}
  - {when: {at: 1500ms}, do: crash, target: reflector}`,

		"when the store is put back to before it began": `
steps: [{drain: r0, deadline: 60s}, {power_off: r0}]
faults: [{when: {phase: committed, nth: 3}, do: rewind, target: store, for: 500ms}]`,

		"over a slow uplink and lagging reflectors": `
steps: [{drain: r0, deadline: 60s}, {power_off: r0}, {wait: 1s}]
faults:
  - {when: {at: 1s}, do: slow, target: r0, rate: 200Mbit, for: 2s}
  - {when: {at: 0s}, do: lag, target: reflectors, by: 800ms, jitter: 700ms, for: 10s}`,

		"when it takes a rack and a host as one job": `
steps: [{prepare: [r1h0, r0]}, {drain: [r1h0, r0]}, {power_off: r0}, {power_off: r1h0}]`,

		"and the rack comes back": `
steps: [{drain: r0}, {power_off: r0}, {undrain: r0}, {move: web, to: r0}, {drain: r1}, {power_off: r1}, {wait: 1s}]`,
	}
	for name, story := range stories {
		t.Run(name, func(t *testing.T) { newLab(t, smallRack+story).run() })
	}
}

func TestADrainNeedsOnlyThreeOfFiveStoreMembers(t *testing.T) {
	newLab(t, strings.Replace(smallRack, "racks: 3", "store_members: 5, racks: 3", 1)+`
steps: [{wait: 2s}, {drain: r0, deadline: 60s}, {power_off: r0}]
faults:
  - {when: {at: 500ms}, do: crash, target: store-member}
  - {when: {phase: copying}, do: kill, target: store-leader, for: 500ms}`).run()
}

func TestAMoveEndsWithNobodyToAsk(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"controllers", "store"} {
		t.Run(target, func(t *testing.T) {
			report := newLab(t, smallRack+fmt.Sprintf(`
steps: [{move: web-0, to: r1h0, deadline: 30s, expect: [committed, aborted]}]
faults: [{when: {phase: paused}, do: crash, target: %s}]`, target)).run()
			if slices.ContainsFunc(report.Excuses, func(e *judge.Excuse) bool { return e.Promise == judge.IdenticalMemory }) {
				t.Error("the source did not check its whole memory")
			}
		})
	}
}

func TestAMoveCommitsThoughItsDestinationCannotReachTheStore(t *testing.T) {
	newLab(t, smallRack+`
steps: [{move: web-0, to: r1h0, deadline: 30s, expect: [committed, aborted]}, {drain: r0h0, deadline: 60s}]
faults: [{when: {phase: transferred}, do: cut, target: destination, from: store}]`).run()
}

// A fault that never ends leaves no VM unaccounted for: each answers at the end, or
// died with its host, or is in doubt.
func TestFaultsThatNeverEnd(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{
		"{phase: transferred}, do: kill, target: source",
		"{phase: transferred}, do: cut, target: source",
		"{phase: paused}, do: freeze-all, target: source",
		"{phase: committed}, do: kill, target: destination",
		"{phase: committed}, do: crash, target: destination",
		"{phase: committed}, do: freeze-all, target: destination",
		"{phase: resumed}, do: cut, target: destination",
	} {
		t.Run(strings.NewReplacer("{phase: ", "", "}", "", ", do:", "", ", target:", "").Replace(fault), func(t *testing.T) {
			newLab(t, smallRack+"steps: [{move: web-0, to: r1h0, deadline: 10s, expect: any}]\nfaults: [{when: "+fault+"}]").run()
		})
	}
}

func TestARunFails(t *testing.T) {
	t.Parallel()
	for _, tt := range []struct {
		name, story string
		check       judge.Check
	}{
		{"if a rack is powered off with VMs on it", "steps: [{power_off: r0, deadline: 1s}]", judge.Expect},
		{"if a fault never fires", "faults: [{when: {phase: paused}, do: kill, target: source}]", judge.Faults},
	} {
		t.Run(tt.name, func(t *testing.T) {
			_, r := newLab(t, smallRack+tt.story).judged()
			if r.code != 1 || !strings.Contains(r.stdout, "FAIL "+string(tt.check)) {
				t.Errorf("want it to fail on %s, got %v", tt.check, r)
			}
		})
	}
}
