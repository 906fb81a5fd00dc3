package trial

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/install/trial/guest"
	"github.com/tallowmere/ferry/internal/system/namespace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Period is what the client saw of the guest for some time.
type Period struct {
	Interval       time.Duration // between requests
	Silence        time.Duration // the longest time between two replies
	Requests, Lost int
	Duplicated     int
	FirstWrites    []time.Duration // a sample of guest.Reply.FirstWrite

	// Found is the guest's last reply. By then it had checked all its memory and its disk again.
	Found guest.Reply
}

// A probe is the guest's client.
type probe struct {
	conn     *net.UDPConn
	interval time.Duration

	mu        sync.Mutex
	replies   []int // to each request so far
	lastHeard time.Time
	latest    guest.Reply
	period    Period
	first     int // the period's first request
}

// newProbe makes a client in a network namespace of its own, and joins that to this host by
// an interface with the given name. Both last as long as the process.
func newProbe(name string) (*probe, error) {
	host, err := os.Open(namespace.Current)
	if err != nil {
		return nil, err
	}
	defer host.Close()
	p := &probe{}
	err = namespace.Fresh(func() (err error) {
		inner := &netlink.Veth{
			LinkAttrs: netlink.LinkAttrs{Name: "eth0", HardwareAddr: guest.Client.MAC[:], MTU: 1500, TxQLen: -1},
			PeerName:  name, PeerNamespace: netlink.NsFd(host.Fd()), PeerTxQLen: -1,
		}
		if err := netlink.LinkAdd(inner); err != nil {
			return err
		}
		address := &net.IPNet{IP: guest.Client.IP.AsSlice(), Mask: net.CIDRMask(fleet.TenantPrefix.Bits(), 32)}
		if err := errors.Join(netlink.AddrAdd(inner, &netlink.Addr{IPNet: address}), netlink.LinkSetUp(inner)); err != nil {
			return err
		}
		p.conn, err = net.ListenUDP("udp4", nil)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("make the client's interface: %w", err)
	}
	go p.listen()
	return p, guest.HoldBursts(p.conn)
}

func (p *probe) listen() {
	packet := make([]byte, binary.Size(guest.Reply{}))
	for {
		n, err := p.conn.Read(packet)
		if err != nil {
			return
		}
		var reply guest.Reply
		if _, err := binary.Decode(packet[:n], binary.BigEndian, &reply); err == nil {
			p.heard(reply, time.Now())
		}
	}
}

func (p *probe) heard(reply guest.Reply, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if request := reply.Request &^ guest.Sweep; request < uint64(len(p.replies)) {
		p.replies[request]++
	}
	p.period.Silence = max(p.period.Silence, now.Sub(p.lastHeard))
	if reply.PagesWritten > p.latest.PagesWritten {
		p.period.FirstWrites = append(p.period.FirstWrites, reply.FirstWrite)
	}
	p.lastHeard = now
	p.latest = reply
}

// send sends one request, and returns its number.
func (p *probe) send(flags uint64) int {
	p.mu.Lock()
	request := len(p.replies)
	p.replies = append(p.replies, 0)
	p.mu.Unlock()
	packet := binary.BigEndian.AppendUint64(nil, uint64(request)|flags)
	_, _ = p.conn.WriteToUDPAddrPort(packet, netip.AddrPortFrom(guest.IP, guest.Port)) // it counts as lost
	return request
}

// await polls a condition on the probe's state.
func (p *probe) await(timeout time.Duration, met func() bool) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return nil == wait.Until(ctx, func() error {
		p.mu.Lock()
		defer p.mu.Unlock()
		if !met() {
			return errors.New("not yet")
		}
		return nil
	})
}

// roundTrip sends a request, and returns how long its reply took, or false after a second.
func (p *probe) roundTrip() (took time.Duration, answered bool) {
	sent := time.Now()
	request := p.send(0)
	answered = p.await(time.Second, func() bool {
		took = p.lastHeard.Sub(sent)
		return p.replies[request] > 0
	})
	return took, answered
}

// start waits for the guest to boot, and from then on sends requests as often as the guest can easily answer.
func (p *probe) start() error {
	var roundTrips []time.Duration
	for began := time.Now(); len(roundTrips) < 21; {
		if time.Since(began) > answerTimeout {
			return fmt.Errorf("the guest has not answered for %v; either it did not boot, or UDP port 4789 is blocked between the hosts", answerTimeout)
		}
		if took, answered := p.roundTrip(); answered {
			roundTrips = append(roundTrips, took)
		}
	}
	p.interval = max(minInterval, intervalInRoundTrips*median(roundTrips))
	p.beginPeriod()
	go func() {
		for range time.Tick(p.interval) {
			p.send(0)
		}
	}()
	return nil
}

func (p *probe) beginPeriod() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.period = Period{Interval: p.interval}
	p.first = len(p.replies)
}

// endPeriod has the guest check itself, and returns what was seen before it began to.
func (p *probe) endPeriod() (Period, error) {
	// A silence that is still going on belongs to this period.
	now := time.Now()
	var period Period
	var before guest.Reply
	var end int
	answered := p.await(answerTimeout, func() bool {
		period = p.period
		before = p.latest
		end = len(p.replies)
		return p.lastHeard.After(now)
	})
	if !answered {
		return period, fmt.Errorf("the guest has not answered for %v", answerTimeout)
	}

	p.send(guest.Sweep)
	checked := p.await(answerTimeout, func() bool {
		period.Found = p.latest
		return p.latest.Sweeps > before.Sweeps && p.latest.BlocksWritten > before.BlocksWritten+guest.Blocks
	})
	if !checked {
		return period, fmt.Errorf("the guest has not finished checking its memory and its disk after %v", answerTimeout)
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	for _, replies := range p.replies[p.first:end] {
		period.Requests++
		period.Lost += max(0, 1-replies)
		period.Duplicated += max(0, replies-1)
	}
	return period, nil
}

func median(times []time.Duration) time.Duration {
	if len(times) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(times))[len(times)/2]
}
