package keeper

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// describeMemory returns what the kernel says of the hypervisor's mappings.
func (r *rig) describeMemory() (registered, onHugePages bool) {
	for line := range strings.Lines(string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/smaps", r.Memory().Pid))))) {
		switch fields := strings.Fields(line); fields[0] {
		case "VmFlags:":
			registered = registered || strings.Contains(line, " uw")
		case "ShmemPmdMapped:":
			onHugePages = onHugePages || fields[1] != "0"
		}
	}
	return registered, onHugePages
}

func TestQEMUIsOnHugePagesAndUnregisteredBetweenMoves(t *testing.T) {
	spec := counting(t)
	source, destination := start(t, spec, false), start(t, spec, true)
	source.wantCounting()
	if registered, _ := source.describeMemory(); registered {
		t.Error("a guest that has just booted is registered for tracking")
	}
	must.Do(t, destination.LoadDevices(handOver(source, destination)))
	must.Do(t, destination.Resume(nil))

	region := destination.Memory()
	for range 2 { // after its arrival, and after a move that was given up
		idle := must.Get(memory.Track(region))
		destination.eventually("the guest is unregistered, and on huge pages if it may be", func() bool {
			must.Do(t, idle.Restore(region.Whole()))
			registered, onHugePages := destination.describeMemory()
			return !registered && onHugePages == region.HugePages
		})
		idle.Close()

		move := must.Get(memory.Track(region))
		must.Do(t, move.Protect(memory.Span{End: counterPage + 1}))
		destination.wantCounting()
		written := must.Get(move.Harvest(memory.Span{First: counterPage - 1, End: counterPage + 1}, nil))
		if len(written) != 1 || written[0] != (memory.Span{First: counterPage, End: counterPage + 1}) {
			t.Errorf("the pages %v are written, want only the counter's", written)
		}
		move.Close()
	}
}
