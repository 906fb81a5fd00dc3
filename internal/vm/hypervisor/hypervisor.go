// Package hypervisor is the one seam between a keeper and whatever runs a VM.
//
// A keeper knows a kind of VM only as a Backend, and one VM only as a Driver. It
// decides when the VM may run and when it is throttled; how either is done is the
// driver's business. process.go holds what the drivers share whose hypervisor is
// a child of the keeper.
package hypervisor

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/allowance"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A Backend is one kind of hypervisor.
type Backend struct {
	// Admit says why this host cannot run a VM, or returns nil. It starts nothing.
	Admit func(fleet.Spec, guestfile.Dirs) error

	// Allowance is what the hypervisor is expected to add to a move's silence, until that has been measured.
	Allowance func(fleet.Spec) allowance.Allowance

	// Start starts one copy of a VM, with its guest stopped.
	Start func(Machine) (Driver, error)

	// Reattach takes over a copy whose keeper has died. After an error the guest is as it was.
	Reattach func(Machine, Exported) (Driver, error)
}

// A Machine is what a backend is given to start one copy of a VM.
type Machine struct {
	Spec    fleet.Spec
	Staged  bool   // leave the memory untouched: it is about to be copied in
	Witness string // the directory that records when the guest ran, if any

	// Dir is one that only the agent and its keepers may enter.
	Dir string

	// GuestDirs are the only places from which the guest's files may be opened.
	GuestDirs guestfile.Dirs

	TAP *os.File `json:"-"`

	// Memory, unless nil, is that of an earlier staged copy, whose hypervisor has ended.
	Memory *os.File `json:"-"`

	// Store is the file of the keeper's ipc.DescriptorStore, which the hypervisor keeps open.
	Store *os.File `json:"-"`

	// Reexport is the keeper's. See Exporter.
	Reexport func() `json:"-"`

	// NotePowerOff is the keeper's too, or nil. A driver calls it before it ends the hypervisor of a
	// guest that has shut down, since nothing would be left to tell the next keeper why.
	NotePowerOff func() `json:"-"`
}

// OpenMemory returns the memory that the copy is to run on.
func (m Machine) OpenMemory() (memory.Region, error) {
	if m.Memory != nil {
		return memory.Region{File: m.Memory, Size: m.Spec.Memory}, nil
	}
	return NewMemory(m.Spec.Memory)
}

// A Driver controls one copy of a VM. Its methods are called one at a time, and
// each gives up when the hypervisor has not answered for AnswerTimeout.
type Driver interface {
	Execution
	Lifetime
	Transfer
	Storage
	Exporter

	Console() *Console
}

// Execution is how a guest is stopped and started. The gate and the throttle rest
// on these methods alone.
type Execution interface {
	// PreparePause does what would otherwise lengthen the pause, while the guest
	// runs. It returns within about a millisecond, and is called until it says ready.
	// It may hold the guest's frames and disk requests, for up to half of maxSilence at a time.
	// All that it does wears off by itself if no Pause follows.
	PreparePause(maxSilence time.Duration) (ready bool, err error)

	// Held is how long the guest's frames or disk requests have been held for.
	Held() time.Duration

	// KeepHold reports whether what PreparePause said was ready still is. Pause must then follow at once.
	KeepHold() bool

	// Pause returns once no byte of guest memory will change and the TAP will
	// not be read. Nothing but Resume undoes that: no signal, and no failure.
	Pause() error
	Resume() error

	// Probe asks the hypervisor whether it is running the guest, and changes nothing. It fails if the
	// hypervisor has died or frozen, which ExitFd tells late or never.
	Probe() (running bool, err error)

	// Stall holds a running guest still until Unstall, which is told how long the
	// stall was. They are called about once a millisecond and must not wait. A
	// stall may end early, since safety does not depend on it.
	Stall()
	Unstall(stalled time.Duration)

	// FramesWait reports whether the guest has frames that it has yet to take. It must not wait either.
	FramesWait() bool
}

// Lifetime is how a copy ends.
type Lifetime interface {
	// PressPowerButton asks the guest to shut down. The guest may take its time, or not hear.
	PressPowerButton() error

	// PoweredOff reports whether a copy that has ended did so because its guest had shut down.
	PoweredOff() bool

	// Kill begins to end the copy. A guest that is paused never runs again.
	Kill()

	// ExitFd returns a descriptor that is readable once the copy has ended.
	ExitFd() int

	// StoreFd is the number that Machine.Store has in the hypervisor's process.
	StoreFd() int

	// Wait returns once the copy has ended. The first call says how it did.
	Wait() (how string)

	// ExitDetails are clauses that may tell an operator why the copy has ended.
	ExitDetails() []string
}

// Transfer is how a VM's state gets from one copy to another: Ferry copies the
// memory from outside, and the hypervisor saves and loads the rest. It is the only
// part of a Driver that depends on who copies the memory.
type Transfer interface {
	// Memory returns the guest's memory, which can be tracked.
	Memory() memory.Region

	// SaveDevices returns all that a paused guest has besides its memory, in a
	// file that the caller closes.
	SaveDevices() (*os.File, error)

	// LoadDevices reads that into a staged copy whose memory is complete.
	LoadDevices(from *os.File) error

	// UnloadDevices readies a staged copy for another LoadDevices. The memory keeps its
	// contents, but another process may map it afterwards. After an error the copy is
	// of no more use.
	UnloadDevices() error

	// WarmUp is how long the guest took to answer after it first resumed here, or zero if that is not known.
	WarmUp() time.Duration
}

// ErrNoDevices is how Resume refuses a staged copy that still needs LoadDevices. After
// any other error, Resume is called again until the guest runs.
var ErrNoDevices = errors.New("the copy has no device state yet")

// LoadDevices fails with these.
var (
	// ErrReplaced means that nothing was loaded, because the guest would miss an update of the
	// hypervisor. UnloadDevices starts the new program.
	ErrReplaced = errors.New("the hypervisor has been replaced on disk since the copy was staged")

	// ErrDevicesRejected begins an error that another pause would only repeat.
	ErrDevicesRejected = errors.New("the hypervisor cannot load the guest's device state")
)

// NewStateFile returns an empty file in memory, for device state.
func NewStateFile() (*os.File, error) {
	fd, err := unix.MemfdCreate("devices", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("make room for device state: %w", err)
	}
	return os.NewFile(uintptr(fd), "devices"), nil
}

// UsualStateSize holds the device state of a guest with a few vCPUs, which takes about 330 kB.
const UsualStateSize = 512 << 10

// NewStateBuffer returns an empty buffer for device state. It has been touched, since its page faults
// would take half a millisecond of the pause.
func NewStateBuffer() []byte {
	buffer := make([]byte, UsualStateSize)
	for at := 0; at < len(buffer); at += fleet.PageSize {
		buffer[at] = 1
	}
	return buffer[:0]
}

// AwaitAnswer waits for input on fd, and reports whether it came within AnswerTimeout.
func AwaitAnswer(fd int) bool { return ipc.AwaitFor(fd, AnswerTimeout) }
