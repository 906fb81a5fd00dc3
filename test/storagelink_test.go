package test

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestADrainReadsWhatItsVMsHaveCachedOverTheStoragesLink(t *testing.T) {
	t.Run("stated", func(t *testing.T) { drainCachedVMs(t, "racks: 2, move_link: 40Mbit") })
	t.Run("unstated", func(t *testing.T) { drainCachedVMs(t, "racks: 2, move_link: 40Mbit, storage_auto: true") })
}

func TestModelledHostsReadOverTheStoragesLink(t *testing.T) {
	drainCachedVMs(t, "racks: 5, rack_uplink: 100Mbit, modelled: true")
}

// drainCachedVMs waits first, because a read is noted up to a second after it was made.
func drainCachedVMs(t *testing.T, links string) {
	const cached = 2 * 128 * fleet.MiB * 8 / 10
	report := newLab(t, `
fleet: {`+links+`, hosts_per_rack: 1, host_memory: 1GiB, storage_link: 1Gbit}
vms: [{group: db, count: 2, at: r0, memory: 128MiB, fill: {disk: 0.8, text: 0.2}, policy: {max_silence: 2s}}]
steps: [{wait: 3s}, {drain: r0}]`).run()
	drain := report.Steps[1]
	if read := fleet.Bytes(drain.StorageBytes); read < cached/10 || read > cached*3/2 {
		t.Errorf("the destinations read %v of the %v that the VMs had cached:\n%s", read, cached, report.Table())
	}
	if drain.StorageP99 <= 0 && !report.Modelled {
		t.Errorf("no tenant's reads were timed: %+v", drain)
	}
}

// Bug 1824. Like a script, the harness reads what a command prints to its end.
func TestALabWithAStorageLinkLeavesItsCallersOutputClosed(t *testing.T) {
	l := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 256MiB, storage_link: 1Gbit}
vms: [{group: db, count: 1, at: r0, memory: 16MiB}]`)
	up := l.command("lab", "up", l.file)
	up.WaitDelay = time.Minute
	if said, err := up.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
}
