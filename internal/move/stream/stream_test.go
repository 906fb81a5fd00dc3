package stream

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/limits"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

type accepted struct {
	conn  *Conn
	from  string
	hello Hello
	err   error
}

// onOwnClock keeps the package's timeouts from running out on a machine that stalls.
func onOwnClock(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // go.dev/issue/78156
	synctest.Test(t, test)
}

// call has a caller of the given role dial r1h0, where a host of the given name
// listens.
func call(t *testing.T, role pki.Role, listening string) (*Conn, accepted, error) {
	return callWith(t, role, listening, Hello{Purpose: Offer})
}

func callWith(t *testing.T, role pki.Role, listening string, hello Hello) (*Conn, accepted, error) {
	authority := must.Get(pki.NewAuthority())
	caller, called := must.Get(authority.Identity(role, "r0h0")), must.Get(authority.Identity(pki.Host, listening))
	ours, theirs := net.Pipe()
	far := make(chan accepted)
	go func() {
		conn, from, heard, err := Accept(theirs, called)
		far <- accepted{conn, from, heard, err}
	}()
	near, err := sendHello(t.Context(), ours, caller, "r1h0", hello)
	other := <-far
	for _, conn := range []*Conn{near, other.conn} {
		if conn != nil {
			t.Cleanup(func() { conn.Close() })
		}
	}
	return near, other, err
}

func TestOnlyHostsConnectAndOnlyToTheHostTheyMean(t *testing.T) {
	onOwnClock(t, func(t *testing.T) {
		if _, far, _ := call(t, pki.Operator, "r1h0"); far.err == nil {
			t.Error("an operator was let in")
		}
		if _, _, err := call(t, pki.Host, "r1h1"); err == nil {
			t.Error("r1h1 passed for r1h0")
		}
	})
}

func TestAHostAgreesOnlyToFeaturesThatItKnows(t *testing.T) {
	onOwnClock(t, func(t *testing.T) {
		newer := append(format.Format{"from the future"}, format.Known...)
		if _, far, _ := callWith(t, pki.Host, "r1h0", Hello{Purpose: Offer, Format: newer}); far.err != nil || !slices.Equal(far.hello.Format, format.Known) {
			t.Errorf("a newer host's offer gave the format %q, and %v", far.hello.Format, far.err)
		}
		if _, far, _ := callWith(t, pki.Host, "r1h0", Hello{Purpose: Channel, Format: newer}); far.err == nil {
			t.Error("a channel of an unknown format was accepted")
		}
		for _, agreed := range []format.Format{nil, format.Known} {
			near, far, err := callWith(t, pki.Host, "r1h0", Hello{Purpose: Channel, Format: agreed})
			if err != nil || far.err != nil || !slices.Equal(near.Format(), agreed) || !slices.Equal(far.conn.Format(), agreed) {
				t.Errorf("a channel did not get the format %q: %v, %v", agreed, err, far.err)
			}
		}
	})
}

func TestALinkCarriesWordsAndNoticesSilence(t *testing.T) {
	onOwnClock(t, func(t *testing.T) {
		near, far, err := call(t, pki.Host, "r1h0")
		if err != nil || far.err != nil || far.from != "r0h0" {
			t.Fatal(err, far)
		}
		defer near.Close()
		link := NewLink(t.Context(), func(context.Context) (*Conn, error) { return far.conn, nil })
		far.conn.ExpectDevices()
		release := Message{Word: handover.Released, Passes: 3, Digest: 1<<64 - 1, Devices: bytes.Repeat([]byte{7}, 300_000)}
		if err := near.send(release, release.Devices); err != nil {
			t.Fatal(err)
		}
		if got := <-link.In; !reflect.DeepEqual(got, release) {
			t.Errorf("heard %v with %d bytes", got.Word, len(got.Devices))
		}
		// The near end has no link, and so sends no heartbeats.
		if _, ok := <-link.In; ok || !strings.Contains(context.Cause(link.Broken()).Error(), "no heartbeat") {
			t.Errorf("the link ended with %v", context.Cause(link.Broken()))
		}
	})
}

func TestAPatientLinkOutlastsALongSilenceAtBothEnds(t *testing.T) {
	onOwnClock(t, func(t *testing.T) {
		near, far, err := call(t, pki.Host, "r1h0")
		must.Do(t, errors.Join(err, far.err))
		link := NewLink(t.Context(), func(context.Context) (*Conn, error) { return far.conn, nil })
		go io.Copy(io.Discard, near)
		defer near.Close()
		must.Do(t, near.send(Message{Patient: new(true)}, nil))
		if time.Sleep(patientTimeout - time.Second); link.Broken().Err() != nil {
			t.Fatalf("a link that was asked for patience ended with %v", context.Cause(link.Broken()))
		}
		must.Do(t, near.send(Message{}, nil))
		link.SetPatient(false)
		if time.Sleep(2 * heartbeatTimeout); link.Broken().Err() == nil {
			t.Error("the link is still patient")
		}
	})
}

