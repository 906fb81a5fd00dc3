package localvm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

// An Unadopted is a copy that an earlier agent left, and whose keeper has not
// answered this one. It keeps its room. Nothing else may be said of it: it may be
// running, and it may be the VM's only copy.
type Unadopted struct {
	Spec fleet.Spec

	// RecordedUnder is an incarnation of the store that has an up-to-date record of
	// the VM, or is empty.
	RecordedUnder string

	// These are set once its keeper has answered. See duplicates.go.
	answeredAt time.Time
	sequence   uint32
	chosen     bool
}

func (u *Unadopted) err() error {
	return fmt.Errorf("the host holds a copy of %s, but %w", u.Spec.Name, keeper.ErrNoAnswer)
}

// Unadopted returns the copies whose keepers have not answered. A copy that is being
// adopted appears in All before it disappears from here.
func (h *Host) Unadopted() []Unadopted { return h.room.allUnadopted() }

// A Finisher returns what Start should be given for a copy that has been adopted.
type Finisher func(*Copy) (finishMove func())

// Adopt takes over every copy that an earlier agent left on this host. A keeper
// that is stuck does not hold it up for long: that copy is Unadopted, and is taken
// over whenever its keeper answers. A copy whose keeper cannot be found does: see strays.go.
func (h *Host) Adopt(finisher Finisher) error {
	if h.config.Modelled != nil {
		if err := h.adoptModelled(finisher); err != nil {
			return err
		}
	}
	orphans, err := keeper.Orphans(h.config.Keepers.Dir)
	if err != nil {
		return err
	}
	adoptions := h.beginAdoptions(orphans, finisher)
	h.insistOn(h.config.Domains.GatherStrays)
	ofDomains, err := h.adoptDomains(finisher)
	if err != nil {
		return err
	}
	h.awaitAdoptions(orphans, append(adoptions, ofDomains...))
	if err := h.ctx.Err(); err != nil {
		return err
	}
	if err := h.adoptExternals(); err != nil {
		return err
	}
	h.adoptStrays(orphans, finisher)
	go h.keepRecordingStops()
	go h.keepResolvingLeftovers()
	go h.keepWatchingDefinitions()
	return h.ctx.Err()
}

func (h *Host) beginAdoptions(orphans []keeper.Orphan, finisher Finisher) (adoptions []<-chan struct{}) {
	for _, orphan := range orphans {
		adoptions = append(adoptions, h.beginAdoption(orphan, finisher))
	}
	return adoptions
}

// awaitAdoptions is given the adoptions of the orphans first, and then any others.
func (h *Host) awaitAdoptions(orphans []keeper.Orphan, adoptions []<-chan struct{}) {
	waiting, cancel := context.WithTimeout(h.ctx, adoptionWait)
	defer cancel()
	for i, ended := range adoptions {
		// A keeper whose spec is not written down could hold any VM. Until it has answered, no
		// answer of this agent about any VM would be true.
		if i < len(orphans) && orphans[i].Spec.Name == "" {
			<-ended
		}
		select {
		case <-ended:
		case <-waiting.Done():
		}
	}
}

// beginAdoption keeps room for the orphan's copy and adopts it in the background.
func (h *Host) beginAdoption(orphan keeper.Orphan, finisher Finisher) (ended <-chan struct{}) {
	unadopted := h.room.addUnadopted(orphan.Spec)
	ctx, end := context.WithCancel(h.ctx)
	go h.watchUnadopted(ctx, unadopted, orphan.Socket)
	go func() {
		defer end()
		if h.adoptOrphan(orphan, unadopted, finisher) {
			h.room.removeUnadopted(unadopted)
			wait.Wake(h.keeperEnded)
		}
	}()
	return ctx.Done()
}

// adoptOrphan reports true once the copy has been adopted or is known to have
// ended, and false if the agent stops first.
func (h *Host) adoptOrphan(orphan keeper.Orphan, unadopted *Unadopted, finisher Finisher) bool {
	for retry := firstAdoptionRetry; ; retry = min(2*retry, lastAdoptionRetry) {
		kept, err := orphan.Adopt()
		if errors.Is(err, keeper.ErrGone) {
			return true
		}
		if err == nil {
			if err = h.takeOver(kept, unadopted, finisher); err == nil {
				return true
			}
			kept.Close()
		}
		h.config.Log.Warn("cannot adopt a copy yet", "vm", orphan.Spec.Name, "socket", orphan.Socket, "error", err)
		if !wait.For(h.ctx, retry) {
			return false
		}
	}
}

func (h *Host) takeOver(kept *keeper.Copy, unadopted *Unadopted, finisher Finisher) error {
	if err := h.ctx.Err(); err != nil {
		return err // the agent has stopped meanwhile
	}
	gate, text, err := kept.State()
	if err != nil {
		return err
	}
	var label Label
	if err := json.Unmarshal(text, &label); err != nil {
		return fmt.Errorf("read the copy's label: %w", err)
	}
	if err = h.room.choose(unadopted, kept.Spec(), label.Sequence); errors.Is(err, errSuperseded) {
		if err = h.endSuperseded(kept, gate); err == nil {
			kept.Close()
		}
		return err
	} else if err != nil {
		return err
	}
	// A paused copy was not released, so no other can run. Behind an open gate, the last agent may have
	// been waiting for the guest to run for the first time. Resume goes on with that wait.
	if gate == fleet.Paused || gate == fleet.Running {
		if err := kept.Resume(text); err != nil {
			return err
		}
		gate = fleet.Running
	}
	port, err := h.config.Network.Adopt(kept.Spec().NIC, kept.TAP())
	if err != nil {
		return err
	}
	c := h.newCopy(kept.Spec(), kept, port, gate, label)
	c.log.Info("adopted", "gate", gate, "sequence", label.Sequence)
	if err := h.Start(c, finisher(c)); err != nil {
		c.log.Error("cannot deliver the VM's packets", "error", err)
	}
	if err := kept.CheckVersion(); err != nil {
		c.log.Error("the VM's keeper is too old", "error", err)
	}
	return nil
}

// watchUnadopted sees to it that the ledger knows of a VM whose keeper is slow to answer, until ctx ends.
func (h *Host) watchUnadopted(ctx context.Context, unadopted *Unadopted, socket string) {
	if !wait.For(ctx, adoptionWait) {
		return
	}
	var spec fleet.Spec
	h.room.change(func() { spec = unadopted.Spec })
	h.config.Log.Error("a keeper does not answer; its copy keeps its room, and is adopted when it does", "vm", spec.Name, "socket", socket)
	for ok := true; ok; ok = wait.For(ctx, lastAdoptionRetry) {
		if incarnation := h.recordUnadopted(ctx, spec); incarnation != "" {
			h.room.change(func() { unadopted.RecordedUnder = incarnation })
		}
	}
}
