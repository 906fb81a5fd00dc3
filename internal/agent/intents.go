package agent

import (
	"context"
	"crypto/rand"
	"maps"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// A doorLedger is the door's way to the ledger. See door.Agent.
type doorLedger struct {
	self    string
	store   *ledger.Client
	vms     *localvm.Host
	domains domain.Config
	index   *indexKeeper
}

func (w doorLedger) Intend(ctx context.Context, d libvirt.Marker, switchesImages bool) error {
	const tokenLength = 12 // 60 bits
	token := rand.Text()[:tokenLength]
	defer w.vms.OfferAgain(d.Name) // even a write that has failed may have been made
	return w.store.UpdateIntents(ctx, w.self, func(all ledger.Intents) {
		maps.DeleteFunc(all, func(id string, _ fleet.Intent) bool {
			_, isAdopted := w.domains.Adoptions().Find(id)
			return !isAdopted
		})
		next := fleet.Intent{Edit: token, Switch: all[d.UUID].Switch}
		if switchesImages {
			next.Switch = token
		}
		all[d.UUID] = next
	})
}

// Settle leaves the intent open while another change is under way. One that begins meanwhile makes the swap fail.
func (w doorLedger) Settle(ctx context.Context, d libvirt.Marker) error {
	defer w.vms.OfferAgain(d.Name)
	return w.store.UpdateIntents(ctx, w.self, func(all ledger.Intents) {
		if last, found := all[d.UUID]; found && !w.domains.Daemon.Door().IsChanging(d.UUID) {
			last.Version = w.vms.VersionOf(d)
			all[d.UUID] = last
		}
	})
}

func (w doorLedger) AwaitOwner(ctx context.Context, d libvirt.Marker) (other string, err error) {
	for ok := true; ok; ok = wait.For(ctx, arrivalInterval) {
		switch record, err := w.store.VM(ctx, d.Name); {
		case err != nil:
			return "", err
		case record.VM.Domain.UUID != d.UUID:
			return "", nil
		case record.VM.Host != w.self:
			return record.VM.Host, nil
		case !record.VM.Move.UnderWay():
			return "", nil
		}
	}
	return "", ctx.Err()
}

// carriedOut returns an intent that a description of the domain includes, if it begins afterwards.
func (w doorLedger) carriedOut(ctx context.Context, id string) (fleet.Intent, error) {
	ctx, cancel := context.WithTimeout(ctx, localvm.StoreTimeout)
	defer cancel()
	all, err := w.store.Intents(ctx, w.self)
	if ledger.Denied(err) || w.domains.Daemon.Door().IsChanging(id) { // a store of the last release has no intents
		return fleet.Intent{}, nil
	}
	return all[id], err
}
