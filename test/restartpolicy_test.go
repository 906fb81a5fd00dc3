package test

import "testing"

// Bug 522. The restart has to wait for room, which a slow move makes.
func TestADrainRestartsNoVMWhosePolicyHasComeToForbidThat(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		policy string
		code   int
	}{
		"it cannot move":  {"--if-stuck block", 1},
		"it can move now": {"--if-stuck block --max-silence 2s", 0},
		"it need not":     {"--max-silence 2s", 0}, // bug 684
	} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t, `
fleet: {racks: 3, hosts_per_rack: 1, host_memory: 128MiB, host_link: 1Gbit}
vms: [{group: web, count: 2, at: [r1, r2], memory: 64MiB, policy: {max_silence: 2s}}]`).up()
			l.expect(0, "vm create batch --at r0h0 --memory 96MiB --dirty-rate 5MB/s --max-silence 1ms --if-stuck restart")
			l.expect(0, "drain r0 --id night --bandwidth 30Mbit --deadline 60s --detach", "1 more to make room")
			l.expect(0, "pause night")
			l.expect(0, "vm policy batch "+story.policy)
			l.expect(0, "cap night --bandwidth 0")
			l.expect(0, "resume night")
			l.expect(story.code, "attach night")
			if events := l.restartEvents(); len(events) > 0 || l.vm("batch").State != "running" {
				t.Errorf("batch is %s, after the events %q", l.vm("batch").State, events)
			}
		})
	}
}

// Bugs 560 and 684. The new limit is no cure, which the drain has to find out while it runs.
func TestADrainRestartsAVMThatTurnsOutTooHot(t *testing.T) {
	l := newLab(t, `
fleet: {racks: 3, hosts_per_rack: 1, host_memory: 128MiB, host_link: 1Gbit}
vms: [{group: web, count: 2, at: [r1, r2], memory: 64MiB, policy: {max_silence: 2s}}]`).up()
	l.expect(0, "vm create batch --at r0h0 --memory 96MiB --dirty-rate 5MB/s --max-silence 1ms --if-stuck restart")
	l.expect(0, "drain r0 --id night --bandwidth 30Mbit --deadline 120s --detach", "1 more to make room")
	l.expect(0, "pause night")
	l.expect(0, "vm policy batch --max-silence 2ms")
	l.expect(0, "cap night --bandwidth 0")
	l.expect(0, "resume night")
	l.expect(0, "attach night")
	if vm := l.vm("batch"); len(l.restartEvents()) == 0 || vm.Host == "r0h0" || vm.State != "running" {
		t.Errorf("batch is %s on %s", vm.State, vm.Host)
	}
}
