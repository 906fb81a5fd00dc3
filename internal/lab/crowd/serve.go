package crowd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/netip"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/priority"
)

// A share is the part of the crowd that one process holds.
type share struct {
	Hosts      []fleet.Host
	Routes     []location.Route
	Reflectors []netip.Addr
	Authority  string
	Record     string
}

// An order is what a process is told after its share. Only Await is answered.
type order struct {
	At      time.Time        `json:",omitzero"`
	Await   *goal            `json:",omitzero"`
	Move    []location.Route `json:",omitzero"`
	Harm    Harm             `json:",omitzero"`
	Members []netip.Addr     `json:",omitzero"`
}

// A goal is what every table is to come to have.
type goal struct {
	Count  int
	Routes []location.Route
}

// A hall is one process's members.
type hall struct {
	members map[netip.Addr]*member
	owners  map[location.Key]*member // of the VMs that are here
}

// Serve is one process of a crowd. It returns when in ends.
func Serve(in io.Reader, out io.Writer) (err error) {
	// A move wakes every process at once. Each need not also wake every core.
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 4))
	priority.SetLowLatency() // as an agent is

	orders := json.NewDecoder(in)
	var s share
	if err := orders.Decode(&s); err != nil {
		return fmt.Errorf("read the crowd's share: %w", err)
	}
	var installs *record.Installs
	if s.Record != "" {
		if installs, err = record.CreateInstalls(s.Record, s.Hosts[0].Name); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, installs.Close()) }()
	}
	h, err := newHall(s, installs)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for {
		var o order
		if orders.Decode(&o) != nil {
			return nil
		}
		time.Sleep(time.Until(o.At))
		h.move(o.Move)
		h.harm(o.Harm, o.Members)
		if o.Await != nil {
			go h.await(ctx, *o.Await, out)
		}
	}
}

func newHall(s share, installs *record.Installs) (*hall, error) {
	h := &hall{members: make(map[netip.Addr]*member), owners: make(map[location.Key]*member)}
	var authority *pki.Authority
	var err error
	if s.Authority != "" {
		if authority, err = pki.LoadAuthority(s.Authority); err != nil {
			return nil, err
		}
	}
	for _, host := range s.Hosts {
		if h.members[host.Addr], err = newMember(host, shareOf(host.Addr, s.Reflectors), authority, installs); err != nil {
			return nil, err
		}
	}
	h.move(s.Routes)
	for _, m := range h.members {
		m.connect()
	}
	return h, nil
}

func (h *hall) move(routes []location.Route) {
	for _, r := range routes {
		old, next := h.owners[r.Key], h.members[r.Host]
		delete(h.owners, r.Key)
		if next != nil {
			h.owners[r.Key] = next
			next.endpoint.Load().Advertise(r)
		}
		if old != nil && old != next {
			old.endpoint.Load().Withdraw(r.Key)
		}
	}
}

func (h *hall) harm(harm Harm, members []netip.Addr) {
	for _, addr := range members {
		if m := h.members[addr]; m != nil {
			m.suffer(harm)
		}
	}
}

func (h *hall) await(ctx context.Context, g goal, out io.Writer) {
	fewest := math.MaxInt
	for _, m := range h.members {
		for !m.reached(g) {
			if ctx.Err() != nil {
				return
			}
			time.Sleep(20 * time.Millisecond)
		}
		fewest = min(fewest, m.endpoint.Load().Len())
	}
	// From here on nearly all of the heap is tables, which never become garbage,
	// and the VMs need the memory.
	if debug.SetGCPercent(5) != 5 {
		debug.FreeOSMemory()
	}
	_ = json.NewEncoder(out).Encode(fewest)
}
