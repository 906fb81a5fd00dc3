package reflector

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/knownbug"
)

// An arrival is a write on a simulated link.
type arrival struct {
	at  time.Time // zero if its peer is dead
	now *time.Time
}

func (a arrival) Delivered() bool { return !a.at.IsZero() && !a.now.Before(a.at) }

func TestAWindowFillsTheLinkAndKeepsItsQueueShort(t *testing.T) {
	const writes, roundTrip = 4000, 500 * time.Microsecond
	tests := []struct {
		name   string
		link   fleet.Rate
		bytes  fleet.Bytes
		dead   func(peer int) bool
		within time.Duration // beyond the link's own time
	}{
		{"one route on a thin link", 50 * fleet.Mbit, 212, nil, 0},
		{"one route on a very thin link", 2 * fleet.Mbit, 212, nil, 0},
		{"a batch on a thin link", 50 * fleet.Mbit, 1500, nil, 0},
		{"one route on a fast link", 10 * fleet.Gbit, 212, nil, 5 * time.Millisecond},
		{"a rack's routes on a fast link", 10 * fleet.Gbit, 48 * fleet.KiB, nil, 5 * time.Millisecond},
		{"half the peers are dead", 50 * fleet.Mbit, 212, func(peer int) bool { return peer%2 == 0 }, 0},
		{"one peer in a hundred is alive", 10 * fleet.Gbit, 212, func(peer int) bool { return peer%100 != 99 }, windowTimeout},
	}
	for _, test := range tests {
		var w window
		start := time.Unix(1e9, 0)
		now, linkFree := start, start
		for peer := range writes {
			for !w.hasRoom(now) {
				now = now.Add(windowPoll)
			}
			// The first window is sent before the link's speed is known.
			if queue := linkFree.Sub(now); queue > 45*time.Millisecond && fleet.Bytes(peer)*test.bytes > 2*maxHeadroom {
				t.Fatalf("%s: the queue has grown to %v", test.name, queue)
			}
			linkFree = now.Add(max(linkFree.Sub(now), 0) + test.link.Time(test.bytes))
			write := arrival{linkFree.Add(roundTrip), &now}
			if test.dead != nil && test.dead(peer) {
				write.at = time.Time{}
			}
			w.add(write, test.bytes, now)
		}
		if idle := linkFree.Sub(start) - writes*test.link.Time(test.bytes); idle > test.within {
			t.Errorf("%s: the link was idle for %v", test.name, idle)
		}
		if got := w.speed.rate(); test.link < fleet.Gbit && (got < 0.95*test.link || got > 1.05*test.link) {
			t.Errorf("%s: the link was measured at %s", test.name, got.Bits())
		}
	}
}

// Several workers share the window. One of them makes a write, and is held up before it can say so.
func TestAWriteThatIsNotedLateVouchesForNoLaterOnes(t *testing.T) {
	const writes, link, bytes, heldUp = 200, 2500 * fleet.Mbit / 1000, 335, 100
	var w window
	now := time.Unix(1e9, 0)
	made := make([]write, writes)
	for i := range made {
		made[i] = write{to: arrival{now.Add(link.Time(fleet.Bytes(i+1) * bytes)), &now}, at: now.Add(time.Duration(i) * time.Microsecond)}
	}
	for _, write := range slices.Concat(made[:heldUp], made[heldUp+1:], made[heldUp:heldUp+1]) {
		w.add(write.to, bytes, write.at)
	}
	for w.hasTail(now) {
		now = now.Add(windowPoll)
	}
	if got := w.speed.rate(); got > 1.1*link {
		t.Errorf("a link of %s was measured at %s", link.Bits(), got.Bits())
	}
}

func TestAWindowDoesNotFloodALinkWhoseAcknowledgementsAreLate(t *testing.T) {
	var w window
	start := time.Unix(1e9, 0)
	var sent fleet.Bytes
	for now := start; now.Sub(start) < time.Second; now = now.Add(windowPoll) {
		for w.hasRoom(now) {
			w.add(arrival{now: &now}, 1000, now)
			sent += 1000
		}
	}
	if sent > 3*maxHeadroom {
		t.Errorf("%v was sent in a second in which nothing was acknowledged", sent)
	}
}

