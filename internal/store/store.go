// Package store is one member of the replicated store that holds the ledger.
//
// A member runs etcd in its own process and serves ledgerv1 in front of it. It
// answers only for a majority, lets each caller change only what its
// certificate entitles it to, and trusts no disk that it finds when it starts.
// Package roster decides when it joins, leaves or founds a cluster, and says
// why that is safe. What the records mean is left to package ledger.
package store

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/replica"
	"github.com/tallowmere/ferry/internal/store/roster"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const (
	// How often a member looks at the others, when all is well and when not.
	idleRound = 200 * time.Millisecond
	busyRound = 20 * time.Millisecond

	// reluctance is how long it waits for members that it cannot reach. A new
	// incarnation makes every host claim its VMs again, so it is worth avoiding.
	reluctance = 3 * time.Second

	// longestRound is the most that one look counts towards that. A longer one
	// says that this member stood still, and nothing about the others.
	longestRound = idleRound + pollTimeout

	// retireUnprovenAfter gives a member two polls to prove that it is not the one that
	// was revoked, and leaves time to retire it before the followers' reluctance ends.
	retireUnprovenAfter = reluctance / 3

	reseatTimeout = 2 * time.Second
)

type member struct {
	*daemon.Node
	members []netip.Addr
	disk    replica.Disk
	peers   *http.Client
	metrics metrics

	bulletin atomic.Pointer[bulletin]

	// Only Run's own goroutine writes these, so it alone reads them unlocked.
	mu      sync.Mutex
	self    roster.Report    // the parts that the replica does not know
	replica *replica.Replica // nil while waiting
}

// Run is the member at node.Addr, until ctx ends.
func Run(ctx context.Context, node *daemon.Node) error {
	members := slices.Compact(slices.SortedFunc(slices.Values(node.Store), netip.Addr.Compare))
	if !slices.Contains([]int{1, 3, 5}, len(members)) || !slices.Contains(members, node.Addr) {
		return fmt.Errorf("--store must list 1, 3 or 5 members, with this one (%s) among them; it lists %v", node.Addr, members)
	}
	m := &member{
		Node:    node,
		members: members,
		disk:    replica.Disk{Dir: node.Data, Certs: node.Certs, Identity: node.Identity},
		peers:   daemon.Client(node.Identity, pki.Store, ""),
	}
	defer m.peers.CloseIdleConnections()
	m.wait()
	m.publish(new(ledgerv1.StatusResponse))
	m.registerMetrics()
	node.Check(m.health)

	listener, err := node.Listen(fleet.StorePort)
	if err != nil {
		return err
	}
	admission, secure := newAdmission(m.metrics.shed), node.Identity.ServerTLS()
	secure.GetConfigForClient = admission.paceHandshake

	mux := http.NewServeMux()
	ledger := newHandler(service{m}, admission)
	mux.HandleFunc("/"+ledgerv1.LedgerName+"/", func(w http.ResponseWriter, r *http.Request) {
		m.metrics.calls.Inc()
		ledger.ServeHTTP(w, r)
	})
	mux.HandleFunc("GET "+reportPath, m.serveReport)

	group, ctx := errgroup.WithContext(ctx)
	go m.announce(ctx)
	group.Go(func() error { return daemon.ServeTLS(ctx, listener, node.Identity, secure, mux) })
	group.Go(func() error { return m.keepPlace(ctx) })
	return group.Wait()
}

// keepPlace looks at the others and acts, round after round.
func (m *member) keepPlace(ctx context.Context) error {
	defer func() {
		if m.replica != nil {
			m.replica.Close()
		}
	}()
	var trust roster.Trust
	var waited time.Duration // with a step that it is reluctant to take
	for looked := time.Now(); ctx.Err() == nil; {
		m.reserveRoom()
		m.update(m.noteLapsedRestore)
		if err := m.mature(ctx); err != nil {
			return err
		}
		self := m.report()
		revocations := m.Identity.Revocations().Count(pki.Store)
		others := m.poll(ctx)
		step := m.next(self, others)
		if leave, must := trust.Next(revocations, self, others); must && step.Action == roster.Stay {
			step = leave
		}
		m.explain(step)
		waited, looked = waited+min(time.Since(looked), longestRound), time.Now()
		if !step.Reluctant {
			waited = 0
		} else if waited < reluctance {
			step.Action = roster.Stay
		}
		if err := m.take(ctx, step); err != nil {
			return err
		}
		change, needed := roster.Change{}, false
		if retirement, spare := trust.Retirement(self); spare && waited > retireUnprovenAfter {
			change, needed = retirement, true
		} else if self.Leads {
			change, needed = roster.Reseat(self, others)
		}
		if step.Action != roster.Stay || needed && m.reseat(ctx, self, change) {
			continue
		}
		rest := busyRound
		if self.Serving() && !slices.ContainsFunc(others, func(r roster.Report) bool { return !r.Serving() }) {
			rest = idleRound
		}
		wait.For(ctx, rest)
	}
	return nil
}

func (m *member) reserveRoom() {
	if m.replica == nil {
		return
	}
	if err := m.replica.ReserveRoom(); err != nil {
		m.Log.Debug("cannot reserve room for the database", "error", err) // CheckRoom notices a full disk
	}
}

