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

	sending   sync.Mutex                         // keeps what is sent in order; held to change these six
	sent      atomic.Uint64                      // the place that it has been sent up to
	asked     atomic.Uint64                      // the last place that it was asked to confirm
	hostList  atomic.Pointer[location.HostList]  // as it has been sent
	rightList atomic.Pointer[location.RightList] // likewise
	dropped   atomic.Uint32                      // likewise
	plain     *plainSpeaker                      // nil unless it is a third party, which only sendBacklog serves

	catchingUp atomic.Bool // it has asked for the table
	caughtUp   atomic.Bool // it has been sent all that came before its place in the log
	refresh    atomic.Bool // a third party has asked for all its routes again
	confirmed  atomic.Uint64
	audit      atomic.Pointer[peerAudit] // that it has yet to finish answering

	recompared bool   // the receiving goroutine's
	left       uint64 // the place up to which the log is known to have left this machine; sendKnocks's
}

// A sendFunc sends whole messages, or reports that it has not.
type sendFunc func(messages []byte) bool

// serve returns when the session has ended.
func (r *Reflector) serve(s *session.Session) {
	p := &peer{Session: s, r: r, backlogged: make(chan struct{}, 1), jitterShare: rand.Float64()}
	p.hostList.Store(noHosts)
	p.rightList.Store(noRights)
	if !s.Speaker.Ferry {
		p.plain = newPlainSpeaker(s.Addr, evpn.Sender{Cluster: r.config.Addr, AS: s.Speaker.AS})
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
	if p.catchingUp.Load() && !p.caughtUp.Load() {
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
	p.left = r.log.Load().end()
	p.sent.Store(p.left)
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
	case evpn.RouteRefresh:
		p.refresh.Store(true)
	case evpn.Holding, evpn.Audited:
		return p.hearAudit(m)
	}
	return nil
}

// isOwed reports whether the peer has anything to be sent.
func (p *peer) isOwed() bool {
	return p.sent.Load() < p.due() || p.lacksHosts() || p.lacksRights() || p.lacksDropped() || p.mustAsk() || p.mustAudit()
}

// offer sends what the peer is owed, as far as that takes no waiting, and returns
// how much it sent.
func (p *peer) offer() (sent fleet.Bytes) {
	if p.plain != nil || !p.sending.TryLock() {
		wait.Wake(p.backlogged)
		return 0
	}
	defer p.sending.Unlock()
	all := p.sendOwed(func(messages []byte) bool {
		taken := p.Offer(messages)
		if taken {
			sent += fleet.Bytes(len(messages))
		}
		return taken
	})
	if !all {
		wait.Wake(p.backlogged)
	}
	return sent
}

// sendOwed reports whether send took all that the peer is owed. Questions follow the log,
// so that the peer has heard what they ask about. The caller holds sending.
func (p *peer) sendOwed(send sendFunc) bool {
	return p.sendHosts(send) && p.sendLog(send) && p.sendRights(send) && p.sendDropped(send) && p.sendConfirm(send) && p.sendAudit(send)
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
			p.sendRefresh()
			p.sending.Unlock()
		}
		p.sending.Lock()
		p.sendOwed(p.sendUpdates)
		p.sendFloodRoutes()
		p.sending.Unlock()
	}
}

// sendFloodRoutes brings a third party's type-3 routes up to date. The caller holds sending.
func (p *peer) sendFloodRoutes() {
	if p.plain == nil || !p.caughtUp.Load() {
		return
	}
	p.r.mu.Lock()
	arrivals, keyless := p.r.registry.arrivals(), p.r.keyless()
	p.r.mu.Unlock()
	p.plain.floods.noteKeyless(keyless)
	p.plain.floods.noteArrivals(arrivals)
	p.send(p.plain.floods.updates(&p.plain.told, time.Now()))
}

// sendRefresh answers all requests since the last call at once. The caller holds sending.
func (p *peer) sendRefresh() {
	if !p.refresh.Swap(false) {
		return
	}
	for updates := p.plain.repeat(); len(updates) > 0 && p.Err() == nil; {
		some := evpn.Cut(updates, maxWrite)
		p.send(some)
		updates = updates[len(some):]
	}
}

func (p *peer) send(messages []byte) bool { return p.Send(messages) == nil }

// sendUpdates waits for the peer, and translates for a third party. The caller holds sending.
func (p *peer) sendUpdates(updates []byte) bool {
	if p.plain != nil {
		updates = p.plain.translate(updates, time.Now())
	}
	return p.send(updates)
}

// due is the place up to which the peer may be sent the log.
func (p *peer) due() uint64 {
	if lag := p.r.lag.Load(); lag != nil {
		return lag.due(time.Now(), p.jitterShare)
	}
	return p.r.log.Load().end()
}

// sendLog reports whether send took all of the log that is due. The caller holds sending.
func (p *peer) sendLog(send sendFunc) bool {
	p.skipProbe()
	log := p.r.log.Load()
	updates, kept := log.between(p.sent.Load(), p.due())
	if !kept {
		return p.skipTo(log.end(), send)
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

// skipTo has a peer that is further behind than the log goes compare its table again. Only
// a peer that cannot do so within its session loses the session. The caller holds sending.
func (p *peer) skipTo(place uint64, send sendFunc) bool {
	if !p.caughtUp.Load() {
		p.End(errBehind)
		return false
	}
	p.catchingUp.Store(false)
	if !send(evpn.AppendRecompare(nil)) {
		return false
	}
	p.caughtUp.Store(false)
	p.sent.Store(place)
	return true
}

// mustAsk reports whether it is time for a Confirm.
func (p *peer) mustAsk() bool {
	wanted := p.r.wanted.Load()
	return p.asked.Load() < wanted && wanted <= p.sent.Load() && p.caughtUp.Load() && p.Speaker.Ferry
}

// sendConfirm reports false if send would not take the question. The caller holds sending.
func (p *peer) sendConfirm(send sendFunc) bool {
	if !p.mustAsk() {
		return true
	}
	place := p.sent.Load()
	if !send(evpn.AppendMark(nil, evpn.Confirm, place)) {
		return false
	}
	p.asked.Store(place)
	return true
}

// confirms reports whether the peer has installed the log up to a place. Of a
// third party, the most that can be known is that its kernel has the bytes.
func (p *peer) confirms(place uint64) bool {
	if p.Speaker.Ferry {
		return p.confirmed.Load() >= place
	}
	return p.caughtUp.Load() && p.sent.Load() >= place && p.Delivered()
}