// The link is fast. A route spends as long on its way to the reflector as the acknowledgements do.
func TestASweepDoesNotWaitWhileEveryWayBackIsSlow(t *testing.T) {
	const peers, wayBack = 4000, 250 * time.Millisecond
	var w window
	now := time.Unix(1e9, 0)
	var took time.Duration
	for range 3 { // so that the window has had time to learn
		began := now
		for range peers {
			for !w.hasRoom(now) {
				now = now.Add(windowPoll)
			}
			w.add(arrival{now.Add(wayBack), &now}, 212, now)
		}
		took = wayBack + now.Sub(began)
		for w.hasTail(now) {
			now = now.Add(windowPoll)
		}
	}
	if took > promised {
		t.Errorf("a route takes %v to reach the last peer", took)
	}
}

func TestASlowWayBackNeitherFloodsAThinLinkNorLeavesItIdle(t *testing.T) {
	const peers, bytes, wayBack = 4000, 1000, 100 * time.Millisecond
	for _, link := range []fleet.Rate{20 * fleet.Mbit, 50 * fleet.Mbit, 200 * fleet.Mbit} {
		var w window
		now := time.Unix(1e9, 0)
		for sweep := range 5 {
			began, linkFree := now, now
			for range peers {
				for !w.hasRoom(now) {
					now = now.Add(windowPoll)
				}
				if queue := linkFree.Sub(now); queue > wayBack {
					t.Fatalf("%s, sweep %d: the queue has grown to %v", link.Bits(), sweep, queue)
				}
				linkFree = now.Add(max(linkFree.Sub(now), 0) + link.Time(bytes))
				w.add(arrival{linkFree.Add(wayBack), &now}, bytes, now)
			}
			if idle := linkFree.Sub(began) - peers*link.Time(bytes); sweep > 0 && idle > wayBack/10 {
				t.Errorf("%s, sweep %d: the link was idle for %v", link.Bits(), sweep, idle)
			}
			for w.hasTail(now) {
				now = now.Add(windowPoll)
			}
			if got := w.speed.rate(); got < 0.9*link || usableSpeed*got > link {
				t.Errorf("%s, sweep %d: the link was measured at %s", link.Bits(), sweep, got.Bits())
			}
			now = now.Add(time.Second)
		}
	}
}

// sweep sends so many bytes to 4,000 peers, over a link that needs perWrite for each.
func (w *window) sweep(now *time.Time, bytes fleet.Bytes, perWrite time.Duration) (pace float64) {
	const peers = 4000
	*now = now.Add(time.Second)
	linkFree := *now
	for range peers {
		for !w.hasRoom(*now) {
			*now = now.Add(windowPoll)
		}
		linkFree = now.Add(max(linkFree.Sub(*now), 0) + perWrite)
		w.add(arrival{linkFree, now}, bytes, *now)
	}
	for w.hasTail(*now) {
		*now = now.Add(windowPoll)
	}
	return w.pace(peers, *now)
}

func TestSmallSweepsLowerThePaceOnlyIfTheLinkHasSlowed(t *testing.T) {
	const one, fifty, perPacket, thin = writeOverhead + updateSize, writeOverhead + 50*updateSize, 10 * time.Microsecond, 50 * fleet.Mbit
	var w window
	now := time.Unix(1e9, 0)
	w.sweep(&now, fifty, perPacket)
	for range 5 {
		if pace := w.sweep(&now, one, perPacket); pace < amplePace {
			t.Fatalf("a link that carries 50 moves in 40 ms has a pace of %.0f", pace)
		}
	}
	for _, bytes := range []fleet.Bytes{one, fifty, one, one} {
		if pace, want := w.sweep(&now, bytes, thin.Time(bytes)), movesPerSecond(thin, 4000); pace > 1.1*want {
			t.Errorf("after writes of %v, a thin link has a pace of %.1f, want %.1f", bytes, pace, want)
		}
	}
}

