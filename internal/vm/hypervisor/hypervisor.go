// Package hypervisor is what a keeper asks of whatever runs a VM, and what the
// drivers share.
//
// A driver only starts, pauses, resumes and carries device state. Copying
// memory, throttling and deciding who may run are all done from outside.
package hypervisor

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// A Machine is what a driver is given to start one copy of a VM.
type Machine struct {
	Spec    fleet.Spec
	Staged  bool   // leave Memory untouched: it is about to be copied in
	Witness string // the directory that records when the guest ran, if any

	Memory *os.File `json:"-"` // a memfd of Spec.Memory bytes, all holes
	TAP    *os.File `json:"-"`
}

// A Driver controls one hypervisor, which starts with its guest stopped. Its
// methods are called one at a time, and each gives up after AnswerTimeout.
type Driver interface {
	Process() *Process

	// Pause returns once no byte of guest memory will change and the TAP will
	// not be read. Nothing but Resume undoes that: no signal, and no failure.
	Pause() error
	Resume() error

	// SaveDevices returns all that a paused guest has besides its memory, in a
	// file that the caller closes.
	SaveDevices() (*os.File, error)

	// LoadDevices reads that into a staged copy whose memory is complete.
	LoadDevices(from *os.File) error

	// AddStealTime is told of each stall just before it ends, as KVM is of steal time.
	AddStealTime(time.Duration)

	// ExitDetails are clauses that may tell an operator why the hypervisor has ended.
	ExitDetails() []string
}

// NewStateFile returns an empty file in memory, for device state.
func NewStateFile() (*os.File, error) {
	fd, err := unix.MemfdCreate("devices", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("make room for device state: %w", err)
	}
	return os.NewFile(uintptr(fd), "devices"), nil
}

// AnswerTimeout is how long a driver waits for its hypervisor to answer.
const AnswerTimeout = 2 * time.Second

// AwaitAnswer waits for input on fd, and reports whether it came within AnswerTimeout.
// That is counted in slices, so that time in which the keeper was frozen too is
// not held against the hypervisor.
func AwaitAnswer(fd int) bool {
	const slices = 20
	for range slices {
		if ipc.Await(fd, time.Now().Add(AnswerTimeout/slices)) {
			return true
		}
	}
	return false
}

// MemoryName is what Machine.Memory is called in /proc.
const MemoryName = "guest-memory"
