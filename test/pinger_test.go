package test

import (
	encoding "encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/namespace"
)

// A pinger sends echo requests from a host at a steady rate, and counts the replies to each.
type pinger struct {
	socket  *net.IPConn
	stopped chan struct{}
	sending sync.WaitGroup

	mu      sync.Mutex
	replies []int // for each request
}

// A pingCount is what has come of a pinger's requests.
type pingCount struct{ sent, lost, duplicated int }

func (c pingCount) String() string {
	return fmt.Sprintf("%d lost and %d duplicated, of %d", c.lost, c.duplicated, c.sent)
}

// inNetwork calls do in the host's network namespace.
func (h *libvirtHost) inNetwork(do func() error) {
	h.t.Helper()
	network := must.Get(os.Open(fmt.Sprintf("/proc/%d/ns/net", h.anchor)))
	defer network.Close()
	must.Do(h.t, namespace.Inside(network, do))
}

// startPinger takes any address, even one for a broadcast, and a number of requests a second.
func (h *libvirtHost) startPinger(address string, rate int) *pinger {
	p := &pinger{stopped: make(chan struct{})}
	to := &net.IPAddr{IP: net.ParseIP(address)}
	network, request, reply := "ip4:icmp", icmp.Type(ipv4.ICMPTypeEcho), icmp.Type(ipv4.ICMPTypeEchoReply)
	if to.IP.To4() == nil {
		network, request, reply = "ip6:ipv6-icmp", ipv6.ICMPTypeEchoRequest, ipv6.ICMPTypeEchoReply
	}
	h.inNetwork(func() (err error) {
		if p.socket, err = net.ListenIP(network, nil); err != nil {
			return err
		}
		return must.Get(p.socket.SyscallConn()).Control(func(fd uintptr) {
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 64<<20)
		})
	})
	h.t.Cleanup(func() { p.socket.Close() })
	id := rand.IntN(1 << 16)
	go func() {
		for buffer := make([]byte, 1500); ; {
			n, _, err := p.socket.ReadFrom(buffer)
			if err != nil {
				return
			}
			message, err := icmp.ParseMessage(reply.Protocol(), buffer[:n])
			if err != nil || message.Type != reply {
				continue
			}
			if echo := message.Body.(*icmp.Echo); echo.ID == id && len(echo.Data) >= 4 && string(echo.Data[4:]) == address {
				p.mu.Lock()
				p.replies[encoding.BigEndian.Uint32(echo.Data)]++
				p.mu.Unlock()
			}
		}
	}()
	p.sending.Go(func() {
		ticks := time.NewTicker(time.Second / time.Duration(rate))
		defer ticks.Stop()
		for n, began := 0, time.Now(); ; {
			for ; n < int(time.Since(began).Seconds()*float64(rate)); n++ {
				p.mu.Lock()
				p.replies = append(p.replies, 0)
				p.mu.Unlock()
				echo := &icmp.Echo{ID: id, Seq: n & 0xffff, Data: append(encoding.BigEndian.AppendUint32(nil, uint32(n)), address...)}
				p.socket.WriteTo(must.Get((&icmp.Message{Type: request, Body: echo}).Marshal(nil)), to) // one that fails is lost
			}
			select {
			case <-ticks.C:
			case <-p.stopped:
				return
			case <-h.t.Context().Done():
				return
			}
		}
	})
	return p
}

func (p *pinger) count() (c pingCount) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, replies := range p.replies {
		c.sent, c.lost, c.duplicated = c.sent+1, c.lost+max(1-replies, 0), c.duplicated+max(replies-1, 0)
	}
	return c
}

// stopPingers waits for the replies until none is missing, or none has come for some seconds.
func stopPingers(pingers map[string]*pinger) map[string]pingCount {
	for _, p := range pingers {
		close(p.stopped)
		p.sending.Wait()
	}
	counts := map[string]pingCount{}
	for heard := time.Now(); time.Since(heard) < 3*time.Second; {
		time.Sleep(300 * time.Millisecond)
		lost := 0
		for name, p := range pingers {
			if now := p.count(); now != counts[name] {
				counts[name], heard = now, time.Now()
			}
			lost += counts[name].lost
		}
		if lost == 0 {
			break
		}
	}
	return counts
}
