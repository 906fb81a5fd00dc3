package reflector

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/reflector/reflectorv1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Pruner keeps the tombstones of deleted VMs from piling up. A controller runs it.
//
// A tombstone does two things, and goes once neither is needed:
//
//  1. It keeps its VM's record and its MAC's old sequences out of the ledger. So the pruner first
//     raises the floor, which does that for all. No tombstone can be added below the floor.
//  2. It ends its VM's route, wherever that still is. So the pruner then waits until every reflector
//     and every host has had the tombstones up to the floor, and marks them as dropped.
type Pruner struct {
	Ledger     *ledger.Client
	Reflectors *Client

	// Check fails unless this controller is the one to prune, and the ledger has every VM that exists.
	Check func(context.Context) error

	// IsPoweredOff, unless it is nil, reports whether a host is known to have lost its table.
	IsPoweredOff func(host string) bool
}

// Run returns when ctx ends.
func (p Pruner) Run(ctx context.Context) {
	for wait.For(ctx, pruneEvery) {
		// A controller that does not lead is Unavailable.
		if err := p.step(ctx, maxTombstones); err != nil && ctx.Err() == nil && connect.CodeOf(err) != connect.CodeUnavailable {
			slog.Warn("cannot drop old tombstones yet", "error", err)
		}
	}
}

// step takes the next of those two steps, if the ledger has more than keep tombstones.
func (p Pruner) step(ctx context.Context, keep int) error {
	incarnation, noIncarnation := p.Ledger.Incarnation(ctx)
	floor, noFloor := p.Ledger.Floor(ctx)
	tombstones, noTombstones := p.Ledger.Tombstones(ctx) // after the floor, so it has all that are below
	if err := errors.Join(noIncarnation, noFloor, noTombstones); err != nil {
		return err
	}
	if err := p.Ledger.DropTombstones(ctx, between(tombstones, 0, floor.Dropped)); err != nil { // that an earlier step has left
		return err
	}
	next := floor
	if floor.Dropped < floor.Sequence {
		next.Dropped = floor.Sequence
	} else if above := between(tombstones, floor.Sequence, highestFloor); len(above) > keep {
		next.Sequence, next.PermitSerial = floorFor(above), max(floor.PermitSerial, serialFor(above))
	}
	if next == floor {
		return nil
	}
	if err := p.Check(ctx); err != nil {
		return err
	}
	dropped := between(tombstones, floor.Dropped, next.Dropped)
	if err := p.awaitInstalled(ctx, dropped); err != nil {
		return err
	}
	if err := p.Ledger.SwapFloor(ctx, incarnation, floor, next); err != nil {
		return err
	}
	return p.Ledger.DropTombstones(ctx, dropped)
}

// between picks the tombstones above one sequence, and up to another.
func between(tombstones []ledger.Tombstone, above, upTo uint32) []ledger.Tombstone {
	return slices.DeleteFunc(slices.Clone(tombstones), func(t ledger.Tombstone) bool { return t.Sequence <= above || t.Sequence > upTo })
}

// floorFor leaves the highest tenth, so that a few very high sequences do not use up every new VM's.
func floorFor(tombstones []ledger.Tombstone) uint32 {
	sequences := make([]uint32, len(tombstones))
	for i, t := range tombstones {
		sequences[i] = t.Sequence
	}
	slices.Sort(sequences)
	return sequences[len(sequences)*9/10]
}

// serialFor allows for tombstones that name no permit, and for permits from a controller whose clock is fast.
func serialFor(tombstones []ledger.Tombstone) int64 {
	serial := time.Now().UnixMicro()
	for _, t := range tombstones {
		serial = max(serial, t.PermitSerial)
	}
	return serial
}

// awaitInstalled returns once no table has a route that the tombstones end. The reflectors come
// first, so that no host that starts later can be sent such a route.
func (p Pruner) awaitInstalled(ctx context.Context, tombstones []ledger.Tombstone) error {
	var last []location.Route // each stands for any route that is higher
	for _, t := range tombstones {
		if t.VNI != 0 { // or it is of a domain that never had a route
			last = append(last, location.Tombstone(t.NIC, t.Sequence-1))
		}
	}
	if len(last) == 0 {
		return nil
	}
	for some := range slices.Chunk(last, routesPerConfirm) {
		if err := p.Reflectors.awaitHeld(ctx, some); err != nil {
			return err
		}
	}
	// A host confirms its reflector's whole table, so no route need be named again.
	for confirmed := map[string]bool{}; ctx.Err() == nil; {
		hosts, err := p.Ledger.Hosts(ctx)
		if err != nil {
			return err
		}
		hosts = slices.DeleteFunc(hosts, func(h fleet.Host) bool {
			return confirmed[h.Name] && !h.ThirdParty || p.IsPoweredOff != nil && p.IsPoweredOff(h.Name)
		})
		for i := range hosts {
			hosts[i].Down = false // it may only be cut off, and keep its table
			confirmed[hosts[i].Name] = true
		}
		asking, cancel := context.WithTimeout(ctx, pruneConfirmTimeout)
		silent := p.Reflectors.Unconfirmed(asking, nil, hosts)
		cancel()
		if len(silent) == 0 {
			return nil
		}
		for _, name := range silent {
			delete(confirmed, name)
		}
		slog.Warn("old tombstones are kept until these hosts have had them; for a host that is powered off, run `ferry host down --fenced`", "hosts", len(silent), "first", silent[0])
	}
	return ctx.Err()
}

// awaitHeld fails unless every reflector has the routes, or newer ones.
func (c *Client) awaitHeld(ctx context.Context, routes []location.Route) error {
	ctx, cancel := context.WithTimeout(ctx, pruneConfirmTimeout)
	defer cancel()
	req := new(reflectorv1.ConfirmRequest)
	for _, r := range routes {
		req.Routes = append(req.Routes, messageOf(r))
	}
	for i := range c.reflectors {
		confirmed := make(chan []uint32)
		go c.listen(ctx, i, req, confirmed)
		select {
		case <-confirmed: // it asks its peers only once it has them itself
		case <-ctx.Done():
			return fmt.Errorf("reflector %d of %d has not confirmed them: %w", i+1, len(c.reflectors), ctx.Err())
		}
	}
	return nil
}
