package simulation

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/rules"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A modelStore is one map in place of a replicated database. The real store's rules decide
// which writes it takes. Like all the models it needs no lock, since no goroutine is interrupted.
type modelStore struct {
	ledgerv1.UnimplementedLedgerHandler
	w        *world
	identity *pki.Identity
	process  *process

	down, slow int // how many faults make it so

	incarnations int
	revision     int64
	records      map[string]*ledgerv1.Record
	history      []*ledgerv1.Record
	written      wait.News

	// The same records, decoded for the rules.
	hosts map[string]fleet.Host
	vms   map[string]fleet.VM
}

func newStore(w *world) *modelStore {
	s := &modelStore{w: w, identity: must.Get(w.authority.Identity(pki.Store, "store")), process: w.newProcess(0)}
	_, s.process.handler = ledgerv1.NewLedgerHandler(s)
	s.begin(nil)
	return s
}

func (s *modelStore) incarnation() string { return fmt.Sprintf("%06d", s.incarnations) }

// begin starts a new incarnation with these records.
func (s *modelStore) begin(records map[string]*ledgerv1.Record) {
	s.incarnations++
	s.revision = 1
	s.history = nil
	s.records = map[string]*ledgerv1.Record{}
	s.hosts = map[string]fleet.Host{}
	s.vms = map[string]fleet.VM{}
	for key, record := range records {
		s.put(&ledgerv1.Record{Key: key, Value: record.Value, Revision: s.revision})
	}
	s.written.Tell()
}

func (s *modelStore) put(record *ledgerv1.Record) {
	s.records[record.Key] = record
	if len(record.Value) == 0 {
		delete(s.records, record.Key)
	}
	if name, isHost := strings.CutPrefix(record.Key, ledgerv1.HostPrefix); isHost {
		decodeInto(s.hosts, name, record.Value)
	}
	if name, isVM := strings.CutPrefix(record.Key, ledgerv1.VMPrefix); isVM {
		decodeInto(s.vms, name, record.Value)
	}
}

func decodeInto[T any](table map[string]T, name string, value []byte) {
	var record T
	delete(table, name)
	if json.Unmarshal(value, &record) == nil {
		table[name] = record
	}
}

// A replica is the model, as the real store's rules see it.
type replica struct{ *modelStore }

func (s replica) Read(_ context.Context, keys []string) (*ledgerv1.ReadResponse, error) {
	found := &ledgerv1.ReadResponse{Incarnation: s.incarnation(), Revision: s.revision}
	for _, key := range keys {
		record := s.records[key]
		found.Records = append(found.Records, &ledgerv1.Record{Key: key, Value: record.GetValue(), Revision: record.GetRevision()})
	}
	return found, nil
}

func (s replica) Write(ctx context.Context, changes []*ledgerv1.Change) (*ledgerv1.ReadResponse, error) {
	var keys []string
	met := true
	for _, change := range changes {
		old := change.Old
		now := s.records[old.Key]
		keys = append(keys, old.Key)
		met = met && bytes.Equal(old.Value, now.GetValue()) && (old.Revision == 0 || now == nil || old.Revision == now.GetRevision())
	}
	if !met {
		return s.Read(ctx, keys)
	}
	s.revision++
	for _, change := range changes {
		if change.Value != nil {
			record := &ledgerv1.Record{Key: change.Old.Key, Value: change.Value, Revision: s.revision}
			s.w.checkWrite(record, func() { s.put(record) })
			s.history = append(s.history, record)
		}
	}
	s.written.Tell()
	return nil, nil
}

func (s *modelStore) page(records []*ledgerv1.Record, prefixes []string) *ledgerv1.ReadResponse {
	page := &ledgerv1.ReadResponse{Incarnation: s.incarnation(), Revision: s.revision}
	for _, record := range records {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(record.Key, prefix) }) {
			page.Records = append(page.Records, record)
		}
	}
	return page
}

