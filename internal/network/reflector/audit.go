package reflector

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/reflector/reflectorv1"
	"github.com/tallowmere/ferry/internal/pki"
)

var errAudited = errors.New("an audit found the peer's table behind the ledger")

// An audit is the ledger's routes at one moment, and how endpoints differ from them.
type audit struct {
	digest   location.Digest
	buckets  [location.Buckets][]location.Route
	want     map[location.Key]location.Route
	question []byte // the digest, as a message

	mu       sync.Mutex
	answered []netip.Addr
	found    map[difference][]netip.Addr
}

// A difference has the zero Route for what is missing.
type difference struct {
	key location.Key
	has location.Route
}

// A peerAudit is one peer's part in an audit. The peer lists the buckets that
// differ, one after the other.
type peerAudit struct {
	*audit
	asked  atomic.Bool
	done   chan struct{}
	bucket int
	unseen map[location.Key]bool // of that bucket
	found  map[location.Key]location.Route
}

func (r api) Audit(ctx context.Context, _ *reflectorv1.AuditRequest) (*reflectorv1.AuditResponse, error) {
	r.auditing.Lock()
	defer r.auditing.Unlock()
	if err := errors.Join(r.Ready(), r.mirror.Sync(ctx)); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	a := r.newAudit()
	answering, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for _, p := range r.allPeers() {
		if p.Speaker.Ferry && p.Peer.Role != pki.Reflector && p.caughtUp.Load() {
			if answer := p.enrollIn(a); answer != nil {
				asking.Go(func() { p.awaitAnswer(answering, answer) })
			}
		}
	}
	r.wakeSendWorkers()
	asking.Wait()

	// An endpoint may be ahead only because a VM has moved meanwhile.
	if err := r.mirror.Sync(ctx); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return r.conclude(a), nil
}

func (r *Reflector) newAudit() *audit {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := &audit{want: make(map[location.Key]location.Route, len(r.registry.vms)), found: make(map[difference][]netip.Addr)}
	for key, rec := range r.registry.vms {
		route, firm := r.registry.fact(rec)
		if !firm {
			// It will not be judged. This is the best guess at keeping its bucket quiet.
			if route, firm = r.routes.table.Get(key); !firm {
				continue
			}
		}
		a.want[key] = route
		a.digest.Toggle(route)
		a.buckets[route.Bucket()] = append(a.buckets[route.Bucket()], route)
	}
	a.question = evpn.AppendDigest(nil, evpn.Audit, &a.digest)
	return a
}

// enrollIn has the peer asked with the next sweep. It returns nil for a peer that has yet
// to answer an earlier audit.
func (p *peer) enrollIn(a *audit) *peerAudit {
	pa := &peerAudit{audit: a, done: make(chan struct{}), bucket: -1, found: make(map[location.Key]location.Route)}
	if !p.audit.CompareAndSwap(nil, pa) {
		return nil
	}
	return pa
}

func (p *peer) mustAudit() bool {
	pa := p.audit.Load()
	return pa != nil && !pa.asked.Load()
}

// sendAudit reports false if send would not take the question. The caller holds sending.
func (p *peer) sendAudit(send sendFunc) bool {
	pa := p.audit.Load()
	if pa == nil || pa.asked.Load() {
		return true
	}
	pa.asked.Store(send(pa.question))
	return pa.asked.Load()
}

func (p *peer) awaitAnswer(ctx context.Context, pa *peerAudit) {
	select {
	case <-pa.done:
	case <-p.Done():
	case <-ctx.Done():
	}
}

func (p *peer) hearAudit(m evpn.Message) error {
	pa := p.audit.Load()
	if pa == nil {
		return evpn.ErrOutOfTurn
	}
	if m.Type == evpn.Audited {
		p.audit.Store(nil)
		pa.finish(p.Addr)
		return nil
	}
	bucket, routes, err := evpn.DecodeHolding(m.Body)
	if err == nil {
		pa.hear(bucket, routes)
	}
	return err
}

func (pa *peerAudit) hear(bucket int, routes []location.Route) {
	if bucket != pa.bucket {
		pa.finishBucket()
		pa.bucket, pa.unseen = bucket, make(map[location.Key]bool)
		for _, want := range pa.buckets[bucket] {
			pa.unseen[want.Key] = true
		}
	}
	for _, has := range routes {
		delete(pa.unseen, has.Key)
		if has != pa.want[has.Key] {
			pa.note(has.Key, has)
		}
	}
}

func (pa *peerAudit) finishBucket() {
	for key := range pa.unseen {
		if _, elsewhere := pa.found[key]; !elsewhere {
			pa.note(key, location.Route{})
		}
	}
}

func (pa *peerAudit) note(key location.Key, has location.Route) {
	if _, known := pa.found[key]; known || len(pa.found) < maxDifferences {
		pa.found[key] = has
	}
}

func (pa *peerAudit) finish(endpoint netip.Addr) {
	defer close(pa.done)
	pa.finishBucket()
	pa.mu.Lock()
	defer pa.mu.Unlock()
	pa.answered = append(pa.answered, endpoint)
	limit := max(maxDifferences, len(pa.audit.found)+differencesPerEndpoint)
	for key, has := range pa.found {
		d := difference{key, has}
		if endpoints, known := pa.audit.found[d]; known || len(pa.audit.found) < limit {
			pa.audit.found[d] = append(endpoints, endpoint)
		}
	}
}

// conclude reports the differences that no move explains. It ends the session of
// an endpoint that is behind, which then catches up in the ordinary way.
func (r *Reflector) conclude(a *audit) *reflectorv1.AuditResponse {
	r.mu.Lock()
	defer r.mu.Unlock()
	a.mu.Lock()
	defer a.mu.Unlock()

	resp := &reflectorv1.AuditResponse{Endpoints: numbersOf(a.answered)}
	for d, endpoints := range a.found {
		rec, known := r.registry.vms[d.key]
		want, firm := r.registry.fact(rec)
		unsettled := rec.next != "" && d.has.Sequence == rec.sequence+1
		if known && (!firm || unsettled || want != a.want[d.key]) {
			continue
		}
		if !known && d.has.Deleted() && r.isForgotten(d.has) { // the endpoint has yet to hear that from another reflector
			continue
		}
		found := &reflectorv1.Difference{Vm: rec.name, Endpoints: numbersOf(endpoints)}
		if known {
			found.Want = messageOf(want)
		}
		if d.has.Key == d.key {
			found.Has = messageOf(d.has)
		}
		resp.Differences = append(resp.Differences, found)
		for _, addr := range endpoints {
			if p := r.peers[addr]; p != nil && known && want.Beats(d.has) {
				p.End(errAudited)
			}
		}
	}
	return resp
}

func numbersOf(addrs []netip.Addr) []uint32 {
	numbers := make([]uint32, len(addrs))
	for i, addr := range addrs {
		numbers[i] = numberOf(addr)
	}
	return numbers
}
