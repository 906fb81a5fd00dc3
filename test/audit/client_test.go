package audit

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

const askEvery = 5 * time.Millisecond

// A client asks every VM to add one to a counter in its memory, open loop, and
// records what it hears.
type client struct {
	space  netns.NsHandle
	conn   *net.UDPConn
	caller *caller // only on a network of guests

	mu       sync.Mutex
	asking   map[string]netip.Addr
	requests []*request           // by id
	heard    map[string]time.Time // when the last request that each VM has answered was sent
}

type request struct {
	id             uint64
	vm             string
	sent, answered time.Time
	values         []uint64 // of the counter, in each reply
}

func newClient(t *testing.T, tenant, host string) *client {
	port := exec.CommandContext(t.Context(), filepath.Join(home, "ferry"), "lab", "exec", "--tenant", tenant, "--host", host, "--", "sh", "-c", "echo; exec sleep infinity")
	port.Stderr = os.Stderr
	ready := get(port.StdoutPipe())
	must(port.Start())
	get(bufio.NewReader(ready).ReadString('\n'))

	space := get(netns.GetFromPid(port.Process.Pid))
	c := &client{space: space, asking: map[string]netip.Addr{}, heard: map[string]time.Time{}}
	if c.conn = listenUDP(space, "udp4"); tenant != standIns {
		c.caller = newCaller(t, tenant, space)
	}
	go c.listen()
	go func() {
		for tick := time.Tick(askEvery); t.Context().Err() == nil; <-tick {
			c.ask()
		}
		c.conn.Close()
	}()
	return c
}

// listenUDP has large buffers: a client that loses its CPU must not itself lose replies.
func listenUDP(space netns.NsHandle, network string) (conn *net.UDPConn) {
	inside(space, func() { conn = get(net.ListenUDP(network, nil)) })
	must(get(conn.SyscallConn()).Control(func(fd uintptr) {
		must(unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 64<<20))
		must(unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 64<<20))
	}))
	return conn
}

// follow starts to ask a VM, or stops if it has no address.
func (c *client) follow(vm string, ip netip.Addr) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.asking[vm] = ip
	maps.DeleteFunc(c.asking, func(_ string, ip netip.Addr) bool { return !ip.IsValid() })
}

func (c *client) ask() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for vm, ip := range c.asking {
		message := [44]byte{'F', 'Q', 2, 0, 19: 1} // add 1 to register 0
		binary.BigEndian.PutUint64(message[4:], uint64(len(c.requests)))
		c.requests = append(c.requests, &request{id: uint64(len(c.requests)), vm: vm, sent: time.Now()})
		c.conn.WriteToUDPAddrPort(message[:], netip.AddrPortFrom(ip, 7777))
	}
}

func (c *client) listen() {
	for reply := make([]byte, 44); ; {
		if _, err := c.conn.Read(reply); err != nil {
			return
		}
		c.mu.Lock()
		r := c.requests[binary.BigEndian.Uint64(reply[4:])]
		r.answered, r.values = time.Now(), append(r.values, binary.BigEndian.Uint64(reply[12:]))
		c.heard[r.vm] = r.sent
		c.mu.Unlock()
	}
}

func (c *client) heardSince(vm string, since time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.heard[vm].After(since)
}

// heardBetween reports whether a request was both sent and answered between two times.
func (c *client) heardBetween(vm string, from, to time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	first, _ := slices.BinarySearchFunc(c.requests, from, func(r *request, at time.Time) int { return r.sent.Compare(at) })
	return slices.ContainsFunc(c.requests[first:], func(r *request) bool { return r.vm == vm && r.values != nil && r.answered.Before(to) })
}

// histories returns each VM's requests, in the order in which they were sent.
func (c *client) histories() map[string][]request {
	c.mu.Lock()
	defer c.mu.Unlock()
	all := map[string][]request{}
	for _, r := range c.requests {
		all[r.vm] = append(all[r.vm], *r)
	}
	return all
}

// oneCounter checks that the replies are those of a single counter. It may go
// back once after each time at which an operator recovered the VM.
func oneCounter(history []request, recoveries []time.Time) error {
	replies := slices.DeleteFunc(slices.Clone(history), func(r request) bool { return r.values == nil })
	slices.SortStableFunc(replies, func(a, b request) int { return a.answered.Compare(b.answered) })
	var records []request // each with a higher value than any heard before it
	seen := map[uint64]bool{}
	for _, r := range replies {
		value := r.values[0]
		asked, _ := slices.BinarySearchFunc(history, r.answered, func(q request, at time.Time) int { return q.sent.Compare(at) })
		known, _ := slices.BinarySearchFunc(records, r.sent, func(q request, at time.Time) int { return q.answered.Compare(at) })
		switch undone := seen[value] || known > 0 && value <= records[known-1].values[0]; {
		case len(r.values) > 1 || value > uint64(asked):
			return fmt.Errorf("at %s a write was repeated: %d were asked for, and one was answered %v", clock(r.answered), asked, r.values)
		case undone && (len(recoveries) == 0 || recoveries[0].After(r.answered)):
			return fmt.Errorf("at %s a confirmed write was undone: the counter said %d, after %d", clock(r.answered), value, records[len(records)-1].values[0])
		case undone:
			recoveries, records, seen = recoveries[1:], nil, map[uint64]bool{}
		}
		seen[value] = true
		if records == nil || value > records[len(records)-1].values[0] {
			records = append(records, r)
		}
	}
	return nil
}

func clock(t time.Time) string { return t.Format("15:04:05.000") }

func TestTheCounterCheck(t *testing.T) {
	type exchange struct{ sent, answered, value int64 }
	for _, story := range []struct {
		name       string
		exchanges  []exchange
		recoveries []time.Time
		holds      bool
	}{
		{"a reply is lost", []exchange{{1, 2, 1}, {3, 0, 0}, {5, 6, 3}}, nil, true},
		{"two requests cross", []exchange{{1, 4, 2}, {2, 5, 1}}, nil, true},
		{"two copies answer", []exchange{{1, 4, 1}, {2, 5, 1}}, nil, false},
		{"a write is undone", []exchange{{1, 0, 0}, {2, 3, 2}, {4, 5, 1}}, nil, false},
		{"by an operator", []exchange{{1, 0, 0}, {2, 3, 2}, {4, 5, 1}}, []time.Time{time.Unix(4, 0)}, true},
		{"before the operator asked", []exchange{{1, 0, 0}, {2, 3, 2}, {4, 5, 1}}, []time.Time{time.Unix(9, 0)}, false},
		{"a write is repeated", []exchange{{1, 2, 1}, {3, 4, 3}}, nil, false},
	} {
		var history []request
		for _, e := range story.exchanges {
			r := request{sent: time.Unix(e.sent, 0), answered: time.Unix(e.answered, 0)}
			if e.answered > 0 {
				r.values = []uint64{uint64(e.value)}
			}
			history = append(history, r)
		}
		if err := oneCounter(history, story.recoveries); story.holds != (err == nil) {
			t.Errorf("%s: %v", story.name, err)
		}
	}
}