func (m *member) next(self roster.Report, others []roster.Report) roster.Step {
	switch full := m.disk.CheckRoom(m.replica != nil); {
	case full != nil && m.replica != nil:
		return roster.Step{Action: roster.Leave, Why: full.Error()}
	case full != nil:
		m.update(func() { m.self.Stage = roster.Unfit })
		return roster.Step{Action: roster.Stay, Why: full.Error()}
	case self.Stage == roster.Unfit:
		m.wait()
		return roster.Step{Action: roster.Stay}
	case m.replica != nil && m.replica.Stopped():
		return roster.Step{Action: roster.Leave, Why: "this member's etcd has stopped"}
	}
	return roster.Next(self, others)
}

func (m *member) take(ctx context.Context, step roster.Step) error {
	if step.Action != roster.Stay {
		m.Log.Info("taking a step", "action", step.Action, "why", step.Why)
	}
	switch step.Action {
	case roster.Found:
		return m.found(ctx)
	case roster.Join:
		m.join(step.Leader)
	case roster.Leave:
		m.replica.Stop()
		m.wait()
	}
	return nil
}

// wait draws a fresh ticket. No replica may be running.
func (m *member) wait() {
	position, err := m.disk.Position()
	if err == nil {
		err = m.disk.Tidy()
	}
	if err != nil {
		m.Log.Error("the disk is damaged", "error", err)
	}
	m.update(func() {
		m.replica = nil
		m.self = roster.Report{Addr: m.Addr, Members: m.members, Ticket: rand.Text(), Stage: roster.Waiting, Disk: position}
		m.noteLapsedRestore()
	})
}

func (m *member) found(ctx context.Context) error {
	cluster := newCluster(m.self.Disk)
	m.update(func() { m.self.Stage, m.self.Cluster = roster.Founding, cluster })
	records, err := m.disk.Records(ctx)
	if err != nil {
		return fmt.Errorf("%w (if the disk is damaged, empty %s; the store then goes by the other members' disks)", err, m.Data)
	}
	r, err := m.disk.Found(ctx, cluster, m.seat(), records)
	if err != nil {
		return err
	}
	m.update(func() { m.replica = r })
	m.Log.Warn("founded a new incarnation", "incarnation", cluster.Incarnation, "records", len(records))
	return nil
}

// newCluster takes the epoch from the clock where it can, so that of two
// clusters with one origin the later ranks higher. Only the choice of disk
// depends on that.
func newCluster(origin roster.Position) roster.Cluster {
	return roster.Cluster{Incarnation: rand.Text(), Epoch: max(origin.Epoch+1, time.Now().UnixMilli()), Origin: origin}
}

func (m *member) join(leader roster.Report) {
	m.update(func() { m.self.Stage, m.self.Cluster = roster.Learning, leader.Cluster })
	r, err := m.disk.Join(m.seat(), leader)
	if err != nil {
		m.Log.Info("will try another seat", "error", err)
		m.wait()
		return
	}
	m.update(func() { m.replica = r })
}

func (m *member) seat() roster.Seat { return roster.Seat{Addr: m.Addr, Ticket: m.self.Ticket} }

// mature moves the member on to the stage that its replica has reached. The
// replica is kept on disk before it can take part in a write for a client.
func (m *member) mature(ctx context.Context) error {
	if m.replica == nil {
		return nil
	}
	self := m.report()
	was := self.Stage
	self.Stage = roster.Mature(self, m.replica.CaughtUp())
	if was == roster.Learning && self.Stage == roster.CaughtUp || was == roster.Founding && self.Stage == roster.Voting {
		if err := m.disk.Keep(m.replica); err != nil {
			return err
		}
	}
	if self.Stage != was { // so that it never serves a revoked caller, even for a moment
		m.distrust(m.replica.Peek(ctx, ledgerv1.RevokedKey))
	}
	served := self.Served || self.Serving()
	if served != self.Served {
		m.Log.Info("serving", "incarnation", self.Cluster.Incarnation)
	}
	m.update(func() { m.self.Stage, m.self.Served = self.Stage, served })
	return nil
}

// reseat is the leader's share of a round, and reports whether it made a change.
func (m *member) reseat(ctx context.Context, self roster.Report, change roster.Change) bool {
	var err error
	if change.Edit == roster.Promote && self.Stage == roster.Founding {
		err = m.disk.Keep(m.replica) // the new voter may serve before this member's next round
	}
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, reseatTimeout)
		defer cancel()
		err = m.replica.Reseat(ctx, change)
	}
	m.Log.Info("changing a seat", "edit", change.Edit, "member", change.Seat.Addr, "error", err)
	return err == nil
}

func (m *member) update(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
}

func (m *member) explain(step roster.Step) {
	if step.Why != m.self.Trouble && step.Why != "" && step.Action == roster.Stay {
		m.Log.Info("not serving", "why", step.Why)
	}
	m.update(func() { m.self.Trouble = step.Why })
}

func (m *member) health() error {
	if self := m.report(); !self.Serving() {
		return fmt.Errorf("this member is %s, and not serving: %s", self.Stage, self.Trouble)
	}
	return nil
}
