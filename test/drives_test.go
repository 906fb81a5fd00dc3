package test

import (
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/system/must"
)

const fleetOnDrives = `
name: drives
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, drives: true}
vms: [{group: db, count: 2, at: [r0], memory: 16MiB, policy: {max_silence: 1s}}]
traffic: [{to: db, from: [r1h1], rate: 100}]
`

func TestADrainOutlastsPowerCutsThatLoseUnsyncedWrites(t *testing.T) {
	newLab(t, fleetOnDrives+`
steps: [{drain: r0, deadline: 2m}]
faults:
  - {when: {vm: any, phase: copying}, do: rewind, target: destination, for: 500ms}
  - {when: {vm: any, phase: transferred}, do: crash, target: store, for: 500ms}
  - {when: {vm: any, phase: advertised}, do: crash, target: controllers, for: 500ms}
`).run()
}

func TestAKilledLabLeavesNoLoopDevice(t *testing.T) {
	l := newLab(t, fleetOnDrives).up()
	attached := l.loopDevices()
	l.ferry("lab", "power", "off", "r0h0", "r0h1")
	l.ferry("lab", "power", "on", "r0h0")
	attached = append(attached, l.loopDevices()...)
	if len(attached) == 0 {
		t.Fatal("the lab has no loop devices to leave behind")
	}
	must.Do(t, must.Get(sandbox.Find(l.dir)).End()) // by SIGKILL
	l.awaitNoProcesses()
	for _, device := range attached {
		for deadline := time.Now().Add(time.Minute); readLoopDevice(device.name) == device; time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s is still attached", device.name)
			}
		}
	}
}

// A loopDevice is one use of a device: the kernel raises its sequence when it is detached.
type loopDevice struct{ name, sequence string }

func readLoopDevice(name string) loopDevice {
	sequence, _ := os.ReadFile("/sys/block/" + name + "/diskseq") // the device may have been removed
	return loopDevice{name, string(sequence)}
}

func (l *lab) loopDevices() (devices []loopDevice) {
	mounts := must.Get(os.ReadFile(must.Get(sandbox.Find(l.dir)).Path("/proc/1/mounts")))
	for _, found := range regexp.MustCompile(`/dev/(loop\d+) `+regexp.QuoteMeta(l.dir)).FindAllSubmatch(mounts, -1) {
		devices = append(devices, readLoopDevice(string(found[1])))
	}
	return devices
}
