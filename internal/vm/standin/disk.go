package standin

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/standin/blockio"
	"github.com/tallowmere/ferry/internal/vm/standin/guest"
)

// openDisk returns nil for a stand-in that reads no disk.
func openDisk(spec fleet.Spec, dirs guestfile.Dirs) (*blockio.Disk, error) {
	size := guest.DiskSize(spec.Workload.Fill, spec.Memory)
	if size == 0 {
		return nil, nil
	}
	if spec.Workload.Disk == "" {
		return nil, fmt.Errorf("%s cannot run: it is to fill its memory from a disk, and names none", spec.Name)
	}
	file, err := dirs.Open(spec.Workload.Disk, unix.O_RDONLY|unix.O_DIRECT)
	if err != nil {
		return nil, fmt.Errorf("%s cannot run: %w", spec.Name, err)
	}
	if info, err := file.Stat(); err != nil || info.Size() < int64(size) {
		file.Close()
		return nil, fmt.Errorf("%s cannot run: its disk %s must be a file of at least %v", spec.Name, spec.Workload.Disk, size)
	}
	return blockio.New(file, guest.ReadSize)
}

// useDisk runs until the process ends. A pause does not wait for a read, whose step is then taken again.
func (m *machine) useDisk() {
	becomeOrdinaryVCPU()
	for {
		var step guest.DiskStep
		var early time.Duration
		if !m.whileOpen(func() { step = m.guest.NextDiskStep(); early = step.Due - m.clock(time.Now()).Ran }) {
			sleepWhileFalse(&m.open)
			continue
		}
		var read []byte
		if early <= 0 && step.Reads {
			if read = m.disk.Read(step.Offset, step.Into[:]); read == nil {
				early = diskRetryInterval
			}
		}
		if early > 0 {
			poll(nil, early)
		} else {
			m.whileOpen(func() { m.guest.Take(&step, read) })
		}
	}
}

// whileOpen calls do unless the guest is paused, and makes a pause wait for it.
func (m *machine) whileOpen(do func()) (open bool) {
	m.busy.Add(1)
	defer m.busy.Add(-1)
	if open = m.open.Load(); open {
		do()
	}
	return open
}