// Only the reflectors tell endpoints of a route, so it can be no quicker than their links.
func TestARouteDoesNotWaitForAReflectorsThinLink(t *testing.T) {
	bug := knownbug.Expect(t, 56, "a route takes")
	defer bug.End()
	const peers, link, bytes = 4000, 2 * fleet.Mbit, writeOverhead + updateSize
	var w window
	start := time.Unix(1e9, 0)
	now, linkFree := start, start
	for range peers {
		for !w.hasRoom(now) {
			now = now.Add(windowPoll)
		}
		linkFree = now.Add(max(linkFree.Sub(now), 0) + link.Time(bytes))
		w.add(arrival{linkFree, &now}, bytes, now)
	}
	if took := linkFree.Sub(start); took > promised {
		bug.Errorf("a route takes %v to reach the last peer", took)
	}
}

// The last writes of each sweep are found to have arrived only when the next sweep looks.
func TestTheTimeBetweenSweepsIsNotTakenForASlowLink(t *testing.T) {
	const peers = 10
	var w window
	now := time.Unix(1e9, 0)
	for range 5 {
		now = now.Add(time.Second)
		for range peers {
			w.add(arrival{now.Add(time.Millisecond), &now}, 212, now)
		}
		w.hasTail(now)
	}
	if pace := movesPerSecond(w.speed.rate(), peers); pace < 300 {
		t.Errorf("an idle network of %d peers carries %.1f moves a second", peers, pace)
	}
}

func TestThePaceThatALinkAllows(t *testing.T) {
	route := location.Route{IP: netip.MustParseAddr("100.64.0.1"), Host: addrNamed("A"), Sequence: 2}
	if size := len(evpn.AppendRoutes(nil, []location.Route{route}, addrNamed("B"))); size != updateSize {
		t.Errorf("an update has %d bytes, and updateSize is %d", size, updateSize)
	}
	for link, want := range map[fleet.Rate]int{10 * fleet.Mbit: 1, 50 * fleet.Mbit: 5, 10 * fleet.Gbit: 1798} {
		if got := int(movesPerSecond(link, 4000)); got != want {
			t.Errorf("%s to 4,000 peers carries %d moves a second, want %d", link.Bits(), got, want)
		}
	}
}

func TestOnlyAQueueShowsALinksLimit(t *testing.T) {
	for queued, want := range map[bool]fleet.Rate{true: 10_000, false: maxUnprovenSpeed * 10_000} {
		var s speedometer
		now := time.Unix(1e9, 0)
		s.add(1e6, time.Millisecond, false, now)
		s.add(1000, time.Second/10, queued, now.Add(2*probeAfter))
		if got := s.rate(); got < 0.9*want || got > 1.1*want {
			t.Errorf("queued is %v, and the rate %v; want %v", queued, got, want)
		}
	}
}

func TestThePaceIsMeasuredWithoutAMoveAndWithoutOneReflector(t *testing.T) {
	r := newRig(t)
	one, two := r.reflector(Config{}), r.reflector(Config{})
	r.host("a", one, two)
	one.stop()
	r.eventually("the pace is known", func() bool { return r.client(one, two).Pace(t.Context(), 0) > 0 })
	two.stop()
	if pace := r.client(one, two).Pace(t.Context(), 0); pace != 0 {
		t.Errorf("with no reflector the pace is %v", pace)
	}
}

func TestAPeerThatFallsBehindTheLogKeepsItsSession(t *testing.T) {
	r := newRig(t)
	s := r.reflector(Config{})
	h := r.host("a", s)
	session := s.allPeers()[0]

	session.sending.Lock() // as if the network were full
	var last location.Route
	for sequence := uint32(1); s.log.Load().end() < 2*logSize; sequence++ {
		last = flood(s, addrNamed("A"), 2000, sequence)
	}
	session.sending.Unlock()
	h.awaits(last)
	if err := session.Err(); err == errBehind {
		t.Errorf("the session has ended: %v", err)
	}
}

