package storetest

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// A Memory serves the ledger with no disk and no socket, either of which
// would keep a test's own clock from running. It has none of the real store's rules.
type Memory struct {
	ledgerv1.UnimplementedLedgerHandler

	mu          sync.Mutex
	incarnation string
	revision    int64
	history     []*ledgerv1.Record
	changed     chan struct{} // closed at the next write or wipe

	boot   string // of its machine; empty for a member that tells no uptime
	booted time.Time
	ahead  time.Duration // of its uptime, once the controllers' clocks have been put back
}

func NewMemory() *Memory {
	return &Memory{incarnation: rand.Text(), changed: make(chan struct{})}
}

// Reboot gives the store a machine that has just booted.
func (m *Memory) Reboot() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.boot, m.booted = rand.Text(), time.Now().Add(m.ahead)
}

// SetUptimeAhead is for a test that puts the controllers' clocks back.
func (m *Memory) SetUptimeAhead(by time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ahead = by
}

// Wipe drops the records, and begins a new incarnation.
func (m *Memory) Wipe() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.incarnation, m.history = rand.Text(), nil
	m.advance()
}

// Restart keeps the records, under a new incarnation.
func (m *Memory) Restart() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.incarnation = rand.Text()
	m.advance()
}

func (m *Memory) advance() {
	m.revision++
	close(m.changed)
	m.changed = make(chan struct{})
}

func (m *Memory) read(keys []string) *ledgerv1.ReadResponse {
	found := &ledgerv1.ReadResponse{Incarnation: m.incarnation, Revision: m.revision}
	for _, key := range keys {
		latest := &ledgerv1.Record{Key: key}
		for _, record := range m.history {
			if record.Key == key {
				latest = record
			}
		}
		found.Records = append(found.Records, latest)
	}
	return found
}

// since is every change under the prefixes after a revision, and word of the next.
func (m *Memory) since(revision int64, prefixes []string) (*ledgerv1.ReadResponse, <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	page := m.read(nil)
	for _, record := range m.history {
		if record.Revision > revision && slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(record.Key, p) }) {
			page.Records = append(page.Records, record)
		}
	}
	return page, m.changed
}

func (m *Memory) Read(_ context.Context, req *connect.Request[ledgerv1.ReadRequest]) (*connect.Response[ledgerv1.ReadResponse], error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	found := m.read(req.Msg.Keys)
	if m.boot != "" {
		found.Boot, found.UptimeNs = m.boot, int64(time.Since(m.booted)+m.ahead)
	}
	return connect.NewResponse(found), nil
}

func (m *Memory) Write(_ context.Context, req *connect.Request[ledgerv1.WriteRequest]) (*connect.Response[ledgerv1.WriteResponse], error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var keys []string
	for _, change := range req.Msg.Changes {
		keys = append(keys, change.Old.Key)
	}
	found := m.read(keys)
	if req.Msg.Incarnation != m.incarnation || !slices.EqualFunc(req.Msg.Changes, found.Records, expects) {
		return connect.NewResponse(&ledgerv1.WriteResponse{Found: found}), nil
	}
	m.advance()
	for _, change := range req.Msg.Changes {
		if change.Value != nil {
			m.history = append(m.history, &ledgerv1.Record{Key: change.Old.Key, Value: change.Value, Revision: m.revision})
		}
	}
	return connect.NewResponse(&ledgerv1.WriteResponse{}), nil
}

func expects(change *ledgerv1.Change, found *ledgerv1.Record) bool {
	return bytes.Equal(change.Old.Value, found.Value) && (change.Old.Revision == 0 || len(found.Value) == 0 || change.Old.Revision == found.Revision)
}

func (m *Memory) List(_ context.Context, req *connect.Request[ledgerv1.ListRequest], out *connect.ServerStream[ledgerv1.ReadResponse]) error {
	page, _ := m.since(0, req.Msg.Prefixes)
	latest := map[string]*ledgerv1.Record{}
	for _, record := range page.Records {
		latest[record.Key] = record
	}
	page.Records = nil
	for _, key := range slices.Sorted(maps.Keys(latest)) {
		if len(latest[key].Value) > 0 {
			page.Records = append(page.Records, latest[key])
		}
	}
	return out.Send(page)
}

func (m *Memory) Watch(ctx context.Context, req *connect.Request[ledgerv1.WatchRequest], out *connect.ServerStream[ledgerv1.ReadResponse]) error {
	for revision := req.Msg.Revision; ; {
		page, changed := m.since(revision, req.Msg.Prefixes)
		if page.Incarnation != req.Msg.Incarnation {
			return connect.NewError(connect.CodeOutOfRange, errors.New("the store has been wiped"))
		}
		if err := out.Send(page); err != nil {
			return err
		}
		select {
		case <-changed:
			revision = page.Revision
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
