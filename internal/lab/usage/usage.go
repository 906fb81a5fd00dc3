// Package usage records what a machine's cores do during a run. Package timing sums it up.
package usage

import (
	"context"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// interval holds 50 of the kernel's ticks, so a reading is exact to 2% of a core.
const interval = 500 * time.Millisecond

// Watch reads the kernel's accounts of the cores that this process may use, until ctx ends.
func Watch(ctx context.Context, part int, found func(record.Usage)) error {
	for going := true; going; going = wait.For(ctx, interval) {
		reading, err := read()
		if err != nil {
			return err
		}
		reading.Part = part
		found(reading)
	}
	return nil
}

func read() (record.Usage, error) {
	var ours unix.CPUSet
	if err := unix.SchedGetaffinity(0, &ours); err != nil {
		return record.Usage{}, err
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return record.Usage{}, err
	}
	stat, err := proc.Stat()
	u := record.Usage{At: time.Now()}
	for core, spent := range stat.CPU {
		if ours.IsSet(int(core)) {
			u.Programs += spent.User + spent.Nice
			u.Kernel += spent.System
			u.Packets += spent.IRQ + spent.SoftIRQ
			u.Disk += spent.Iowait
			u.Stolen += spent.Steal
			u.Idle += spent.Idle
		}
	}
	return u, err
}
