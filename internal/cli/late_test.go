package cli

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/ferry/api/client"
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/system/must"
)

// These tests are of bug 518: a request arrives after its caller has repeated it, or given it up.

// An outage holds back what a client writes on one connection, which the client then takes for broken.
type outage struct {
	begins  atomic.Bool // at the next write
	struck  chan struct{}
	deliver func()
}

type heldConn struct {
	net.Conn
	outage *outage
	mu     sync.Mutex
	held   []byte // nil until the outage
}

func (c *heldConn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil && !c.outage.begins.CompareAndSwap(true, false) {
		return c.Conn.Write(b)
	}
	if c.held == nil {
		c.outage.deliver = func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.Conn.Write(c.held)
		}
		time.AfterFunc(time.Second, func() {
			close(c.outage.struck)
			c.SetReadDeadline(time.Now())
		})
	}
	select {
	case <-c.outage.struck: // the client's farewell is lost
	default:
		c.held = append(c.held, b...)
	}
	return len(b), nil
}

func (c *heldConn) Close() error                     { return nil }
func (c *heldConn) SetWriteDeadline(time.Time) error { return nil }

func (r *rig) clientWithOutage() (*client.Client, *outage) {
	o := &outage{struck: make(chan struct{})}
	config := must.Get(client.ReadConfig(r.config))
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(r.Context(), func() { conn.Close() })
		return &heldConn{Conn: conn, outage: o}, nil
	}
	c := must.Get(client.New(config))
	must.Get(c.ListVMs(r.Context(), &ferryv1.ListVMsRequest{}))
	o.begins.Store(true)
	return c, o
}

func TestALateRequestUndoesNoLaterCommand(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		call  func(context.Context, *client.Client) (any, error)
		later string
	}{
		"a deletion": {func(ctx context.Context, c *client.Client) (any, error) {
			return c.DeleteVMs(ctx, &ferryv1.DeleteVMsRequest{Names: []string{"db"}})
		}, "vm create db --at r0h0"},
		"a stop": {func(ctx context.Context, c *client.Client) (any, error) {
			return c.StopVMs(ctx, &ferryv1.StopVMsRequest{Names: []string{"db"}})
		}, "vm start db"},
		"an undrain": {func(ctx context.Context, c *client.Client) (any, error) {
			return c.Undrain(ctx, &ferryv1.UndrainRequest{Place: "r1"})
		}, "drain r1"},
	} {
		for _, fate := range []string{"repeated", "given up"} {
			t.Run(name+" that is "+fate, func(t *testing.T) {
				t.Parallel()
				r := newRig(t)
				r.expect(0, "vm create db --at r0h0")
				c, outage := r.clientWithOutage()
				ctx, giveUp := context.WithCancel(t.Context())
				defer giveUp()
				if fate == "given up" {
					go func() { <-outage.struck; giveUp() }()
				}
				if _, err := story.call(ctx, c); err != nil && fate == "repeated" {
					t.Fatal(err)
				}
				r.expect(0, story.later)
				state := func() (any, bool) {
					return r.record("db"), must.Get(c.ListHosts(t.Context(), &ferryv1.ListHostsRequest{})).Hosts[2].Cordoned
				}
				vm, closed := state()
				outage.deliver()
				time.Sleep(2 * time.Second)
				if vmNow, closedNow := state(); vmNow != vm || closedNow != closed {
					t.Errorf("the late request has undone `%s`:\n%s", story.later, r.run("events").stdout)
				}
			})
		}
	}
}

func TestADeletionSparesANewVMOfTheSameName(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	c := must.Get(client.New(must.Get(client.ReadConfig(r.config))))
	defer c.Close()
	r.expect(0, "vm create db")
	request := &ferryv1.DeleteVMsRequest{Names: []string{"db"}, Macs: map[string]string{"db": r.record("db").MAC.String()}}
	if must.Get(c.DeleteVMs(t.Context(), request)); r.exists("db") {
		t.Fatal("the VM that was meant is still there")
	}
	r.expect(0, "vm create db")
	if must.Get(c.DeleteVMs(t.Context(), request)); !r.exists("db") {
		t.Error("the repeated request has deleted a new VM")
	}
}
