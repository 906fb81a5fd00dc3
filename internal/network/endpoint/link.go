package endpoint

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/session"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A link is an endpoint's connection to one reflector, over session after session.
type link struct {
	*Endpoint
	reflector netip.Addr
	standby   bool
	dialer    session.Redialer
	session   atomic.Pointer[session.Session] // the latest
	current   atomic.Bool                     // a session is up, and has caught up
	dropped   atomic.Uint32                   // as this session has given it: see hearDropped

	// unsent has the last route of each VM that was advertised or withdrawn since
	// the reflector was told. It is nil between sessions. Endpoint.mu guards it.
	unsent map[location.Key]location.Route
	wake   chan struct{}

	// Only the receiving goroutine uses these.
	heard    []location.Route  // and not yet learned
	hostList location.HostList // as this session has given it

	rightList    location.RightList    // likewise
	rightChanges location.RightChanges // that it is in the middle of giving
}

func newLink(e *Endpoint, reflector netip.Addr, standby bool) *link {
	return &link{Endpoint: e, reflector: reflector, standby: standby, wake: make(chan struct{}, 1)}
}

func (l *link) run(ctx context.Context) {
	unreachable := wait.Backoff{First: firstRetry, Last: lastRetry}
	unserved := wait.Backoff{First: firstRetry, Last: lastUnservedRetry}
	for logged := false; ; {
		began := time.Now()
		s, err := l.dial(ctx)
		if err == nil {
			l.session.Store(s)
			err = l.serve(s)
		}
		if !l.standby {
			wait.Wake(l.firstChoiceFailed)
		}
		backoff := &unserved
		if errors.Is(err, session.ErrUnreachable) {
			unserved.Reset()
			backoff = &unreachable
		}
		if l.current.Load() {
			l.lastHeard.Store(new(time.Now()))
			l.current.Store(false)
			unreachable.Reset()
			unserved.Reset()
			logged = false
		}
		if !logged && ctx.Err() == nil {
			l.config.Log.Warn("no session; forwarding goes on as it was", "reflector", l.reflector, "error", err)
			logged = true
		}
		if !wait.For(ctx, backoff.Next()-time.Since(began)) {
			return
		}
	}
}

// handleDatagrams ends each session that its reflector knocks for, so that the link
// opens a new one. It also learns the routes that have bypassed a session.
func (e *Endpoint) handleDatagrams(ctx context.Context) {
	err := session.HearDatagrams(ctx, netip.AddrPortFrom(e.config.Addr, fleet.RoutePort), func(from netip.Addr, datagram []byte) {
		for _, l := range e.links {
			if s := l.session.Load(); s != nil {
				e.hearBypassed(s.HandleDatagram(from, datagram))
			}
		}
	})
	if ctx.Err() == nil {
		e.config.Log.Warn("after a cut, routes may take a second longer to arrive", "error", err)
	}
}

// hearBypassed leaves any failure to the session, which brings the same messages later.
func (e *Endpoint) hearBypassed(messages []byte) {
	for m, size, _ := evpn.Next(messages); size > 0; m, size, _ = evpn.Next(messages) {
		messages = messages[size:]
		if m.Type != evpn.Update {
			continue
		}
		if routes, _, err := evpn.DecodeUpdate(nil, m.Body); err == nil {
			e.mu.Lock()
			_ = e.learn(slices.DeleteFunc(routes, e.mayBeForgotten)...)
			e.mu.Unlock()
		}
	}
}

func (l *link) dial(ctx context.Context) (*session.Session, error) {
	if l.config.Identity == nil {
		return l.dialer.Dial(ctx, evpn.Speaker{ID: l.config.Addr, Hold: plainHold}, netip.AddrPortFrom(l.reflector, evpn.Port), nil)
	}
	local := evpn.Speaker{ID: l.config.Addr, Ferry: true, Standby: l.standby}
	return l.dialer.Dial(ctx, local, netip.AddrPortFrom(l.reflector, fleet.RoutePort), l.config.Identity.ClientTLS(pki.Reflector, ""))
}

// serve returns, with the reason, once the session has ended and is quiet.
func (l *link) serve(s *session.Session) error {
	l.mu.Lock()
	l.unsent = maps.Clone(l.own)
	l.mu.Unlock()

	select {
	case <-l.synced:
		s.ExpectRepair()
	default:
	}
	l.hostList = location.HostList{}
	l.rightList = location.RightList{}
	l.rightChanges = location.RightChanges{}
	told := make(chan struct{})
	go func() {
		defer close(told)
		l.sendLoop(s)
	}()
	err := s.Receive(func(m evpn.Message) error { return l.hear(s, m) })
	<-told
	l.dropped.Store(0)

	l.mu.Lock()
	l.unsent = nil
	l.mu.Unlock()
	return err
}

