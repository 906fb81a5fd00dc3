package store

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"slices"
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
	pollTimeout    = 500 * time.Millisecond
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

func (m *member) serveReport(w http.ResponseWriter, _ *http.Request) {
	json.NewEncoder(w).Encode(m.report())
}

// poll gathers the reports of the other members that answer in time. One with
// another list of members has another idea of a majority, and is left out.
func (m *member) poll(ctx context.Context) (others []roster.Report) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, addr := range m.members {
		if addr == m.Addr {
			continue
		}
		wg.Go(func() {
			if report, err := Ask(ctx, m.peers, addr); err == nil && slices.Equal(report.Members, m.members) && report.Stage != roster.Unfit {
				mu.Lock()
				defer mu.Unlock()
				others = append(others, report)
			}
		})
	}
	wg.Wait()
	return others
}

// Ask gets a member's report, through a client for the role of the store.
func Ask(ctx context.Context, client *http.Client, addr netip.Addr) (report roster.Report, err error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, daemon.URL(addr, fleet.StorePort)+reportPath, nil)
	if err != nil {
		return report, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return report, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxReportBytes))
	if err != nil {
		return report, err
	}
	if json.Unmarshal(body, &report) != nil || report.Addr != addr {
		return roster.Report{}, fmt.Errorf("the member at %s answered %s: %s", addr, resp.Status, body)
	}
	return report, nil
}
