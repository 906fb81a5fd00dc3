package keeper

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

// A keeper starts with an order. It answers each connection with a greeting,
// and then each request with a reply:
//
//	order    →  with the TAP, the listener, the state file and perhaps a memfd
//	greeting ←  with the memfd, the userfaultfd, the TAP, the keeper's pidfd and the state file
//	request  →
//	reply    ←
//	reply    ←  once more, unasked, if the hypervisor dies
//
// A keeper may be older than the agent that adopts it, so fields may be added
// to these messages but never changed.

type order struct {
	Machine hypervisor.Machine
	Label   []byte
	Socket  string // the path to remove at the end

	StopNotes StopNotes

	// Reattach comes only with Agent and the state file. The keeper then greets on the same connection.
	Reattach bool `json:"Inherit,omitempty"`
	Agent    int  `json:",omitempty"` // as the last keeper has numbered it; zero for a new agent, or noAgent
}

// noAgent is the Agent of an order that the supervisor gives.
const noAgent = -1

type greeting struct {
	Spec      fleet.Spec
	Pid       int
	Base      uintptr
	HugePages bool
	HasLocker bool   `json:",omitempty"` // the last file is no state file: see previous.go
	Agent     int    `json:",omitempty"` // counts the agents that the copy has had
	Error     string // why the launch failed; no files come with it
}

type op string

const (
	opState    op = "inspect"
	opPrepare  op = "prepare to pause"
	opPause    op = "pause"
	opRelease  op = "release"
	opResume   op = "resume"
	opRelabel  op = "relabel"
	opThrottle op = "throttle"
	opSave     op = "save"
	opLoad     op = "load"
	opUnload   op = "unload"
	opShutDown op = "shut down"
	opConsole  op = "use the console of"
	opDestroy  op = "destroy"

	opPrepareTracking op = "prepare to track"
	opEndTracking     op = "stop tracking"
	opVerifyDisk      op = "verify the disk of"
	opDiskStatus      op = "inspect the disk of"
)

type request struct {
	Op    op
	Label []byte        `json:",omitempty"`
	For   time.Duration `json:",omitempty"` // the watchdog, the lease, the grace, or the longest silence
	Share float64       `json:",omitempty"`

	Offset     int64  `json:",omitempty"` // in the console's output
	Input      []byte `json:",omitempty"`
	Identity   []byte `json:",omitempty"` // of the source's disk
	KeepMemory bool   `json:",omitempty"` // with opDestroy
	Prepared   bool   `json:",omitempty"` // with opPause: fail if the hold has been let go.
	Probe      bool   `json:",omitempty"` // with opState and opRelabel: ask the hypervisor too.

	TakeWrites bool `json:",omitzero"` // in opDiskStatus, in place of the status
}

type reply struct {
	Gate     fleet.Gate
	Label    []byte  `json:",omitempty"`
	Error    string  `json:",omitempty"`
	Starting bool    `json:",omitempty"` // the gate of a staged copy has opened, and its hypervisor has yet to follow
	Pid      int     `json:",omitempty"` // after an unload, with Base and the userfaultfd: who maps the memory now
	Base     uintptr `json:",omitempty"`
	Died     string  `json:",omitempty"` // how; this reply answers no request, and is the last

	Held       time.Duration            `json:",omitempty"` // after opPrepare
	Resuming   bool                     `json:",omitempty"` // the gate is open, and the hypervisor has yet to follow
	RunningFor time.Duration            `json:",omitempty"` // since it last did
	WarmUp     time.Duration            `json:",omitempty"`
	Console    hypervisor.ConsoleOutput `json:",omitzero"`
	Disk       hypervisor.DiskStatus    `json:",omitzero"`
	DiskWrites []byte                   `json:",omitzero"`
}

// errTooOld is a keeper's reply to an op that it does not know.
var errTooOld = errors.New("the keeper is too old for this request; move the VM to start a new keeper")

func (r reply) err() error {
	switch r.Error {
	case "":
		return nil
	case ErrNotPaused.Error():
		return ErrNotPaused
	case ErrHoldLapsed.Error():
		return ErrHoldLapsed
	case errNotReady.Error():
		return errNotReady
	case hypervisor.ErrReplaced.Error():
		return hypervisor.ErrReplaced
	}
	if why, rejected := strings.CutPrefix(r.Error, hypervisor.ErrDevicesRejected.Error()); rejected {
		return fmt.Errorf("%w%s", hypervisor.ErrDevicesRejected, why)
	}
	return errors.New(r.Error)
}
