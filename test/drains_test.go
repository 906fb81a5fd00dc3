package test

import (
	"fmt"
	"testing"
)

// These fleets are unlike the public ones. Their files say what each must show.
// Only outcomes are judged here: `ferry lab run` also holds them to their times.
func TestDrains(t *testing.T) {
	t.Parallel()
	for _, name := range []string{
		"lopsided-hosts", "thin-uplink", "exact-fit", "musical-chairs", "drift", "bursts",
		"maintenance", "overlapping-drains", "hot-and-cold", "busy-links", "swarm", "bad-destinations",
	} {
		t.Run(name, func(t *testing.T) { newLab(t, shipped(t, name+".yaml")).run() })
	}
}

// The moves get as many channels as fast links call for, and then meet a slow uplink that
// has one queue.
func TestADrainFromFastLinksThroughAPlainSwitch(t *testing.T) {
	newLab(t, `
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, host_link: 50Gbit, priorities: false}
vms: [{group: web, count: 2, at: [r0], memory: 256MiB, dirty: {rate: 5MB/s, pattern: zipf, working_set: 0.3}}]
traffic: [{to: web, from: [r1h1], rate: 300}]
steps: [{drain: r0, deadline: 2m}, {power_off: r0}]
faults: [{when: {vm: any, phase: copying}, do: slow, target: r0, rate: 2Gbit}]`).run()
}

// Each fault lands while some moves copy, some are staged and some are queued.
func TestADrainIsCarriedThroughFaults(t *testing.T) {
	t.Parallel()
	const fleet = `
fleet: {racks: 3, hosts_per_rack: 2, host_memory: 512MiB, host_link: 1Gbit, rack_uplink: 800Mbit}
vms: [{group: web, count: 10, at: [r0], memory: 32MiB, dirty: {rate: 2MB/s, pattern: zipf, working_set: 0.3}}]
traffic: [{to: web, from: [r2h1], rate: 300}]
steps: [{drain: r0, deadline: 2m}, {power_off: r0}]
faults: [{when: {vm: any, phase: copying, nth: 3}, %s}]`
	for name, fault := range map[string]string{
		"the store is wiped":            "do: wipe, target: store, for: 1s",
		"the store goes back in time":   "do: rewind, target: store, for: 1s",
		"both controllers are killed":   "do: kill, target: controllers, for: 1s",
		"the leader wakes up deposed":   "do: freeze, target: controller, for: 2500ms",
		"a source is cut off from them": "do: cut, target: source, from: controllers, for: 3s",
	} {
		t.Run(name, func(t *testing.T) {
			// A staged move that nobody knows of any more would hold its VM until then.
			if step := newLab(t, fmt.Sprintf(fleet, fault)).run().Steps[0]; step.Seconds > 100 {
				t.Errorf("the drain ended only at its deadline: %+v", step)
			}
		})
	}
}

// Bugs 482 and 487: the traffic is for several tenants, and a rack that was drained host by host is reopened whole.
func TestAScenarioWithSeveralTenantsDrainsARackByItsHosts(t *testing.T) {
	newLab(t, `
seed: 1
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 128MiB, store_members: 1, reflectors: 1}
vms: [{group: a, count: 6, at: [r0], memory: 16MiB, tenants: 3}]
traffic: [{to: a, from: [all], rate: 200, skew: 1.1}]
steps: [{drain: [r0h0, r0h1]}, {power_off: r0}, {undrain: r0, return: true}]`).run()
}
