package leader

import (
	"context"
	"errors"
	"strings"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A HostFinder books a host for a boot, or returns the refusal.
type HostFinder func(plan.Boot) (host string, err error)

// Place calls choose, which finds hosts for VMs, under the lock on the fleet's room. If no host
// will do, Place polls the silent hosts, which may only have missed one poll, and calls choose once
// more.
func (t *Term) Place(ctx context.Context, choose func(HostFinder) error) error {
	var silent []string
	try := func(room plan.Fleet) error {
		site := room.Site()
		return choose(func(b plan.Boot) (string, error) {
			b.VM = t.Fleet.WithGroupSpread(b.VM)
			host, blocker := site.Place(b)
			if blocker == nil {
				return host, nil
			}
			for name, h := range fleet.InOrder(room) {
				if h.Silent && !h.Cordoned && !h.Down && plan.In(h.Host, b.Within) && len(silent) < HostsAskedAtOnce {
					silent = append(silent, name)
				}
			}
			return "", refusalOf(room, b.Within, blocker)
		})
	}
	if err := t.Jobs.WithRoom(try); len(silent) == 0 || !outcome.IsRefusal(err) {
		return err
	}
	t.Fleet.Poller.Insist(ctx, silent...)
	return t.Jobs.WithRoom(try)
}

// refusalOf is the API's error for a boot that no host of the place can take.
func refusalOf(room plan.Fleet, place string, b *plan.Blocker) error {
	exists := place == ""
	for _, h := range room { // any order
		exists = exists || plan.In(h.Host, place)
	}
	if !exists {
		return outcome.Errorf(connect.CodeNotFound, "no host or rack that can run VMs is named %s; see `ferry host list`", place)
	}
	code := connect.CodeFailedPrecondition
	if b.Kind == plan.Room || b.Kind == plan.Spread {
		code = connect.CodeResourceExhausted
	}
	return connect.NewError(code, errors.New(strings.TrimSuffix(b.Reason+"\n  "+b.Detail, "\n  ")+"\n  try: "+b.Cure))
}
