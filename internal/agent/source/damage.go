package source

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file reports a failed memory check to the host that runs the VM. The damage affects every
// later copy of the VM until the VM stops. So the source keeps a note on its disk, and follows the
// VM through the ledger until the VM's host has marked it as damaged. The leader does the same for
// the checks in its jobs' history, in case the source is gone for good. See
// journal/bugs/bug-218-a-damaged-vm-moves-on.md.

// A damageNote is a failed check of which the VM's host has yet to hear.
type damageNote struct {
	VM          string     `json:"vm"`
	Lineage     uint64     `json:"lineage"`
	Move        string     `json:"move"`
	To          fleet.Host `json:"to"`          // so that telling the destination needs no store
	Incarnation string     `json:"incarnation"` // the store's, during the move
}

const damageSuffix = ".damage"

// MarkDamaged marks a copy as lacking a write, which keeps it from moving, and cancels any move
// that is under way. It fails if the VM leaves first.
func (s *Sender) MarkDamaged(ctx context.Context, vm *localvm.Copy) error {
	if m := s.Find(vm.State().Leaving.ID); m != nil {
		m.Cancel(errors.New("an earlier move of the VM has missed a write"))
	}
	return vm.Do(ctx, vm.NoteDamage)
}

// TellOfEarlierDamage resumes the delivery of the damage notes that an earlier agent has left.
func (s *Sender) TellOfEarlierDamage(log *slog.Logger) {
	files, _ := os.ReadDir(s.config.NotesDir) // which does not exist until the first note
	for _, file := range files {
		if filepath.Ext(file.Name()) != damageSuffix {
			continue
		}
		var note damageNote
		path := filepath.Join(s.config.NotesDir, file.Name())
		text, err := os.ReadFile(path)
		if err := errors.Join(err, json.Unmarshal(text, &note)); err != nil {
			log.Error("cannot read the note of a failed memory check", "path", path, "error", err)
			continue
		}
		go note.deliver(s.ctx, s.config)
	}
}

// tellOfMissedWrite saves a damage note, and begins to deliver it to the VM's host. It waits only
// briefly, so that the move can end while the delivery continues.
func (m *Outbound) tellOfMissedWrite() {
	label := m.vm.State().Label
	m.stats.Lineage = label.Lineage
	note := damageNote{m.spec.Name, label.Lineage, m.move.ID, m.peer.to, label.Incarnation}
	if err := note.save(m.host); err != nil {
		m.log.Error("the next agent will not know that the memory check failed", "error", err)
	}
	telling, told := context.WithCancel(m.ctx)
	go func() {
		defer told()
		note.deliver(telling, m.host)
	}()
	wait.For(telling, missedWriteAnswerTime)
}

func (n damageNote) path(host Config) string {
	return filepath.Join(host.NotesDir, fmt.Sprintf("%s-%x%s", n.VM, n.Lineage, damageSuffix))
}

func (n damageNote) save(host Config) error {
	text, err := json.Marshal(n)
	if err := errors.Join(err, os.MkdirAll(host.NotesDir, 0o700)); err != nil {
		return err
	}
	return durable.WriteFile(n.path(host), text)
}

// deliver keeps trying to tell the VM's host, until the VM is marked, stopped or deleted. It then
// removes the note. If ctx ends first, the note stays.
func (n damageNote) deliver(ctx context.Context, host Config) {
	backoff := wait.Backoff{First: lastRetry, Last: missedWriteAnswerTime}
	for recordedAt := time.Now(); !n.tell(ctx, host, n.To); {
		if record, err := host.ReadRecord(ctx, n.VM); err == nil {
			if record.Exists {
				recordedAt = time.Now()
			}
			stopped := record.VM.IsShutDown() && record.VM.Incarnation == record.Incarnation
			deleted := !record.Exists && (record.Incarnation == n.Incarnation || time.Since(recordedAt) > forgottenVMTimeout)
			hears := func(name string) bool { return name != "" && n.tell(ctx, host, fleet.Host{Name: name}) }
			if stopped || deleted || slices.ContainsFunc(slices.Compact([]string{record.VM.Host, record.VM.Move.To}), hears) {
				break
			}
		}
		if !wait.For(ctx, backoff.Next()) {
			return
		}
	}
	_ = durable.Remove(n.path(host)) // or else the next agent tells once more
}

// tell sends the note to one host. It reports whether that host has marked the VM, or runs the VM
// from a later boot.
func (n damageNote) tell(ctx context.Context, host Config, to fleet.Host) bool {
	ctx, cancel := context.WithTimeout(ctx, missedWriteAnswerTime)
	defer cancel()
	holder := &peer{host: host, to: to, hello: stream.Hello{VM: n.VM, Move: n.Move, Lineage: n.Lineage}}
	link := holder.call(ctx, stream.Ask)
	defer link.Close()
	link.Send(stream.Message{MissedWrite: true})
	return (<-link.In).MissedWrite
}
