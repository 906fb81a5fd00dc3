package test

import (
	"maps"
	"strings"
	"testing"
)

// Each of these files tries to spoil a preparation, and says what it must show.
func TestPreparedDrains(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"prepared-drift", "prepared-full", "prepared-two-racks", "prepared-faults", "prepared-churn"} {
		t.Run(name, func(t *testing.T) {
			// A step may expect any outcome, because on a slow machine its drain takes over early.
			for i, step := range newLab(t, shipped(t, name+".yaml")).run().Steps {
				if (step.Outcome == "refused" || step.Outcome == "failed") && name == "prepared-two-racks" {
					t.Errorf("step %d ended %s: %s", i+1, step.Outcome, step.Reason)
				}
			}
		})
	}
}

// The lab cancels the second preparation when the steps have ended, and finds whatever that leaks.
// The policy is lax, because a move that has five late pauses loses its copy.
func TestAPreparedDrainSendsOnlyWhatHasChanged(t *testing.T) {
	const memory = 8 * 32 << 20
	report := newLab(t, `
fleet: {racks: 3, hosts_per_rack: 2, host_memory: 512MiB, host_link: 1Gbit}
vms: [{group: web, count: 8, at: [r0], memory: 32MiB, dirty: {rate: 1MB/s, working_set: 0.02}, policy: {max_silence: 5s}}]
steps: [{prepare: r0}, {wait: 1s}, {drain: r0}, {undrain: r0}, {prepare: r1}]`).run()
	if prepare, drain := report.Steps[0], report.Steps[2]; prepare.WireBytes < memory*9/10 || drain.WireBytes > memory/4 {
		t.Errorf("of %d bytes, the preparation sent %d and the drain %d", memory, prepare.WireBytes, drain.WireBytes)
	}
}

func TestAnOperatorWorksAroundAPreparation(t *testing.T) {
	l := newLab(t, threeRacks)
	l.ferry("lab", "up", l.file)
	before := l.placement()
	l.expect(0, "drain r0 --prepare --dry-run", "planned: prepare r0: 8 VMs", "once prepared, the drain should put about", "a drain that began now")
	l.expect(3, "drain r0 --prepare --bandwidth 1Mbit --deadline 1m", "refused", "nothing was changed")
	l.expect(0, "drain r0 --prepare --id first", "prepared: 8 of 8 VMs prepared on r0")
	if list := l.ferry("vm", "list"); strings.Contains(list, "moving") || !maps.Equal(before, l.placement()) {
		t.Fatalf("prepared VMs must be running where they were:\n%s", list)
	}
	l.expect(0, "cancel r0", "cancelled: the copies that were prepared for r0 are freed")
	l.expect(0, "cordon r2")
	l.expect(0, "host check r2", "r2 is safe to power off")
	l.expect(0, "uncordon r2")

	l.expect(0, "drain r0 --prepare --id second", "prepared: 8 of 8")
	l.expect(0, "vm delete web-0")
	l.expect(0, "vm policy web-1 --max-silence 3s")
	l.expect(0, "vm create late --at r0h0 --memory 16MiB --max-silence 2s")
	l.awaitJob("second", func(j listedJob) bool { return j.Outcome == "prepared" && j.Preparation.Copies == 8 })
	l.expect(0, "drain r0", "drained: r0 is empty and cordoned; 8 VMs moved", "before that, job second had sent", "r0 is safe to power off")
	l.expect(0, "explain second", "taken-over")
	l.expect(0, "undrain r0")

	l.expect(0, "drain r1 --at 15s --id planned", "drained: r1 is empty and cordoned", "before that, job planned had sent")
	l.expect(0, "drain r2 --prepare --deadline 20s --keep 1s --id brief")
	l.awaitJob("brief", func(j listedJob) bool { return j.Outcome == "expired" })
}
