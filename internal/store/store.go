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
	"github.com/tallowmere/ferry/internal/pki/rebuilt"
	"github.com/tallowmere/ferry/internal/store/replica"
	"github.com/tallowmere/ferry/internal/store/roster"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const (
	// How often a member looks at the others, when all is well and when not.
	idleRound = 200 * time.Millisecond
	busyRound = 20 * time.Millisecond

	// reluctance is how long it waits before a step that may prove needless. A new
	// incarnation makes every host claim its VMs again, so it is worth avoiding.
	reluctance = 3 * time.Second

	// longestRound is the most that one look counts towards that. A longer one
	// says that this member stood still, and nothing about the others.
	longestRound = idleRound + pollTimeout

	// retireUnprovenAfter gives a member two polls to prove that it is not the one that
	// was revoked, and leaves time to retire it before the followers' reluctance ends.
	retireUnprovenAfter = reluctance / 3

	reseatTimeout = 2 * time.Second

	// stuckAfter is how long a member may write nothing, in one step or while it catches up, before
	// the others stop waiting for it. It is three times what a whole founding of 120,000 VMs took.
	stuckAfter = 10 * time.Second

	// slowestRead is a guess at the least of its database that a working member reads in a second.
	slowestRead = 8 * fleet.MiB

	// standAsideFor is how long a member that has failed to use its disk calls itself unfit. The
	// others begin to found a cluster in that time.
	standAsideFor = 12 * time.Second

	// One failure to take a seat is usual, and so is a power cut during a founding. These many in a row are not.
	maxFailedJoins      = 5
	maxFoundingAttempts = 3
)

type member struct {
	*daemon.Node
	members []netip.Addr
	disk    replica.Disk
	peers   *http.Client
	metrics metrics

	bulletin   atomic.Pointer[bulletin]
	stuckFor   atomic.Int64           // a time.Duration: see watchProgress
	timeToRead atomic.Int64           // a time.Duration: see watchDisk
	waiver     atomic.Pointer[waiver] // nil unless an operator has given one
	reading    sync.Mutex             // held to read the kept replica's records

	// Only Run's own goroutine writes these, so it alone reads them unlocked.
	mu      sync.Mutex
	self    roster.Report    // the parts that the replica does not know
	replica *replica.Replica // nil while waiting

	// Only Run's own goroutine uses these.
	kept        bool            // the disk keeps the running replica
	committed   uint64          // by that replica, a round ago
	lastRestore pki.LastRestore // see noteLastRestore
	failedJoins int
	failure     error // why the member stands aside
	failedAt    time.Time
}

func sorted(addrs []netip.Addr) []netip.Addr {
	return slices.Compact(slices.SortedFunc(slices.Values(addrs), netip.Addr.Compare))
}

