package hypervisor

import (
	"errors"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Storage is a guest's disk. A method that says whether it is ready returns within about a
// millisecond while the storage works, and is called until it does say so.
type Storage interface {
	// PrepareTracking makes every write that the disk makes to the guest's memory one that
	// tracking sees, until EndTracking. That slows the disk. Pause fails without it.
	// It fails if changing the disk over would keep the guest silent for longer than maxSilence.
	PrepareTracking(maxSilence time.Duration) (ready bool, err error)
	EndTracking()

	// VerifyDisk proves that a staged copy has the very disk whose identity is given, and
	// that the disk works. LoadDevices must follow within the lease. At any other time
	// a staged copy does not have its disk open.
	VerifyDisk(identity []byte, lease time.Duration) (ready bool, err error)

	// ReleaseDisk says that another copy may write to a paused guest's disk from now on.
	ReleaseDisk()

	DiskStatus() DiskStatus

	// TakeDiskWrites returns a disk.Writes as JSON, or nil unless tracking has been prepared.
	TakeDiskWrites() []byte

	// Tend does what the disk of a running guest needs, and may resume a guest that waits for
	// its storage. Call it only while the gate is open: after every other method, when
	// EventFd is readable, and when next has passed.
	Tend() (next time.Duration)
	EventFd() int
}

// DiskStatus is what a copy knows of its disk.
type DiskStatus struct {
	Identity []byte // for another copy's VerifyDisk

	Fault  string // why the guest is waiting for its storage; empty if it is not
	Faults int    // how often it has had to

	WaitedInPause time.Duration // for the storage, in the latest pause

	MayBeCopied bool `json:",omitzero"` // the disk is local, and the keeper can log its writes
	NotLocal    bool `json:",omitzero"` // an older keeper sets neither
}

// Diskless is the Storage of a driver whose guests have none.
type Diskless struct{}

func (Diskless) PrepareTracking(time.Duration) (bool, error) { return true, nil }
func (Diskless) ReleaseDisk()                                {}
func (Diskless) EndTracking()                                {}
func (Diskless) DiskStatus() DiskStatus                      { return DiskStatus{} }
func (Diskless) TakeDiskWrites() []byte                      { return nil }
func (Diskless) Tend() time.Duration                         { return fleet.Forever }
func (Diskless) EventFd() int                                { return -1 }

func (Diskless) VerifyDisk([]byte, time.Duration) (bool, error) {
	return false, errors.New("the VM has no disk")
}
