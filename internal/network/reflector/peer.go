package reflector

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/session"
	"github.com/tallowmere/ferry/internal/system/wait"
)

var (
	errReplaced = errors.New("the peer has opened a newer session")
	errBehind   = errors.New("the peer is too far behind, and must catch up from the table")
)

// A peer is one session, and a place in the log.
//
// While it keeps up, its sendWorker serves it. When it cannot take what is offered,
// the waiting is done by a goroutine of its own, sendBacklog.
type peer struct {
	*session.Session
	r           *Reflector
	backlogged  chan struct{} // wakes sendBacklog
	jitterShare float64       // its share of a lag's jitter

	sending  sync.Mutex         // keeps what is sent in order; held to change these four
	sent     atomic.Uint64      // the place that it has been sent up to
	asked    uint64             // the last place that it was asked to confirm
	hostList *location.HostList // as it has been sent
	plain    *plainSpeaker      // nil unless it is a third party, which only sendBacklog serves

	caughtUp  atomic.Bool // it has been sent all that came before its session
	confirmed atomic.Uint64
	audit     atomic.Pointer[peerAudit] // that it has yet to finish answering

	catchingUp, recompared bool // the receiving goroutine's
}

// serve returns when the session has ended.
func (r *Reflector) serve(s *session.Session) {
	p := &peer{Session: s, r: r, backlogged: make(chan struct{}, 1), jitterShare: rand.Float64(), hostList: noHosts}
	if !s.Speaker.Ferry {
		p.plain = newPlainSpeaker(r.config.Addr)
	}
	worker := r.join(p)
	defer r.leave(p, worker)

	go p.sendBacklog()
	go s.EndIfRevoked(r.config.Identity)
	if !s.Speaker.Ferry {
		if err := p.catchUp(nil); err != nil {
			s.End(err)
		}
	}
	err := s.Receive(p.hear)
	r.metrics.ended.Inc()
	if p.catchingUp && !p.caughtUp.Load() {
		r.metrics.interrupted.Inc()
		r.config.Log.Info("a session ended before its peer had caught up", "peer", s.Addr, "error", err)
	}
	r.config.Log.Debug("a session ended", "peer", s.Addr, "error", err)
}

func (r *Reflector) join(p *peer) *sendWorker {
	r.mu.Lock()
	defer r.mu.Unlock()
	if old := r.peers[p.Addr]; old != nil {
		old.End(errReplaced)
	}
	r.peers[p.Addr] = p
	p.sent.Store(r.log.Load().end())
	r.joined++
	worker := r.workers[r.joined%len(r.workers)]
	worker.add(p)
	return worker
}

func (r *Reflector) leave(p *peer, worker *sendWorker) {
	worker.remove(p)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.peers[p.Addr] == p {
		delete(r.peers, p.Addr)
	}
}

func (p *peer) hear(m evpn.Message) error {
	switch m.Type {
	case evpn.Update:
		claims, _, err := evpn.DecodeUpdate(nil, m.Body)
		p.r.hear(p.Addr, claims)
		return err
	case evpn.Catchup:
		digest, err := evpn.DecodeDigest(m.Body)
		if err != nil {
			return err
		}
		return p.catchUp(digest)
	case evpn.Confirmed:
		place, err := evpn.DecodeMark(m.Body)
		p.confirmed.Store(min(place, p.r.log.Load().end()))
		return err
	case evpn.Holding, evpn.Audited:
		return p.hearAudit(m)
	}
	return nil
}

// offer sends the log up to a place, as far as that takes no waiting, and
// returns how much it sent.
func (p *peer) offer(to uint64) fleet.Bytes {
	if p.plain != nil || !p.sending.TryLock() {
		wait.Wake(p.backlogged)
		return 0
	}
	defer p.sending.Unlock()
	from := p.sent.Load()
	if !p.sendLog(to, p.Offer) || p.mustAsk() {
		wait.Wake(p.backlogged)
	}
	return fleet.Bytes(p.sent.Load() - from)
}

// sendBacklog does all that may have to wait for the peer, until the session ends.
func (p *peer) sendBacklog() {
	var withdrawals <-chan time.Time
	if p.plain != nil {
		withdrawals = time.Tick(routeOverlap)
	}
	for {
		select {
		case <-p.Done():
			return
		case <-p.backlogged:
		case now := <-withdrawals:
			p.sending.Lock()
			p.send(p.plain.withdrawals(now))
			p.sending.Unlock()
		}
		p.sending.Lock()
		p.sendHosts()
		p.sendLog(newest, p.sendUpdates)
		if p.mustAsk() {
			p.asked = p.sent.Load()
			p.send(evpn.AppendMark(nil, evpn.Confirm, p.asked))
		}
		p.sending.Unlock()
	}
}

func (p *peer) send(messages []byte) bool { return p.Send(messages) == nil }

// sendUpdates sends a part of the log or the table. The caller holds sending.
func (p *peer) sendUpdates(updates []byte) bool {
	if p.plain != nil {
		updates = p.plain.translate(updates, time.Now())
	}
	return p.send(updates)
}

// sendLog sends the log up to a place, and reports whether send took all of it.
// The caller holds sending.
func (p *peer) sendLog(to uint64, send func([]byte) bool) bool {
	log := p.r.log.Load()
	if lag := p.r.lag.Load(); lag != nil {
		to = min(to, lag.due(time.Now(), p.jitterShare))
	}
	updates, ok := log.between(p.sent.Load(), to)
	if !ok {
		p.End(errBehind)
		return false
	}
	for len(updates) > 0 {
		some := evpn.Cut(updates, maxWrite)
		if !send(some) {
			return false
		}
		p.sent.Add(uint64(len(some)))
		updates = updates[len(some):]
	}
	return true
}

// mustAsk reports whether it is time for a Confirm. The caller holds sending.
func (p *peer) mustAsk() bool {
	wanted := p.r.wanted.Load()
	return p.asked < wanted && wanted <= p.sent.Load() && p.caughtUp.Load() && p.Speaker.Ferry
}

// confirms reports whether the peer has installed the log up to a place. Of a
// third party, the most that can be known is that its kernel has the bytes.
func (p *peer) confirms(place uint64) bool {
	if p.Speaker.Ferry {
		return p.confirmed.Load() >= place
	}
	return p.caughtUp.Load() && p.sent.Load() >= place && p.Delivered()
}
