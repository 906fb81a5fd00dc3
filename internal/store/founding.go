package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/replica"
	"github.com/tallowmere/ferry/internal/store/roster"
)

const (
	recordsPath = "/records"
	waivePath   = "/waive"

	// WaiverLasts is how long an operator's word holds, if the store has not begun by then.
	WaiverLasts = time.Minute

	// fetchTimeout is a guess at far more than a former member needs to read and send its records.
	fetchTimeout = 5 * time.Minute
)

func (m *member) found(ctx context.Context, step roster.Step) error {
	cluster := newCluster(step.Cluster, slices.Index(m.members, m.Addr))
	if err := m.disk.WriteMemo(replica.Memo{LastEpoch: cluster.Epoch, Attempts: m.disk.Memo().Attempts + 1}); err != nil {
		return err
	}
	m.update(func() { m.self.Stage, m.self.Cluster, m.self.LastEpoch = roster.Founding, cluster, cluster.Epoch })
	records, err := m.recordsOf(ctx, step.Source)
	if err != nil {
		return err
	}
	r, err := m.disk.Found(ctx, cluster, m.seat(), records)
	if err != nil {
		return err
	}
	m.update(func() { m.replica = r })
	m.Log.Warn("founded a new incarnation", "incarnation", cluster.Incarnation, "records", len(records), "waived", m.self.Waived)
	return m.disk.WriteMemo(replica.Memo{LastEpoch: cluster.Epoch})
}

// newCluster names a cluster, and takes its epoch from the clock where it can, for people to read.
// The last digit is the founder's place in the list of members, so that two rivals never share an epoch.
func newCluster(c roster.Cluster, place int) roster.Cluster {
	epoch := max(c.Epoch, time.Now().UnixMilli())
	for epoch%10 != int64(place) {
		epoch++
	}
	if c.WholeSince == c.Epoch {
		c.WholeSince = epoch
	}
	if c.Origin.Backup == c.Epoch {
		c.Origin.Backup, c.Origin.Waiver.Epoch = epoch, epoch
	}
	c.Incarnation, c.Epoch = rand.Text(), epoch
	return c
}

// hear takes from a poll what a waiting member must remember.
func (m *member) hear(others []roster.Report) {
	if m.self.Stage != roster.Waiting {
		return
	}
	m.noteLastRestore(others)
	epoch, sameList := roster.Heard(m.self, others), true
	for _, r := range others {
		sameList = sameList && slices.Equal(r.Members, m.members)
		// That store may later be out of sight, if the member that it shares with this list loses its own.
		if known := sorted(slices.Concat(m.self.KnownMembers, r.Members)); r.Serving() && !slices.Equal(known, m.self.KnownMembers) {
			m.noteMembers(known)
		}
		if r.HasTakenOverFrom(m.self) { // a start with the same list names those again
			m.saveMembers(slices.DeleteFunc(slices.Clone(m.self.KnownMembers), func(a netip.Addr) bool {
				return slices.Contains(m.members, a) && !slices.Contains(r.Members, a)
			}))
		}
	}
	if epoch > m.self.LastEpoch {
		if err := m.disk.WriteMemo(replica.Memo{LastEpoch: epoch}); err != nil {
			m.Log.Debug("cannot note the epoch", "error", err) // nor will it be able to take a seat
			epoch = m.self.LastEpoch
		}
	}
	// A store with another list may go on from this disk, which must then not found one too.
	m.update(func() {
		m.self.LastEpoch, m.self.Witnesses, m.self.Intact = epoch, roster.Tickets(others), m.self.Intact && sameList
	})
}