// Bug 674.
func TestALinkRidesOutACutOnlyWhileItIsToldTo(t *testing.T) {
	onOwnClock(t, func(t *testing.T) {
		near, far, err := call(t, pki.Host, "r1h0")
		must.Do(t, errors.Join(err, far.err))
		link := NewLink(t.Context(), func(context.Context) (*Conn, error) { return far.conn, nil })
		go io.Copy(io.Discard, near)
		defer near.Close()
		must.Do(t, near.send(Message{RidesOutCuts: new(true)}, nil))
		if time.Sleep(limits.Cut - time.Second); link.Broken().Err() != nil {
			t.Fatalf("the link ended with %v", context.Cause(link.Broken()))
		}
		must.Do(t, near.send(Message{RidesOutCuts: new(false)}, nil))
		if time.Sleep(2 * heartbeatTimeout); link.Broken().Err() == nil {
			t.Error("the link still rides out cuts")
		}
	})
}

// A source reads its link only during a handover. The answers to everything that it
// repeated in a late one arrive afterwards.
func TestALinkNoticesSilenceAfterRepeatedWordsThatNobodyReads(t *testing.T) {
	onOwnClock(t, func(t *testing.T) {
		near, far, err := call(t, pki.Host, "r1h0")
		must.Do(t, errors.Join(err, far.err))
		link := NewLink(t.Context(), func(context.Context) (*Conn, error) { return far.conn, nil })
		go io.Copy(io.Discard, near)
		defer near.Close()
		said := []Message{{Word: handover.Declined, Pause: 1}, {Word: handover.Ready, Pause: 1}, {Word: handover.Ready, Pause: 2}}
		go func() {
			for _, message := range said {
				for range 2 * maxQueued {
					near.send(message, nil)
				}
			}
		}()
		if time.Sleep(2 * heartbeatTimeout); link.Broken().Err() == nil {
			t.Fatal("the link has not noticed the silence")
		}
		for _, want := range said {
			if got := <-link.In; got.Word != want.Word || got.Pause != want.Pause {
				t.Errorf("heard %+v, and want %+v", got, want)
			}
		}
	})
}

// A destination that was frozen must not keep a VM paused for that much longer.
func TestAMessageThatIsReadLateIsDueNoLater(t *testing.T) {
	onOwnClock(t, func(t *testing.T) {
		near, far, err := call(t, pki.Host, "r1h0")
		must.Do(t, errors.Join(err, far.err))
		source := NewLink(t.Context(), func(context.Context) (*Conn, error) { return near, nil })
		time.Sleep(7 * time.Millisecond) // so that the two clocks differ
		frozen := &freezable{Reader: far.conn.socket.Conn}
		far.conn.socket.in.Reset(frozen)
		destination := NewLink(t.Context(), func(context.Context) (*Conn, error) { return far.conn, nil })
		time.Sleep(heartbeatInterval)

		frozen.lag.Store(int64(20 * time.Millisecond))
		due := time.Now().Add(30 * time.Millisecond)
		source.Send(Message{Word: handover.Paused, Due: due})
		if got := <-destination.In; got.Due.Sub(due).Abs() > time.Millisecond {
			t.Errorf("the message is due %v later than its sender meant", got.Due.Sub(due))
		}
		frozen.lag.Store(0)
	})
}

type freezable struct {
	io.Reader
	lag atomic.Int64
}

func (f *freezable) Read(p []byte) (int, error) {
	defer func() { time.Sleep(time.Duration(f.lag.Load())) }()
	return f.Reader.Read(p)
}

func FuzzFrame(f *testing.F) {
	var seed bytes.Buffer
	writeFrame(&seed, Message{Word: handover.Released, Digest: 7}, []byte("devices"))
	f.Add(seed.Bytes())
	f.Add([]byte{255, 255, 255, 255, 0, 0, 0, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		readFrame(bytes.NewReader(data), new(Hello), func() bool { return false })
		if raw, err := readFrame(bytes.NewReader(data), new(frame), func() bool { return true }); err == nil && len(raw) > len(data) {
			t.Errorf("%d bytes came out of %d", len(raw), len(data))
		}
	})
}

// A slowSocket takes its time over what it reads.
type slowSocket struct {
	net.Conn
	rate fleet.Rate
}

func (s slowSocket) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	time.Sleep(s.rate.Time(fleet.Bytes(n)))
	return n, err
}

func TestAProbeMeasuresItsPath(t *testing.T) {
	for _, rate := range []fleet.Rate{10 * fleet.Mbit, 200 * fleet.Mbit, 2 * fleet.Gbit} {
		onOwnClock(t, func(t *testing.T) {
			near, far, _ := call(t, pki.Host, "r1h0")
			far.conn.socket.in.Reset(slowSocket{far.conn.socket.Conn, rate})
			go far.conn.AnswerProbe()
			began := time.Now()
			got, err := near.Probe(t.Context(), 500*fleet.Mbit)
			if took := time.Since(began); err != nil || got < 0.9*rate || got > rate || (took < probeTime) != (rate > 500*fleet.Mbit) {
				t.Errorf("a path of %v was measured at %v in %v, with the error %v", rate, got, took, err)
			}
			time.Sleep(time.Second)
		})
	}
}

// Such an agent takes the connection for a link.
func TestAnAgentThatKnowsNoProbesIsNotTakenForSlow(t *testing.T) {
	onOwnClock(t, func(t *testing.T) {
		near, far, _ := call(t, pki.Host, "r1h0")
		defer NewLink(t.Context(), func(context.Context) (*Conn, error) { return far.conn, nil }).Close()
		if rate, err := near.Probe(t.Context(), fleet.Gbit); err == nil {
			t.Errorf("the path was measured at %v", rate)
		}
	})
}
