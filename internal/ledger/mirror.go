package ledger

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// An Update is how the fleet's records changed, each named at most once.
type Update struct {
	// Reset says that this is all there is: forget whatever came before. The
	// first update is one, and so is the first under each new incarnation.
	Reset       bool
	Incarnation string
	Revision    int64 // the store's, once these changes were made

	VMs          []fleet.VM // in the order in which they last changed
	DeletedVMs   []string
	Tombstones   []Tombstone
	Floor        *Floor // nil if it has not changed, or if a Reset finds none
	Hosts        []fleet.Host
	RemovedHosts []string
	Cordons      *fleet.RackCordons // nil if they have not changed, or if a Reset finds none
}

// A Mirror hands on every change to VMs, tombstones and hosts, in order, to a
// reader that keeps them in whatever form suits it.
type Mirror struct {
	client   *Client
	prefixes []string
	apply    func(Update)

	mu          sync.Mutex
	incarnation string
	revision    int64
	advanced    wait.News // when they change
}

// Mirror returns a mirror whose Run calls apply, one update at a time.
func (c *Client) Mirror(apply func(Update)) *Mirror {
	return c.mirror(apply, cordonsKey, ledgerv1.FloorKey, ledgerv1.HostPrefix, ledgerv1.TombstonePrefix, ledgerv1.VMPrefix)
}

// FollowHosts runs a mirror of the hosts alone, until ctx ends. Agents must not
// use it: what the store sent would grow with the square of the fleet.
func (c *Client) FollowHosts(ctx context.Context, apply func(Update)) {
	c.mirror(apply, ledgerv1.HostPrefix).Run(ctx)
}

func (c *Client) mirror(apply func(Update), prefixes ...string) *Mirror {
	return &Mirror{client: c, prefixes: prefixes, apply: apply}
}

// Run follows the ledger, through any outage, until ctx ends.
func (m *Mirror) Run(ctx context.Context) {
	for ctx.Err() == nil {
		all, err := m.client.list(ctx, m.prefixes...)
		if err != nil {
			if ctx.Err() == nil {
				slog.Warn("cannot read the ledger", "error", err)
				wait.For(ctx, time.Second)
			}
			continue
		}
		w := watch{prefixes: m.prefixes, incarnation: all.Incarnation, revision: all.Revision}
		w.deliver = func(page *ledgerv1.ReadResponse) { m.receive(page, false) }
		m.receive(all, true)
		w.run(ctx, m.client.members)
	}
}

func (m *Mirror) receive(resp *ledgerv1.ReadResponse, reset bool) {
	if reset || len(resp.Records) > 0 {
		m.apply(updateOf(resp, reset))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.incarnation, m.revision = resp.Incarnation, resp.Revision
	m.advanced.Tell()
}

// Sync waits until apply has seen every write that was made before the call.
func (m *Mirror) Sync(ctx context.Context) error {
	var goal *ledgerv1.ReadResponse
	for {
		m.mu.Lock()
		incarnation, revision, advanced := m.incarnation, m.revision, m.advanced.Next()
		m.mu.Unlock()

		if goal == nil || goal.Incarnation != incarnation {
			var err error
			if goal, err = m.client.read(ctx, hedgeOrdinary); err != nil {
				return err
			}
		}
		if goal.Incarnation == incarnation && goal.Revision <= revision {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func updateOf(resp *ledgerv1.ReadResponse, reset bool) Update {
	u := Update{Reset: reset, Incarnation: resp.Incarnation, Revision: resp.Revision}
	latest := make(map[string]*ledgerv1.Record, len(resp.Records))
	for _, record := range resp.Records {
		latest[record.Key] = record
	}
	var vms, hosts, tombstones []*ledgerv1.Record
	for _, record := range resp.Records {
		if latest[record.Key] != record {
			continue
		}
		table, name, _ := strings.Cut(record.Key, "/")
		switch gone := len(record.Value) == 0; {
		case table+"/" == ledgerv1.VMPrefix && gone:
			u.DeletedVMs = append(u.DeletedVMs, name)
		case table+"/" == ledgerv1.VMPrefix:
			vms = append(vms, record)
		case table+"/" == ledgerv1.HostPrefix && gone:
			u.RemovedHosts = append(u.RemovedHosts, name)
		case table+"/" == ledgerv1.HostPrefix:
			hosts = append(hosts, record)
		case record.Key == cordonsKey:
			u.Cordons = new(cordonsIn(record.Value))
		case record.Key == ledgerv1.FloorKey:
			u.Floor = new(floorIn(record.Value))
		case table+"/" == ledgerv1.TombstonePrefix && !gone:
			tombstones = append(tombstones, record)
		}
	}
	slices.SortFunc(vms, func(a, b *ledgerv1.Record) int { return cmp.Compare(a.Revision, b.Revision) })
	u.VMs, u.Hosts, u.Tombstones = decodeAll[fleet.VM](vms), decodeAll[fleet.Host](hosts), decodeAll[Tombstone](tombstones)
	return u
}

// decodeAll uses many cores, since a restarted reflector serves nobody until it
// has read a snapshot. It passes over a damaged record, which must not hide the others.
func decodeAll[T any](records []*ledgerv1.Record) []T {
	const share = 8192
	all, errs := make([]T, len(records)), make([]error, len(records))
	var decoders sync.WaitGroup
	for first := 0; first < len(records); first += share {
		decoders.Go(func() {
			for i := first; i < min(first+share, len(records)); i++ {
				all[i], errs[i] = decode[T](records[i].Key, records[i].Value)
			}
		})
	}
	decoders.Wait()
	whole := all[:0]
	for i, err := range errs {
		if err != nil {
			slog.Error("ignoring a record", "error", err)
		} else {
			whole = append(whole, all[i])
		}
	}
	return whole
}