func TestDownloadsKeepToTheirShareWhileSweepsWait(t *testing.T) {
	const update, piece = 212, 12 * fleet.KiB
	var s shares
	var swept, downloaded fleet.Bytes
	now := time.Unix(1e9, 0)
	for range 100_000 {
		s.sweepWaited = now
		for s.admitDownload(piece, now) {
			downloaded += piece
		}
		s.noteSweep(update)
		swept += update
	}
	if share := float64(swept) / float64(swept+downloaded); share < usableSpeed-0.01 || share > usableSpeed+0.01 {
		t.Errorf("sweeps had %.2f of the link, want %v", share, usableSpeed)
	}
	for range 100 {
		if !s.admitDownload(piece, now.Add(2*sweepPriority)) {
			t.Fatal("a download had to wait although no sweep did")
		}
	}
}

func TestOnlyAWorkerThatKeepsSweepingRests(t *testing.T) {
	const took = 60 * time.Millisecond
	var duty dutyCycle
	now := time.Unix(1e9, 0)
	sweep := func() time.Duration {
		rest := duty.restAfter(now, now.Add(took))
		now = now.Add(took + rest)
		return rest
	}
	for range 3 {
		for number := range 100 {
			rest := sweep()
			if number < 8 && rest != 0 || number >= 10 && rest != took {
				t.Fatalf("sweep %d of a run is followed by a rest of %v", number, rest)
			}
		}
		now = now.Add(time.Second)
	}
}

func TestARouteDoesNotWaitForTheRestOfAProbe(t *testing.T) {
	r := newRig(t)
	s := r.reflector(Config{})
	r.host("a", s)
	p := s.allPeers()[0]
	p.sending.Lock() // as if the sweep had yet to reach it
	defer p.sending.Unlock()
	for s.probed.Load() == nil {
		s.probeIfIdle(t.Context())
	}
	flood(s, addrNamed("A"), 1, 1)
	var sent []byte
	p.sendLog(func(messages []byte) bool {
		sent = append(sent, messages...)
		return true
	})
	if routes := len(updatesIn(sent)); routes == 0 || len(sent) > routes {
		t.Errorf("the peer was sent %d bytes, of which %d were routes", len(sent), routes)
	}
}

func TestProbesGrowOnlyAsFarAsAJobNeeds(t *testing.T) {
	const peers, perPacket = 4000, 20 * time.Microsecond
	for wanted, probes := range map[float64]int{0: 1, 20: 1, 100: 3, 2400: 4} {
		var w window
		var pace float64
		now, sent := time.Unix(1e9, 0), 0
		for moves := probeMoves; moves > 0; moves = w.largerProbe(peers, wanted, now) {
			pace = w.sweep(&now, fleet.Bytes(writeOverhead+moves*updateSize), perPacket)
			sent++
		}
		if sent != probes || pace < min(wanted, amplePace) {
			t.Errorf("%v moves a second were wanted, and %d probes showed %.0f; want %d probes", wanted, sent, pace, probes)
		}
	}
}

type tablePiece struct{ arrival }

func (tablePiece) isDownload() {}

func TestEarlierDownloadsDoNotHideThatTheLinkHasSlowed(t *testing.T) {
	const one, thin = writeOverhead + updateSize, 50 * fleet.Mbit
	var w window
	now := time.Unix(1e9, 0)
	for range 4000 {
		w.add(tablePiece{arrival{now, &now}}, maxWrite, now)
		now = now.Add(300 * time.Microsecond)
		w.hasTail(now)
	}
	if pace, want := w.sweep(&now, one, thin.Time(one)), movesPerSecond(thin, 4000); pace > 1.1*want {
		t.Errorf("a thin link has a pace of %.1f, want %.1f", pace, want)
	}
}