func (s *modelStore) List(_ context.Context, req *connect.Request[ledgerv1.ListRequest], out *connect.ServerStream[ledgerv1.ReadResponse]) error {
	page := s.page(slices.Collect(maps.Values(s.records)), req.Msg.Prefixes)
	slices.SortFunc(page.Records, func(a, b *ledgerv1.Record) int { return strings.Compare(a.Key, b.Key) })
	return out.Send(page)
}

// Watch lags behind the writes, so that a controller which forgets to wait for it is found out.
func (s *modelStore) Watch(ctx context.Context, req *connect.Request[ledgerv1.WatchRequest], out *connect.ServerStream[ledgerv1.ReadResponse]) error {
	for sent := req.Msg.Revision; wait.For(ctx, s.delay()); {
		if s.incarnation() != req.Msg.Incarnation {
			return connect.NewError(connect.CodeOutOfRange, errors.New("the store has begun again"))
		}
		first, _ := slices.BinarySearchFunc(s.history, sent+1, func(r *ledgerv1.Record, revision int64) int { return int(r.Revision - revision) })
		sent = s.revision
		if err := out.Send(s.page(s.history[first:], req.Msg.Prefixes)); err != nil {
			return err
		}
		select {
		case <-s.written.Next():
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// delay is how long a write takes.
func (s *modelStore) delay() time.Duration {
	if s.slow > 0 {
		return s.w.dice.between(20*time.Millisecond, 400*time.Millisecond)
	}
	return s.w.dice.between(500*time.Microsecond, 5*time.Millisecond)
}

// A storeLink is one node's connection to the store.
type storeLink struct {
	ledgerv1.LedgerClient // for the streams
	store                 *modelStore
	caller                pki.Peer
	route                 *route // nil for a host, whose calls take no time
}

func (s *modelStore) clientForHost(name string) *ledger.Client {
	return ledger.Over(s.identity, storeLink{store: s, caller: pki.Peer{Role: pki.Host, Name: name}})
}

func (s *modelStore) clientForController(name string, connected func() bool) *ledger.Client {
	r := &route{
		w: s.w, open: func() bool { return connected() && s.down == 0 }, server: func() *process { return s.process },
		annotate: func(ctx context.Context) context.Context { return ctx },
	}
	streams := ledgerv1.NewLedgerClient(r.client(), "http://store")
	return ledger.Over(s.identity, storeLink{streams, s, pki.Peer{Role: pki.Controller, Name: name}, r})
}

func (l storeLink) cross(ctx context.Context) error {
	if l.route == nil {
		return nil
	}
	return l.route.cross(ctx)
}

func (l storeLink) Read(ctx context.Context, req *connect.Request[ledgerv1.ReadRequest]) (*connect.Response[ledgerv1.ReadResponse], error) {
	if err := l.cross(ctx); err != nil {
		return nil, err
	}
	found, err := replica{l.store}.Read(ctx, req.Msg.Keys)
	if err == nil && l.route != nil {
		found.Boot, found.UptimeNs = "boot", int64(time.Since(l.store.w.began))
	}
	return connect.NewResponse(found), err
}

// Write takes effect once the request has arrived, even if its caller has died since.
func (l storeLink) Write(ctx context.Context, req *connect.Request[ledgerv1.WriteRequest]) (*connect.Response[ledgerv1.WriteResponse], error) {
	if err := l.cross(ctx); err != nil {
		return nil, err
	}
	if l.route != nil {
		time.Sleep(l.store.delay())
	}
	var found *ledgerv1.ReadResponse
	write, err := rules.Check(l.store.identity, l.caller, req.Msg)
	if err == nil {
		found, err = write.Apply(ctx, replica{l.store}, l.store.incarnation())
	}
	if isMade := err == nil && found == nil; isMade && l.route != nil && l.store.w.afterWrite != nil {
		l.store.w.afterWrite(l.caller.Name, req.Msg.Changes)
	}
	if refusal := new(connect.Error); errors.As(err, &refusal) {
		return nil, connect.NewWireError(refusal.Code(), errors.New(refusal.Message()))
	}
	return connect.NewResponse(&ledgerv1.WriteResponse{Found: found}), l.cross(ctx)
}
