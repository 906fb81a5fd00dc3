package store

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/store/replica"
	"github.com/tallowmere/ferry/internal/store/roster"
)

const (
	reportPath     = "/report"
	maxReportBytes = 1 << 16

	// A member polls again in a moment. An operator asks once, over new
	// connections, and must not take a slow member for one that has stopped.
	pollTimeout = 500 * time.Millisecond
	askTimeout  = 5 * time.Second
)

func (m *member) report() roster.Report {
	self, _ := m.state()
	return self
}

// state returns the member's report, and its replica unless it has none.
func (m *member) state() (roster.Report, *replica.Replica) {
	m.mu.Lock()
	self, r := m.self, m.replica
	m.mu.Unlock()
	if r != nil && !r.Stopped() {
		self.Seats, self.HasLeader, self.Leads = r.Seats(), r.HasLeader(), r.Leads()
		self.Committed = r.CommittedIndex()
	}
	return self, r
}

// outwardReport calls a member that is stuck unfit, so that the others do not wait for it. If it
// was only slow it carries on, and gives way to whatever they have done meanwhile.
func (m *member) outwardReport() roster.Report {
	self, r := m.state()
	if m.stuck() && !self.Serving() {
		if r != nil && self.Stage != roster.Learning { // it may have written since it last waited
			self.Disk, self.Unreadable = roster.Position{}, true
		}
		self.Trouble = fmt.Sprintf("this member has been %s for over %v without progress; check the disk of %s", self.Stage, stuckAfter, m.Data)
		self.Stage = roster.Unfit
	}
	return self
}

func (m *member) serveReport(w http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(w).Encode(m.outwardReport()) // the other member asks again
}

// poll gathers the reports of those at addrs that answer in time.
func (m *member) poll(ctx context.Context, addrs []netip.Addr) (others []roster.Report) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	for _, answer := range AskAll(ctx, m.peers, addrs) {
		// The client closes a revoked member's connection, but perhaps not at once.
		if answer.Err == nil && m.Identity.Trusts(answer.connection) == nil {
			others = append(others, answer.Report)
		}
	}
	return others
}

// An Answer is a member's report, or why there is none.
type Answer struct {
	roster.Report
	Err error

	connection tls.ConnectionState
}

// AskAll asks members for their reports all at once, through a client for the
// role of the store.
func AskAll(ctx context.Context, client *http.Client, addrs []netip.Addr) []Answer {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	answers := make([]Answer, len(addrs))
	var wg sync.WaitGroup
	for i, addr := range addrs {
		wg.Go(func() { answers[i] = ask(ctx, client, addr) })
	}
	wg.Wait()
	return answers
}

func ask(ctx context.Context, client *http.Client, addr netip.Addr) Answer {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, daemon.URL(addr, fleet.StorePort)+reportPath, nil)
	if err != nil {
		return Answer{Err: err}
	}
	resp, err := client.Do(req)
	if err != nil {
		return Answer{Err: err}
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxReportBytes))
	if err != nil {
		return Answer{Err: err}
	}
	var report roster.Report
	if json.Unmarshal(body, &report) != nil || report.Addr != addr {
		return Answer{Err: fmt.Errorf("the member at %s answered %s: %s", addr, resp.Status, body)}
	}
	return Answer{Report: report, connection: *resp.TLS}
}
