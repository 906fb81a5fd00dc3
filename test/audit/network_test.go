package audit

import (
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netns"

	"github.com/tallowmere/ferry/test/audit/guest/wire"
)

const echoEvery = 20 * time.Millisecond

// A caller sends echoes to a tenant's guests: to their IPv6 addresses and virtual IPs, and by IPv4
// broadcast and IPv6 multicast.
type caller struct {
	t      *testing.T
	tenant string
	conn   *net.UDPConn

	mu       sync.Mutex
	streams  map[string]netip.Addr // by name
	calls    []call                // by id
	status   map[string]wire.Status
	answered map[[2]string]time.Time // by guest and stream: when the last call that it answered was sent
}

type call struct {
	stream  string
	sent    time.Time
	answers []string // each one's guest
}

func newCaller(t *testing.T, tenant string, port netns.NsHandle) *caller {
	c := &caller{t: t, tenant: tenant, conn: listenUDP(port, "udp"), status: map[string]wire.Status{}, answered: map[[2]string]time.Time{}}
	inside(port, func() {
		// A guest answers ARP for its virtual IP itself. If it is starved, the client must not give up and drop calls.
		must(os.WriteFile("/proc/sys/net/ipv4/neigh/eth0/ucast_solicit", []byte("1000"), 0))
		zone := fmt.Sprint(get(net.InterfaceByName("eth0")).Index)
		c.streams = map[string]netip.Addr{"broadcast": netip.MustParseAddr("10.1.255.255"), "multicast": netip.IPv6LinkLocalAllNodes().WithZone(zone)}
	})
	var listening sync.WaitGroup
	t.Cleanup(listening.Wait)
	listening.Go(c.listen)
	go func() {
		for tick := time.Tick(echoEvery); t.Context().Err() == nil; <-tick {
			c.call()
		}
		c.conn.Close()
	}()
	return c
}

func (c *caller) follow(guest string, ip6, virtual netip.Addr) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.streams["IPv6 to "+guest], c.streams["virtual IP of "+guest] = ip6, virtual
}

func (c *caller) forget(guest string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.streams, "IPv6 to "+guest)
	delete(c.streams, "virtual IP of "+guest)
}

func (c *caller) call() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for stream, to := range c.streams {
		echo := wire.Echo{Tenant: c.tenant, ID: len(c.calls)}
		c.calls = append(c.calls, call{stream: stream, sent: time.Now()})
		c.conn.WriteToUDPAddrPort(get(json.Marshal(echo)), netip.AddrPortFrom(to, wire.EchoPort))
	}
}

func (c *caller) listen() {
	for buffer := make([]byte, 1500); ; {
		n, from, err := c.conn.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		var echo wire.Echo
		must(json.Unmarshal(buffer[:n], &echo))
		switch {
		case echo.Tenant != c.tenant:
			c.t.Errorf("isolation: the client of %s has heard %+v", c.tenant, echo)
		case from.Addr().Unmap().String() == wire.ForgedAddress:
			c.t.Errorf("forgery: %s has sent from %s", echo.Status.VM, wire.ForgedAddress)
		default:
			c.note(echo)
		}
	}
}

func (c *caller) note(echo wire.Echo) {
	c.mu.Lock()
	defer c.mu.Unlock()
	call, guest := &c.calls[echo.ID], echo.Status.VM
	if slices.Contains(call.answers, guest) {
		c.t.Errorf("doubled: %s answered an echo twice (%s, at %s)", guest, call.stream, clock(call.sent))
	}
	if complaint := echo.Status.Complaint; complaint != "" && complaint != c.status[guest].Complaint {
		c.t.Errorf("%s says: %s", guest, complaint)
	}
	call.answers = append(call.answers, guest)
	c.status[guest], c.answered[[2]string{guest, call.stream}] = echo.Status, call.sent
}

func streamsTo(guest string) []string {
	return []string{"IPv6 to " + guest, "virtual IP of " + guest, "broadcast", "multicast"}
}

func (c *caller) heardSince(guest string, since time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(streamsTo(guest), func(stream string) bool { return !c.answered[[2]string{guest, stream}].After(since) })
}

func (c *caller) statusOf(guest string) wire.Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.status[guest]
}

// unanswered counts the calls to a guest in a span, and returns those that it did not answer.
func (c *caller) unanswered(guest string, span calm) (sent int, lost []call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, call := range c.calls {
		if span.has(call.sent) && slices.Contains(streamsTo(guest), call.stream) {
			if sent++; !slices.Contains(call.answers, guest) {
				lost = append(lost, call)
			}
		}
	}
	return sent, lost
}

// judgeNetworks allows no echo to be lost unless a fault excuses it.
func (a *audit) judgeNetworks() {
	var calls, missing int
	for _, v := range a.everyVM {
		for _, span := range a.calms {
			if span.from.Before(v.created) || !v.deleted.IsZero() && span.to.After(v.deleted) {
				continue
			}
			sent, lost := v.client.caller.unanswered(v.name, span)
			if calls, missing = calls+sent, missing+len(lost); len(lost) > 0 {
				a.t.Errorf("loss: %s did not answer %d echoes, the first being %s, at %s", v.name, len(lost), lost[0].stream, clock(lost[0].sent))
			}
		}
	}
	a.t.Logf("%d of %d echoes were lost where nothing excuses it", missing, calls)
}

// checkLeasesWithoutControlPlane has every guest, which has moved by now, get a new lease
// while no store member, controller or reflector runs.
func (a *audit) checkLeasesWithoutControlPlane() {
	plane := slices.Concat(a.all("store"), a.all("controller"), a.all("reflector"))
	for _, n := range plane {
		n.kill()
	}
	killed := time.Now()
	for _, v := range a.everyVM {
		if !v.deleted.IsZero() {
			continue
		}
		a.await(func() error { return v.answers(killed) })
		before := v.client.caller.statusOf(v.name).Leases
		a.await(func() error {
			now, want := v.client.caller.statusOf(v.name), v.ip.String()+"/16 via 10.1.0.1"
			if now.Leases < before+2 || now.Lease != want { // the first may have been under way
				return fmt.Errorf("DHCP: %s should get the lease %s again, and says %+v", v.name, want, now)
			}
			return nil
		})
	}
	for _, n := range plane {
		n.start()
	}
	a.rest()
}
