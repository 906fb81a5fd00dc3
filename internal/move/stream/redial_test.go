package stream

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A pair is a channel over the loopback, whose far host goes on accepting.
type pair struct {
	near, far *Conn
	authority *pki.Authority
	connect   func(context.Context) (net.Conn, error)
	redials   atomic.Int32
}

func newPair(t *testing.T) *pair {
	p := &pair{authority: must.Get(pki.NewAuthority())}
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	p.connect = func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	}
	called, far := must.Get(p.authority.Identity(pki.Host, "r1h0")), make(chan *Conn, 1)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go func() {
				if conn, _, _, err := Accept(socket, called); err == nil {
					far <- conn
				} else if errors.Is(err, ErrRedialled) {
					p.redials.Add(1)
				}
			}()
		}
	}()
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return p.connect(ctx) }
	hello := Hello{Purpose: Channel, Format: format.Format{format.Records}}
	p.near = must.Get(DialVia(t.Context(), dial, must.Get(p.authority.Identity(pki.Host, "r0h0")), fleet.Host{Name: "r1h0"}, hello))
	p.far = <-far
	t.Cleanup(func() { p.near.Close(); p.far.Close() })
	return p
}

// deafen has one end of the present socket lose all that it is sent.
func deafen(t *testing.T, c *Conn) {
	c.control(func(fd int) {
		must.Do(t, unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}))
	})
}

// echo has the far end send back all that the near one sends, until meanwhile has returned, and compares it.
func (p *pair) echo(t *testing.T, meanwhile func()) {
	const block = 100_000
	var (
		ends errgroup.Group
		over atomic.Bool
	)
	p.far.ExpectBulk(true)
	go func() {
		for _, err := io.CopyN(p.far, p.far, block); err == nil && p.far.Flush() == nil; {
			_, err = io.CopyN(p.far, p.far, block)
		}
		p.far.Close()
	}()
	sent := make(chan []byte, 64)
	ends.Go(func() error {
		defer close(sent)
		for random, isLast := rand.NewChaCha8([32]byte{}), false; !isLast; {
			isLast = over.Load()
			data := make([]byte, block)
			random.Read(data)
			sent <- data
			if _, err := p.near.Write(data); errors.Join(err, p.near.Flush()) != nil {
				return err
			}
		}
		return nil
	})
	ends.Go(func() (err error) {
		got := make([]byte, block)
		for data := range sent {
			if err == nil {
				_, err = io.ReadFull(p.near, got)
			}
			if err == nil && !bytes.Equal(got, data) {
				err = errors.New("other bytes came back")
			}
		}
		return err
	})
	meanwhile()
	over.Store(true)
	must.Do(t, ends.Wait())
}

func TestAFlowOutlivesADeadPath(t *testing.T) {
	for name, dead := range map[string]func(*pair) []*Conn{
		"there": func(p *pair) []*Conn { return []*Conn{p.far} },
		"back":  func(p *pair) []*Conn { return []*Conn{p.near} },
		"both":  func(p *pair) []*Conn { return []*Conn{p.near, p.far} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPair(t)
			p.near.Tune(Hot, fleet.Gbit)
			kill := func() {
				before := p.redials.Load()
				for _, end := range dead(p) {
					deafen(t, end)
				}
				for p.redials.Load() == before && p.near.open.Err() == nil {
					time.Sleep(10 * time.Millisecond)
				}
			}
			kill() // while it is idle
			p.echo(t, func() { time.Sleep(50 * time.Millisecond); kill() })
			p.near.control(func(fd int) {
				if mark := must.Get(unix.GetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TOS)); Class(mark) != Hot {
					t.Errorf("the new socket has the mark %#x", mark)
				}
			})
		})
	}
}

// A path that was only slow still carries packets while it is replaced, and a replacement may come before
// the last one has sent what it owes.
func TestAFlowLosesNothingOnALivePath(t *testing.T) {
	p := newPair(t)
	p.echo(t, func() {
		for done := int32(0); done < 100 && p.near.open.Err() == nil; time.Sleep(rand.N(2 * time.Millisecond)) {
			if p.redials.Load() >= done && p.near.redial(p.connect, "r1h0", func() bool { return true }) {
				done++
			}
		}
	})
}

func TestAFlowGoesOnlyToTheHostThatDialledIt(t *testing.T) {
	p := newPair(t)
	other := must.Get(p.authority.Identity(pki.Host, "r2h0"))
	socket := must.Get(p.connect(t.Context()))
	thief := must.Get(sendHello(t.Context(), socket, other, "r1h0", Hello{Purpose: Redial, Flow: p.near.flowName()}))
	defer thief.Close()
	var answer Message
	if _, err := readFrame(thief, &answer, thief.takesDevices.Load); err != nil || answer.Ready {
		t.Errorf("another host was answered with %+v, %v", answer, err)
	}
	p.echo(t, func() {})
}

func TestRedialsCannotFillTheMemoryOfAHostThatDoesNotRead(t *testing.T) {
	p := newPair(t)
	go func() {
		for block := make([]byte, 1<<20); p.near.Flush() == nil; {
			p.near.Write(block)
		}
	}()
	for tries := 0; p.far.info().State != 0; time.Sleep(10 * time.Millisecond) {
		if p.near.redial(p.connect, "r1h0", func() bool { return true }) {
			tries++
		}
		if tries > 2*maxUnread/(32<<10) { // each socket takes far more than that
			t.Fatalf("the connection is still open after %d redials", tries)
		}
	}
}

func TestAFlowEndsIfTheOtherHostHangsUpOverADeadPath(t *testing.T) {
	p := newPair(t)
	must.Get(p.far.Write([]byte("last")))
	must.Do(t, p.far.Flush())
	must.Get(io.ReadFull(p.near, make([]byte, 1)))
	deafen(t, p.near)
	p.far.Close()
	p.near.socket.SetReadDeadline(time.Now().Add(time.Minute))
	if rest, err := io.ReadAll(p.near); string(rest) != "ast" || err != nil {
		t.Errorf("the rest was %q, and then came %v", rest, err)
	}
}