// sendLoop keeps the reflector informed of this host's VMs, and asks it once for the
// routes that this table lacks.
//
// Until the table has been filled, only one session at a time may ask. The next
// then finds little that differs, which halves the bytes of a cold start.
func (l *link) sendLoop(s *session.Session) {
	synced, download := l.synced, l.download
	var stopDeferring <-chan struct{}
	switch {
	case !s.Speaker.Ferry:
		synced, download = nil, nil // it sends its table unasked
	case l.standby && l.startedEmpty:
		stopDeferring, download = l.deferToFirstChoice(), nil
	}
	for messages := evpn.AppendEndOfRIB(l.appendUnsent(nil)); s.Send(messages) == nil; {
		select {
		case <-stopDeferring:
			stopDeferring, download, messages = nil, l.download, nil
			continue
		case <-s.Done():
			return
		case <-l.wake:
			s.Hurry()
			messages = l.appendUnsent(nil)
			continue
		case download <- struct{}{}:
			defer func() { <-l.download }()
		case <-synced:
		}
		synced, download, stopDeferring = nil, nil, nil
		messages = l.catchup()
	}
}

// deferToFirstChoice returns a channel that is closed once a standby link may download
// the whole table: when the other link has failed again, or has had its time. Otherwise
// the reflector that is ready first would have to send every table of a cold start.
func (e *Endpoint) deferToFirstChoice() <-chan struct{} {
	select {
	case <-e.firstChoiceFailed: // that failure may be from before the reflectors started
	default:
	}
	over := make(chan struct{})
	go func() {
		defer close(over)
		select {
		case <-e.firstChoiceFailed:
		case <-e.synced:
		case <-time.After(firstChoiceWait):
		}
	}()
	return over
}

func (e *Endpoint) queueOnLinks(r location.Route) {
	for _, l := range e.links {
		if l.unsent != nil {
			l.unsent[r.Key] = r
			wait.Wake(l.wake)
		}
	}
}

func (l *link) appendUnsent(b []byte) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	var advertised []location.Route
	for key, r := range l.unsent {
		if _, here := l.own[key]; here || r.Host != l.config.Addr {
			advertised = append(advertised, r)
		} else {
			b = evpn.AppendWithdrawal(b, r)
		}
	}
	clear(l.unsent)
	return evpn.AppendRoutes(b, advertised, netip.Addr{})
}

func (e *Endpoint) catchup() []byte {
	e.mu.Lock()
	defer e.mu.Unlock()
	digest := e.table.Digest()
	return evpn.AppendDigest(nil, evpn.Catchup, &digest)
}

// hear installs every route before it takes any other message. That is what
// makes an answer to Confirm true: a route that could not be installed has
// ended the session.
func (l *link) hear(s *session.Session, m evpn.Message) error {
	switch m.Type {
	case evpn.Update:
		return l.hearUpdate(s, m.Body)
	case evpn.Hosts:
		return l.hearHosts(m.Body)
	case evpn.Rights:
		return l.hearRights(m.Body)
	case evpn.Outlived:
		return l.noteOutlived()
	case evpn.Dropped:
		return l.hearDropped(m.Body)
	case evpn.Recompare:
		return s.Send(l.catchup())
	case evpn.Confirm:
		mark, err := evpn.DecodeMark(m.Body)
		if err != nil {
			return err
		}
		return s.Send(evpn.AppendMark(nil, evpn.Confirmed, mark))
	case evpn.Audit:
		want, err := evpn.DecodeDigest(m.Body)
		if err != nil {
			return err
		}
		answer, err := l.answerAudit(want)
		if err != nil {
			return err
		}
		return s.Send(answer)
	}
	return nil
}

// hearUpdate lets routes gather while more updates are in hand, since the table
// takes many at once for little more than one.
func (l *link) hearUpdate(s *session.Session, body []byte) (err error) {
	var whole bool
	if l.heard, whole, err = evpn.DecodeUpdate(l.heard, body); err == nil && s.More(evpn.Update) && !whole {
		return nil
	}
	l.mu.Lock()
	err = errors.Join(err, l.learn(l.heard...))
	l.mu.Unlock()
	l.heard = l.heard[:0]
	if !whole || err != nil {
		return err
	}
	if err := l.noteWhole(l.hostList.Incarnation); err != nil {
		return err
	}
	s.EndWhenCut()
	l.current.Store(true)
	l.markSynced()
	return nil
}