// Run is the member at node.Addr, until ctx ends.
func Run(ctx context.Context, node *daemon.Node) error {
	members := sorted(node.Store)
	if !slices.Contains([]int{1, 3, 5}, len(members)) || !slices.Contains(members, node.Addr) {
		return fmt.Errorf("--store must list 1, 3 or 5 members, with this one (%s) among them; it lists %v", node.Addr, members)
	}
	m := &member{
		Node:    node,
		members: members,
		disk:    replica.Disk{Dir: node.Data, Certs: node.Certs, Identity: node.Identity, Members: members},
		peers:   daemon.Client(node.Identity, pki.Store, ""),
	}
	defer m.peers.CloseIdleConnections()
	m.self = roster.Report{Addr: m.Addr, Members: members, Ticket: rand.Text(), Stage: roster.Starting, Unreadable: true}
	m.publish(new(ledgerv1.StatusResponse))
	m.registerMetrics()
	node.Check(m.health)

	gate := rebuilt.NewGate(node.Identity, node.Certs, func(ctx context.Context, keys ...string) (*ledgerv1.ReadResponse, error) {
		return service{m}.attempt(ctx, func(ctx context.Context, r *replica.Replica) (*ledgerv1.ReadResponse, error) {
			return r.Read(ctx, keys)
		})
	})
	listener, err := node.Listen(fleet.StorePort)
	if err != nil {
		return err
	}
	admission, secure := newAdmission(m.metrics.shed), node.Identity.ServerTLS()
	secure.GetConfigForClient = admission.paceHandshake

	mux := http.NewServeMux()
	ledger := gate.Guard(newHandler(service{m}, admission))
	mux.HandleFunc("/"+ledgerv1.LedgerName+"/", func(w http.ResponseWriter, r *http.Request) {
		m.metrics.calls.Inc()
		ledger.ServeHTTP(w, r)
	})
	mux.HandleFunc("GET "+reportPath, m.serveReport)
	mux.HandleFunc("GET "+recordsPath, onlyMembers(m.serveRecords))
	mux.HandleFunc("POST "+waivePath, onlyMembers(m.serveWaiver))

	group, ctx := errgroup.WithContext(ctx)
	go m.announce(ctx)
	go m.watchProgress(ctx)
	go m.watchDisk(ctx)
	group.Go(func() error { return daemon.ServeTLS(ctx, listener, node.Identity, secure, mux) })
	group.Go(func() error { gate.Run(ctx); return nil })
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
	m.noteMembers(sorted(slices.Concat(m.members, m.Identity.RecallMembers(m.Certs))))
	m.lastRestore = m.Identity.RecallLastRestore(m.Certs)
	m.wait()
	if m.disk.Memo().Attempts >= maxFoundingAttempts {
		m.standAside(fmt.Errorf("this member ended %d times in a row while it read %s", maxFoundingAttempts, m.Data))
	}
	var trust roster.Trust
	var others []roster.Report
	var waited time.Duration // with a step that it is reluctant to take
	for looked := time.Now(); ctx.Err() == nil; {
		m.reserveRoom()
		m.trimHistory(ctx)
		m.noteSetAside()
		m.update(m.noteLapsedRestore)
		m.noteWaiver()
		if err := m.mature(ctx); err != nil {
			m.standAside(err)
		}
		self := m.report()
		m.noteProgress(self, others)
		revocations := m.Identity.Revocations().Count(pki.Store)
		others = m.poll(ctx, roster.ToPoll(self, others))
		step := m.next(self, others)
		m.hear(others)
		if leave, must := trust.Next(revocations, self, roster.Working(self, others)); must && step.Action == roster.Stay {
			step = leave
		}
		m.explain(step)
		waited, looked = waited+min(time.Since(looked), longestRound), time.Now()
		if !step.Reluctant {
			waited = 0
		} else if waited < reluctance {
			step.Action = roster.Stay
		}
		m.take(ctx, step)
		m.committed = self.Committed
		change, needed := roster.Change{}, false
		if retirement, spare := trust.Retirement(self); spare && waited > retireUnprovenAfter {
			change, needed = retirement, true
		} else if self.Leads {
			change, needed = roster.Reseat(self, others)
		}
		if step.Action != roster.Stay || needed && m.replica != nil && m.reseat(ctx, self, change) {
			continue
		}
		rest := busyRound
		if self.Serving() && !slices.ContainsFunc(roster.Working(self, others), func(r roster.Report) bool { return !r.Serving() }) {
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

func (m *member) trimHistory(ctx context.Context) {
	if !m.report().Serving() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, reseatTimeout)
	defer cancel()
	if err := m.replica.TrimHistory(ctx, historyStep); err != nil {
		m.Log.Warn("cannot drop old history", "error", err)
	}
}

func (m *member) noteSetAside() {
	dirs := m.disk.SetAside()
	m.update(func() { m.self.SetAside = dirs })
}

func (m *member) next(self roster.Report, others []roster.Report) roster.Step {
	switch unfit := m.checkFitness(others); {
	case unfit != nil && m.replica != nil:
		return roster.Step{Action: roster.Leave, Why: unfit.Error()}
	case unfit != nil:
		m.update(func() { m.self.Stage = roster.Unfit })
		return roster.Step{Action: roster.Stay, Why: unfit.Error()}
	case self.Stage == roster.Unfit:
		m.wait()
		return roster.Step{Action: roster.Stay}
	case m.replica != nil && m.replica.Stopped():
		return roster.Step{Action: roster.Leave, Why: "this member's etcd has stopped"}
	}
	return roster.Next(self, others)
}

func (m *member) take(ctx context.Context, step roster.Step) {
	if step.Action != roster.Stay {
		m.Log.Info("taking a step", "action", step.Action, "why", step.Why)
	}
	switch step.Action {
	case roster.Found:
		if err := m.found(ctx, step); err != nil && ctx.Err() == nil {
			m.standAside(err)
		}
	case roster.Join:
		m.join(step.Leader)
	case roster.Leave:
		m.wait()
	}
}

// wait stops the replica, if there is one, and draws a fresh ticket.
func (m *member) wait() { m.leave(roster.Waiting) }

func (m *member) leave(stage roster.Stage) {
	if m.replica != nil {
		m.replica.Stop()
	}
	next := roster.Report{Addr: m.Addr, Members: m.members, Ticket: rand.Text(), Stage: stage, Waived: m.self.Waived, KnownMembers: m.self.KnownMembers}
	var err error
	next.Disk, err = m.disk.Position()
	if next.Unreadable = err != nil; err == nil {
		err = m.disk.Tidy()
	}
	if err != nil {
		m.Log.Error("the disk is damaged", "error", err)
	}
	next.DiskMembers = m.disk.KeptMembers()
	next.LastEpoch = max(m.disk.Memo().LastEpoch, 1)
	next.Intact = m.self.Intact && next.Disk == m.self.Disk
	if m.kept {
		next.Intact = next.Disk.Epoch == m.self.Cluster.Epoch && next.Disk.Index >= m.committed
	}
	m.kept = false
	m.update(func() {
		m.replica, m.self = nil, next
		m.noteLapsedRestore()
	})
	m.stuckFor.Store(0)
}

func (m *member) join(leader roster.Report) {
	m.update(func() {
		m.self.Stage, m.self.Cluster, m.self.Witnesses = roster.Learning, leader.Cluster, leader.Witnesses
	})
	r, err := m.disk.Join(m.seat(), leader)
	if err == nil {
		m.update(func() { m.replica = r })
		m.failedJoins = 0
		return
	}
	if m.failedJoins++; m.failedJoins >= maxFailedJoins {
		m.standAside(err)
		return
	}
	m.Log.Info("will try another seat", "error", err)
	m.wait()
}

// keep makes the running replica the one that the disk keeps. The one before is set aside
// if it may hold a confirmed write that this one lacks.
func (m *member) keep() error {
	if m.kept {
		return nil
	}
	if m.self.Unreadable || !m.self.Cluster.Covers(m.self.Disk) {
		m.Log.Warn("setting aside a replica that may hold writes which the store lacks", "in", m.Data)
		if err := m.disk.Spare(m.replica); err != nil {
			return err
		}
	}
	if err := m.disk.Keep(m.replica); err != nil {
		return err
	}
	m.kept = true
	m.noteMembers(m.members) // the replica has all that any former member had
	return nil
}

// noteMembers sets the report's KnownMembers, for later processes too. A member that cannot
// write them goes on, since its disk names the former members as well.
func (m *member) noteMembers(known []netip.Addr) {
	m.saveMembers(known)
	m.update(func() { m.self.KnownMembers = known })
}

func (m *member) saveMembers(known []netip.Addr) {
	if slices.Equal(known, m.Identity.RecallMembers(m.Certs)) {
		return
	}
	if err := m.Identity.SaveMembers(m.Certs, known); err != nil {
		m.Log.Error("repair this before you change the members", "error", err)
	}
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
		if err := m.keep(); err != nil {
			return err
		}
	}
	if self.Stage != was { // so that it never serves a revoked caller, even for a moment
		m.readRevocations(ctx, m.replica)
	}
	served := self.Served || self.Serving()
	m.update(func() { m.self.Stage, m.self.Served = self.Stage, served })
	if served == self.Served {
		return nil
	}
	m.Log.Info("serving", "incarnation", self.Cluster.Incarnation)
	return m.disk.KeepServed(m.replica)
}

// reseat is the leader's share of a round, and reports whether it made a change.
func (m *member) reseat(ctx context.Context, self roster.Report, change roster.Change) bool {
	if change.Edit == roster.Promote && self.Stage == roster.Founding {
		if err := m.keep(); err != nil { // the new voter may serve before this member's next round
			m.standAside(err)
			return true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, reseatTimeout)
	defer cancel()
	err := m.replica.Reseat(ctx, change)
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
	if self := m.outwardReport(); !self.Serving() {
		return fmt.Errorf("this member is %s, and not serving: %s", self.Stage, self.Trouble)
	}
	return nil
}
