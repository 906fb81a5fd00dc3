package stream

import (
	"context"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A switch gives each TCP connection one of several equal paths, by its ports. If that path dies, the
// host that dialled the connection dials again, and both hosts move its flow over:
//
//	Hello{Redial} ──────────────────►   both in a TLS session of their own, which ends here
//	              ◄────────────────── Message{Ready}, or {Withdrawn} if it has closed the flow
//	one byte      ──────────────────►   its old socket is deaf by now
//	the flow      ◄─────────────────► the flow
//
// Until that byte nothing has changed, so a cut, or an agent that is too old, leaves the connection as it was.

// ErrRedialled means that what was accepted has replaced an earlier connection, and needs no more.
var ErrRedialled = errors.New("a connection's packets were not getting through, so it was dialled again")

// acceptedFlows has the flow of each open connection that another host has dialled, by flowName.
var acceptedFlows sync.Map

// flowName is a secret of the connection's two ends.
func (c *Conn) flowName() string {
	name, _ := c.exporter()("EXPORTER-ferry-flow", nil, 16) // TLS 1.3 always can
	return hex.EncodeToString(name)
}

func (c *Conn) allowRedial(from string) {
	if c.flow != nil {
		key := [2]string{from, c.flowName()}
		acceptedFlows.Store(key, c.flow)
		context.AfterFunc(c.open, func() { acceptedFlows.Delete(key) })
	}
}

// takeRedial gives the connection's socket to the flow that the hello names.
func (c *Conn) takeRedial(from string, hello Hello) error {
	named, found := acceptedFlows.Load([2]string{from, hello.Flow})
	if !found || c.flow == nil {
		return errors.Join(fmt.Errorf("%s has dialled again for a connection that is closed", from), c.send(Message{Withdrawn: true}, nil))
	}
	f, socket := named.(*flow), c.flow.current()
	defer f.offers.Add(-1)
	if f.offers.Add(1) > maxOffers {
		return fmt.Errorf("%s has dialled one connection again %d times at once", from, maxOffers)
	}
	err := errors.Join(c.send(Message{Ready: true}, nil), socket.SetDeadline(time.Now().Add(patientTimeout)))
	if err == nil {
		_, err = socket.Read(make([]byte, 1))
	}
	if err != nil {
		return err
	}
	return f.replace(socket, func() error { return nil })
}

// redialWhenDead watches a connection that this host has dialled, until it is closed.
func (c *Conn) redialWhenDead(connect func(context.Context) (net.Conn, error), host string, purpose Purpose) {
	// An idle connection must be tried too: a prepared copy's, or one that waits for the other host.
	c.set(keepAliveOption, func(fd int) {
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, int(keepAliveInterval.Seconds()))
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, int(keepAliveInterval.Seconds()))
	})
	least := deadChannelAfter
	if purpose.isLink() {
		least = deadLinkAfter
	}
	var (
		watch      answerWatch
		patience   = least
		replacedAt time.Time
	)
	for wait.For(c.open, watchFlowEvery) {
		if time.Since(replacedAt) > 2*longestRedialPatience {
			patience = least
		}
		isDead := func() bool { return watch.unansweredFor(c.info(), time.Now()) >= patience }
		if isDead() && c.redial(connect, host, isDead) {
			// If a new path does no better, it is a queue that holds the packets, and each redial would add to it.
			watch, patience, replacedAt = answerWatch{}, min(2*patience, longestRedialPatience), time.Now()
		}
	}
}

// redial reports whether it has replaced the socket, or ended it because the other host has. Otherwise,
// whoever uses the connection decides when to give it up.
func (c *Conn) redial(connect func(context.Context) (net.Conn, error), host string, isStillDead func() bool) bool {
	ctx, cancel := context.WithTimeout(c.open, helloTimeout)
	defer cancel()
	socket, err := connect(ctx)
	if err != nil {
		return false
	}
	greeter := newConn(socket, tls.Client, c.id.ClientTLS(pki.Host, host))
	keep := context.AfterFunc(ctx, func() { greeter.Close() })
	var answer Message
	if err = greeter.tls.HandshakeContext(ctx); err == nil {
		err = greeter.send(Hello{Protocol: daemon.Protocol, Purpose: Redial, Flow: c.flowName()}, nil)
	}
	if err == nil {
		_, err = readFrame(greeter, &answer, greeter.takesDevices.Load)
	}
	if err == nil && answer.Withdrawn && isStillDead() {
		// The other host's FIN has been lost. What has arrived can still be read, and then comes the end.
		c.control(func(fd int) { _ = unix.Shutdown(fd, unix.SHUT_RDWR) })
		return true
	}
	if err != nil || !answer.Ready || !isStillDead() || !keep() {
		return false
	}
	next := greeter.flow.current()
	err = c.flow.replace(next, func() error {
		_, err := next.Write([]byte{0})
		return err
	})
	if err != nil {
		c.end(fmt.Errorf("replace a dead connection to %s: %w", host, err))
		c.Close()
	}
	return err == nil
}

// info is all zeros for a connection that is closed.
func (c *Conn) info() (info unix.TCPInfo) {
	c.control(func(fd int) {
		if got, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *got
		}
	})
	return info
}

// An answerWatch notices that TCP repeats a packet, or probes, in vain. A host that is only slow, or
// frozen, still has its kernel answer.
type answerWatch struct {
	since time.Time // zero while all is answered
	acked uint64
}

// unansweredFor is how much longer than two round trips that has gone on.
func (w *answerWatch) unansweredFor(tcp unix.TCPInfo, now time.Time) time.Duration {
	if tcp.Retransmits == 0 && tcp.Probes == 0 {
		*w = answerWatch{}
		return 0
	}
	if w.since.IsZero() || tcp.Bytes_acked != w.acked {
		*w = answerWatch{now, tcp.Bytes_acked}
	}
	return now.Sub(w.since) - 2*time.Duration(tcp.Rtt)*time.Microsecond
}
