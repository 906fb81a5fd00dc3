package domain

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/domain/tap"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

// Each connection to a keeper begins with a request. Most get one reply, and may be repeated if
// the keeper dies first. Three go on:
//
//	hold    →  the session, the gate and the label; later, why the copy has ended
//	send    →  an offer as a file
//	  the destination's cookie as a file → the stream; then each pass, the pause, and its end
//	  (meanwhile) limits, and leave to seal
//	receive, with an offer as a file → the cookie as a file, and the stream; later, that the guest is loaded
//
// A keeper may be older than its agent, so fields may be added but never changed.

type op string

const (
	opHold     op = "hold"
	opState    op = "inspect"
	opRelabel  op = "relabel"
	opRelease  op = "release"
	opResume   op = "resume"
	opDestroy  op = "give up"
	opHandOver op = "hand over the frames of"
	opSend     op = "send"
	opReceive  op = "receive"

	opTakeUnread op = "take the unread frames of"
	opSeal       op = "seal"
	opAwaitAsked op = "learn who has paused"
)

type request struct {
	Op      op          `json:",omitempty"`
	Session int         `json:",omitempty"`
	Label   []byte      `json:",omitempty"`
	MAC     fleet.MAC   `json:",omitzero"`
	Device  int         `json:",omitempty"` // the index of a TAP
	Limits  Limits      `json:",omitzero"`
	Layout  Layout      `json:",omitzero"`
	Memory  fleet.Bytes `json:",omitzero"` // with opSend: the size in the domain's record

	Config  Config `json:",omitzero"`  // of a new agent, when it takes hold
	Commits bool   `json:",omitempty"` // with a label: the source of this staged copy has let go
	Settled bool   `json:",omitempty"` // with a label: the ledger gives the domain to this host

	DropsReboot bool `json:",omitempty"` // with opState: the guest is about to be shut down; see carriedreboot.go
	InDoubt     bool `json:",omitempty"` // with opState: see Copy.EndIfDead
}

// Limits say when QEMU is to pause a guest, and for how long that may last.
type Limits struct {
	// Downtime has QEMU pause the guest once it expects to send the rest in that time.
	Downtime time.Duration

	// Watchdog is when a paused guest runs again by itself, unless it has been released.
	Watchdog time.Duration

	// HoldsSeal, in an attempt's first limits, keeps the paused QEMU answering until the agent calls AllowSeal.
	HoldsSeal bool `json:",omitempty"`
}

type reply struct {
	Error   string     `json:",omitempty"`
	Session int        `json:",omitempty"`
	Gate    fleet.Gate `json:",omitempty"`
	Label   []byte     `json:",omitempty"`
	TAPs    []tap.TAP  `json:",omitempty"`
	Pid     int        `json:",omitempty"` // of a destination's QEMU
	Ended   string     `json:",omitempty"` // why
	News    News       `json:",omitzero"`

	Suspended bool `json:",omitempty"` // the gate is open, but libvirt has the guest paused
	Marks     bool `json:",omitempty"` // always set in a state, or an agent of the last release would replace the keeper

	Resuming   bool          `json:",omitempty"` // the gate is open, and a move still has the guest paused
	RunningFor time.Duration `json:",omitempty"` // since the guest was last resumed
	StoppedAt  time.Time     `json:",omitzero"`  // when QEMU stopped the guest, in the last attempt to send it

	Incompatible bool `json:",omitempty"` // the mark of Error; see [fleet.Incompatible]
	Version      int  `json:",omitempty"` // the keeper's keeperVersion
}

// keeperVersion rises whenever running domains need a change to their keepers. An agent replaces a
// keeper of a lower version once its gate is open, which the guest does not notice.
//
//	0: the last release
//	1: offers have an Origin, autostart is never turned off, and every source has a freezer
//	2: the note says where the memory of a guest that is sent lies
//	3: a guest counts as unsent until its migration may complete, and not just until it may pause; local disks move
//	4: a block job that starts in a move ends the attempt, a transient domain's new definition stays, and offers carry a reboot
//	5: a released copy gives up its macvtaps and its locks on network disks
//	6: the frames of a pause are kept on the operator's own network too
//	7: offers carry snapshots, checkpoints and a pause
const keeperVersion = 7

// News is how far QEMU has come with a stream. One field is set.
type News struct {
	PassEnded bool      `json:",omitempty"`
	PausedAt  time.Time `json:",omitzero"`
	Sent      bool      `json:",omitempty"` // the destination's QEMU has it all
}

func replyOf(err error) reply {
	if err != nil {
		return reply{Error: err.Error(), Incompatible: fleet.IsIncompatible(err)}
	}
	return reply{}
}

func (r reply) err() error {
	for _, known := range []error{keeper.ErrNotPaused, keeper.ErrGone, ErrNeverRan} {
		if r.Error == known.Error() {
			return known
		}
	}
	if r.Error != "" {
		return fleet.IncompatibleIf(r.Incompatible, errors.New(r.Error))
	}
	return nil
}

// pack puts a value that may be too large for a message into a file.
func pack(value any) (*os.File, error) {
	file, err := hypervisor.NewStateFile()
	if err != nil {
		return nil, err
	}
	if err := json.NewEncoder(file).Encode(value); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// unpack undoes pack for the first of some files, and closes that.
func unpack(passed []*os.File, value any) error {
	if len(passed) == 0 {
		return errors.New("a file is missing from a message (raise the agent's limit on open files)")
	}
	defer passed[0].Close()
	return json.NewDecoder(io.NewSectionReader(passed[0], 0, 1<<62)).Decode(value)
}
