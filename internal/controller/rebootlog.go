package controller

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// The ledger has a document for each reboot that is under way, and for each VM's last one that
// succeeded. Each prefix is followed by the VM's name.
const (
	rebootingPrefix = "rebooting/"
	rebootedPrefix  = "rebooted/"
)

// A storedReboot is written before the VM is told to shut down, so that any leader can finish it.
type storedReboot struct {
	VM       string        `json:"vm"`
	MAC      fleet.MAC     `json:"mac"`      // which tells the VM from a later one of its name
	Sequence uint32        `json:"sequence"` // of the copy that is to end
	Grace    time.Duration `json:"grace"`
	MayStay  bool          `json:"may_stay,omitzero"` // see stay

	Incarnation string `json:"incarnation"` // of the store, when the reboot began

	// Stopped is stored before the boot. A copy that runs afterwards is therefore a new one.
	Stopped bool `json:"stopped,omitzero"`
}

func (c *Controller) saveReboot(ctx context.Context, r storedReboot) error {
	document, _ := json.Marshal(r) // of plain fields, so it cannot fail
	return c.ledger.PutDocument(ctx, rebootingPrefix+r.VM, document)
}

var errRebootCalledOff = errors.New("another command has stopped or deleted it")

// noteStopped stores that the old copy has ended, unless the reboot has been called off.
func (c *Controller) noteStopped(ctx context.Context, r storedReboot) error {
	r.Stopped = true
	return c.ledger.UpdateDocument(ctx, rebootingPrefix+r.VM, func(old []byte) ([]byte, error) {
		if len(old) == 0 {
			return nil, errRebootCalledOff
		}
		return json.Marshal(r)
	})
}

// endReboot ends the term if it fails, and so leaves the reboot to the next. This one might call
// the VM's host safe to power off, and the next boot the VM there.
func (c *Controller) endReboot(ctx context.Context, t *term, r storedReboot, succeeded bool) error {
	documents := []ledger.Document{{Key: rebootingPrefix + r.VM}}
	if succeeded {
		document, _ := json.Marshal(r) // as in saveReboot
		documents = append(documents, ledger.Document{Key: rebootedPrefix + r.VM, Value: document})
	}
	err := c.ledger.PutDocuments(ctx, documents)
	if err != nil {
		t.resign()
	}
	return err
}

// stopDespiteReboot stops a VM, and calls off any reboot of it. That may have got as far as its boot,
// so the VM is then stopped again.
func (c *Controller) stopDespiteReboot(ctx context.Context, t *term, name string, grace time.Duration) error {
	earlier := t.rebootOf(name)
	err := c.stopVM(ctx, name, grace)
	turn := cmp.Or(t.rebootOf(name), earlier)
	if err != nil || turn == nil {
		return err
	}
	if err := c.ledger.PutDocument(ctx, rebootingPrefix+name, nil); err != nil {
		return err
	}
	if err := turn.betweenBoots(ctx, func() error { return nil }); err != nil {
		return err
	}
	err = c.stopVM(ctx, name, grace)
	if isRefusal(err) {
		return errorf(connect.CodeAborted, "the reboot of %s has been called off, but may have booted it: %s", name, messageOf(err))
	}
	return err
}

// forgetReboots is for a VM that has been deleted.
func (c *Controller) forgetReboots(ctx context.Context, name string) error {
	return c.ledger.PutDocuments(ctx, []ledger.Document{{Key: rebootingPrefix + name}, {Key: rebootedPrefix + name}})
}

// wasRebootedSince reports whether a reboot has replaced the VM's copy of that sequence, or a later one.
func (c *Controller) wasRebootedSince(ctx context.Context, vm fleet.VM, sequence uint32) (bool, error) {
	document, err := c.ledger.Document(ctx, rebootedPrefix+vm.Name)
	var last storedReboot
	return json.Unmarshal(document, &last) == nil && last.MAC == vm.MAC && last.Sequence >= sequence, err
}

// A rebootTurn is one reboot that is under way.
type rebootTurn struct {
	ended   chan struct{}
	booting chan struct{} // holds a token from the last look at the stored reboot until the boot has ended
}

// betweenBoots calls do once no try at the reboot's boot is under way, and lets none begin meanwhile.
func (turn *rebootTurn) betweenBoots(ctx context.Context, do func() error) error {
	select {
	case turn.booting <- struct{}{}:
		defer func() { <-turn.booting }()
		return do()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// rebootOf returns nil unless the VM is being rebooted.
func (t *term) rebootOf(name string) *rebootTurn {
	found, _ := t.reboots.Load(name)
	turn, _ := found.(*rebootTurn)
	return turn
}

// takeRebootTurn lets one reboot of a VM go on at a time. Until done is called, the VM's host is
// not called safe to power off.
func (c *Controller) takeRebootTurn(ctx context.Context, t *term, name string) (done func(), err error) {
	turn := &rebootTurn{ended: make(chan struct{}), booting: make(chan struct{}, 1)}
	for {
		other, busy := t.reboots.LoadOrStore(name, turn)
		if !busy {
			rebooted := c.fleet.Rebooting(name)
			return func() {
				rebooted()
				t.reboots.Delete(name)
				close(turn.ended)
			}, nil
		}
		select {
		case <-other.(*rebootTurn).ended:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// resumeReboots finishes in the background what earlier leaders have begun. It must return before
// the term answers any call.
func (c *Controller) resumeReboots(t *term, background *sync.WaitGroup) error {
	documents, err := c.ledger.Documents(t.ctx, rebootingPrefix)
	if err != nil {
		return err
	}
	for _, document := range documents {
		var r storedReboot
		if json.Unmarshal(document.Value, &r) != nil {
			continue
		}
		done, err := c.takeRebootTurn(t.ctx, t, r.VM)
		if err != nil {
			return err
		}
		background.Go(func() {
			defer done()
			if err := c.resumeReboot(t.ctx, t, r); err != nil && t.ctx.Err() == nil {
				slog.Warn("cannot finish a reboot that an earlier leader began", "vm", r.VM, "error", messageOf(err))
			}
		})
	}
	return nil
}
