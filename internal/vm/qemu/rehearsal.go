package qemu

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// To switch a disk's path, QEMU stops its main loop until the guest's queue of requests is empty
// and the image is flushed. Nothing can cut that short. So the keeper first rehearses the switch,
// by having the storage do the same work while the guest runs. That leaves less to do, and shows how
// long it takes. QEMU is told to switch only straight after a rehearsal that fits the VM's policy.

// A rehearsal is one that has begun.
type rehearsal struct {
	began    time.Time
	requests requestCounts // at that time
}

// requestCounts is what QEMU says of the requests that the guest's disk has finished.
type requestCounts struct {
	Reads     int64         `json:"rd_operations"`
	Writes    int64         `json:"wr_operations"`
	ReadTime  time.Duration `json:"rd_total_time_ns"`
	WriteTime time.Duration `json:"wr_total_time_ns"`
}

// meanTimeSince is also how long the guest's queue would take to empty, by Little's law.
func (c requestCounts) meanTimeSince(earlier requestCounts) time.Duration {
	requests := c.Reads + c.Writes - earlier.Reads - earlier.Writes
	spent := c.ReadTime + c.WriteTime - earlier.ReadTime - earlier.WriteTime
	return spent / time.Duration(max(1, requests))
}

func (d *driver) countRequests() (requestCounts, error) {
	var devices []struct{ Stats requestCounts }
	if err := d.monitor.Run(Command{Name: "query-blockstats", Result: &devices}); err != nil || len(devices) == 0 {
		return requestCounts{}, err
	}
	return devices[0].Stats, nil
}

// rehearse returns a disk.Busy error until QEMU has flushed the image, each call that QEMU was
// making to the storage has ended, and the storage has answered once more.
func (d *driver) rehearse() error {
	if d.route.rehearsal == nil {
		d.connectFlusher()
		requests, err := d.countRequests()
		if err != nil {
			return err
		}
		d.route.rehearsal = &rehearsal{began: time.Now(), requests: requests}
	}
	flusher := d.route.flusher
	pid := d.Pid
	return d.disk.Settle(func() {
		flusher.Flush()
		awaitStorageCalls(pid)
	})
}

// tooSlow means that a switch would now silence the guest for longer than its policy allows.
type tooSlow struct {
	path            string
	expected, limit time.Duration
}

func (e tooSlow) Error() string {
	return fmt.Sprintf("the guest would be silent for about %v while QEMU waited for the storage of the disk %s, and its max_silence is %v; "+
		"try again when the guest or its storage is less busy, or raise max_silence", e.expected.Round(time.Millisecond), e.path, e.limit)
}

// endRehearsal fails unless QEMU may switch now. The switch takes so many more reads than
// the rehearsal did, one after another.
func (d *driver) endRehearsal(reads int) error {
	r := d.route.rehearsal
	d.route.rehearsal = nil
	took := time.Since(r.began)
	requests, err := d.countRequests()
	if err != nil {
		return err
	}
	expected := took + requests.meanTimeSince(r.requests) + time.Duration(reads)*d.disk.ReadTime()
	if limit := d.route.maxSilence; limit > 0 && expected > limit {
		return tooSlow{d.machine.Spec.Guest.Disk, expected, limit}
	}
	return nil
}

// awaitStorageCalls returns once each call to the storage that a process is in has ended. A
// read that the storage answers does not show that an earlier write is not stuck.
func awaitStorageCalls(pid int) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", pid)) // the pattern is well formed
	storageCalls := []int{unix.SYS_PREAD64, unix.SYS_PWRITE64, unix.SYS_PREADV, unix.SYS_PWRITEV, unix.SYS_PREADV2, unix.SYS_PWRITEV2, unix.SYS_FDATASYNC, unix.SYS_FALLOCATE}
	callOf := func(thread string) string {
		text, _ := os.ReadFile(thread) // the thread may have ended
		return string(text)
	}
	calls := map[string]string{} // the number and the arguments, by thread
	for _, thread := range threads {
		var number int
		call := callOf(thread)
		if _, err := fmt.Sscan(call, &number); err == nil && slices.Contains(storageCalls, number) {
			calls[thread] = call
		}
	}
	for began := time.Now(); len(calls) > 0; {
		time.Sleep(disk.PollTime + min(time.Since(began)/8, holdLease))
		maps.DeleteFunc(calls, func(thread, call string) bool { return callOf(thread) != call })
	}
}
