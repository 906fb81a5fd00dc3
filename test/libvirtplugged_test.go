package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// The hosts have 1 GiB each.
func TestMemoryThatIsPluggedInMovesAndIsBooked(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adoptNamed("db", "", "<memory unit='MiB'>32</memory>",
		"<maxMemory slots='4' unit='MiB'>2048</maxMemory><cpu><numa><cell id='0' cpus='0' memory='32' unit='MiB'/></numa></cpu>")
	plug := func(h *libvirtHost, size, total fleet.Bytes) {
		h.sh(`echo "<memory model='dimm'><target><size unit='b'>%d</size><node>0</node></target></memory>" | virsh attach-device db /dev/stdin --live --config`, size)
		l.eventually(fmt.Sprint("the record has ", total), func() bool { return strings.Contains(l.ferry("vm", "list", "db"), total.String()) })
	}
	l.ferry("drain", "r0", "--prepare", "--id", "ahead") // bug 1465: its move stays open
	plug(here, 128*fleet.MiB, 160*fleet.MiB)
	l.ferry("cancel", "ahead")
	here.restartAgentWith() // which has only the copy's label to go by
	for range 2 {
		l.moveDomain("move", "db", "--to", there.name)
		there.awaitTicks("db")
		here, there = there, here
	}
	l.createStandIn("filler", "acme", "--at", there.name, "--memory", "800MiB")
	l.eventually("the dry run passes", there.passesDryRun)
	plug(here, 128*fleet.MiB, 288*fleet.MiB)
	there.awaitRefusal("288MiB")
	l.ferry("audit")
}
