package memory

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Pacer limits how fast a Tracker protects pages, each of which may cost the VM a fault.
type Pacer interface {
	// Await returns when more pages may be protected.
	Await()

	// Protected is told how many were.
	Protected(pages int)
}

type unpaced struct{}

func (unpaced) Await()        {}
func (unpaced) Protected(int) {}

// Pace must be called before the tracker is used.
func (t *Tracker) Pace(p Pacer) { t.pacer = p }

// Dirtied is a running count of the memory that the VM has turned from
// protected to written, taken from the page faults of its process. It is far
// cheaper than a scan, and counts a little too much if the hypervisor itself is
// growing.
func (t *Tracker) Dirtied() (fleet.Bytes, error) {
	var buf [1024]byte
	n, _ := t.stat.ReadAt(buf[:], 0) // a short read ends in EOF; a failed one leaves no fields
	faults, found := minorFaults(buf[:n])
	if !found {
		return 0, fmt.Errorf("count the page faults of process %d: the process has exited", t.region.Pid)
	}
	return fleet.Bytes(faults) * fleet.PageSize, nil
}

// EachThread passes on the running counts of each of the hypervisor's threads: its page faults, and its
// time on a core. It leaves out a thread that ends meanwhile.
func (t *Tracker) EachThread(each func(id string, faults int64, ran time.Duration)) {
	dir := fmt.Sprintf("/proc/%d/task/", t.region.Pid)
	threads, _ := os.ReadDir(dir)
	for _, thread := range threads {
		stat, _ := os.ReadFile(dir + thread.Name() + "/stat")
		times, _ := os.ReadFile(dir + thread.Name() + "/schedstat")
		faults, found := minorFaults(stat)
		if ran, timed := numberIn(times, 0); found && timed {
			each(thread.Name(), faults, time.Duration(ran))
		}
	}
}

func minorFaults(stat []byte) (faults int64, found bool) {
	const field = 7 // proc_pid_stat(5), counting from the field after the name
	return numberIn(stat[bytes.LastIndexByte(stat, ')')+1:], field)
}

func numberIn(text []byte, field int) (number int64, found bool) {
	fields := bytes.Fields(text)
	if len(fields) <= field {
		return 0, false
	}
	number, err := strconv.ParseInt(string(fields[field]), 10, 64)
	return number, err == nil
}