// recordsOf reads the disk from which a cluster is founded.
func (m *member) recordsOf(ctx context.Context, source roster.Report) (records []*ledgerv1.Record, err error) {
	if source.Disk.Epoch == 0 {
		return nil, nil
	}
	if source.Addr == m.Addr {
		return m.ownRecords(ctx, source.Disk)
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	body, err := request(ctx, m.peers, http.MethodGet, source.Addr, recordsPath+"?ticket="+source.Ticket, nil)
	if err != nil {
		return nil, fmt.Errorf("fetch the records of a former member: %w", err)
	}
	return records, json.Unmarshal(body, &records)
}

// ownRecords fails unless the disk is still the one that was compared with the others.
func (m *member) ownRecords(ctx context.Context, compared roster.Position) ([]*ledgerv1.Record, error) {
	m.reading.Lock()
	defer m.reading.Unlock()
	records, err := m.disk.Records(ctx)
	if err != nil {
		return nil, err
	}
	now, err := m.disk.Position()
	if now.Restored = compared.Restored; err == nil && now != compared { // a restore may have lapsed
		err = fmt.Errorf("%s has changed since the member read it", m.Data)
	}
	return records, err
}

// serveRecords hands this member's records to a store in which it is no longer listed.
func (m *member) serveRecords(w http.ResponseWriter, r *http.Request) {
	self := m.report()
	if self.Stage != roster.Waiting || self.Ticket != r.FormValue("ticket") {
		http.Error(w, "the member has moved on since its report", http.StatusConflict)
		return
	}
	records, err := m.ownRecords(r.Context(), self.Disk)
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	_ = json.NewEncoder(w).Encode(records) // the founder notices an answer that is cut short
}

// A waiver is an operator's word that the store may begin without some members' disks.
type waiver struct {
	without []netip.Addr
	until   time.Time
}

func (m *member) serveWaiver(w http.ResponseWriter, r *http.Request) {
	var without []netip.Addr
	if err := json.NewDecoder(io.LimitReader(r.Body, maxReportBytes)).Decode(&without); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	m.Log.Warn("an operator lets the store begin without some disks", "members", without)
	m.waiver.Store(&waiver{without, time.Now().Add(WaiverLasts)})
}

// noteWaiver shows the waiver in the report. It is for one beginning only.
func (m *member) noteWaiver() {
	var without []netip.Addr
	if w := m.waiver.Load(); w != nil && time.Now().Before(w.until) && !m.report().Serving() {
		without = w.without
	} else {
		m.waiver.CompareAndSwap(w, nil)
	}
	m.update(func() { m.self.Waived = without })
}

// Lacking lists the members for whose disks the store waits. It fails if the store is serving, or could
// not begin even without them. The client is a member's.
func Lacking(ctx context.Context, client *http.Client, members []netip.Addr) ([]netip.Addr, error) {
	var reports []roster.Report
	for asked, next := []netip.Addr(nil), members; len(next) > 0; { // a former member may name others
		reports, asked = append(reports, reportsOf(ctx, client, next)...), slices.Concat(asked, next)
		next = nil
		for _, r := range reports {
			next = slices.Concat(next, r.DiskMembers, r.KnownMembers)
		}
		next = slices.DeleteFunc(sorted(next), func(a netip.Addr) bool { return slices.Contains(asked, a) })
	}
	return roster.Lacking(sorted(members), reports)
}

func reportsOf(ctx context.Context, client *http.Client, addrs []netip.Addr) (reports []roster.Report) {
	for _, answer := range AskAll(ctx, client, addrs) {
		if answer.Err == nil {
			reports = append(reports, answer.Report)
		}
	}
	return reports
}

// Waive has the store begin without some members' disks, and returns once it serves. Writes
// that only those disks hold are lost. The client is a member's.
func Waive(ctx context.Context, client *http.Client, members, without []netip.Addr) error {
	ctx, cancel := context.WithTimeout(ctx, WaiverLasts)
	defer cancel()
	body, _ := json.Marshal(without)
	present := reportsOf(ctx, client, members)
	members = nil
	for _, r := range present {
		if _, err := request(ctx, client, http.MethodPost, r.Addr, waivePath, body); err != nil {
			return err
		}
		members = append(members, r.Addr)
	}
	for tick := time.Tick(idleRound); ctx.Err() == nil; <-tick {
		if slices.ContainsFunc(reportsOf(ctx, client, members), roster.Report.Serving) {
			return nil
		}
	}
	return errors.New("the store is not serving yet; `ferry store status` says why")
}

func request(ctx context.Context, client *http.Client, method string, addr netip.Addr, path string, body []byte) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, method, daemon.URL(addr, fleet.StorePort)+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("the member at %s answered %s: %s", addr, resp.Status, bytes.TrimSpace(answer))
	}
	return answer, err
}

func onlyMembers(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if daemon.Caller(r.Context()).Role != pki.Store {
			http.Error(w, "only a member of the store may ask this", http.StatusForbidden)
			return
		}
		serve(w, r)
	}
}
