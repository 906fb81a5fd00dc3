package simhosts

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

// A share is the part of a Group that one process holds.
type share struct {
	Hosts      []fleet.Host
	Routes     []location.Route
	Reflectors []netip.Addr
	Authority  string
	Record     string

	// A process that has Claims holds no hosts, and only makes those.
	Claims *claims
}

// An order is what a process is told after its share. Only Await is answered.
type order struct {
	At    time.Time        `json:",omitzero"`
	Await *goal            `json:",omitzero"`
	Move  []location.Route `json:",omitzero"`
	Fault Fault            `json:",omitzero"`
	Hosts []netip.Addr     `json:",omitzero"`
}

// A goal is what every table is to come to have.
type goal struct {
	Count  int
	Routes []location.Route
}

// A server holds the hosts of one process.
type server struct {
	hosts  map[netip.Addr]*simHost
	owners map[location.Key]*simHost // of the VMs that are here
}

// Serve is one process of a Group. It returns when in ends.
func Serve(in io.Reader, out io.Writer) (err error) {
	orders := json.NewDecoder(in)
	var assigned share
	if err := orders.Decode(&assigned); err != nil {
		return fmt.Errorf("read which hosts to simulate: %w", err)
	}
	if assigned.Claims != nil {
		return assigned.Claims.serve(in)
	}

	// A move wakes every process at once. Each need not also wake every core.
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), threadsPerProcess))
	priority.SetLowLatency() // as an agent is

	var installs *record.Installs
	if assigned.Record != "" {
		if installs, err = record.CreateInstalls(assigned.Record, assigned.Hosts[0].Name); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, installs.Close()) }()
	}
	s, err := newServer(assigned, installs)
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
		s.move(o.Move)
		s.inject(o.Fault, o.Hosts)
		if o.Await != nil {
			go s.await(ctx, *o.Await, out)
		}
	}
}

func newServer(assigned share, installs *record.Installs) (*server, error) {
	s := &server{hosts: make(map[netip.Addr]*simHost), owners: make(map[location.Key]*simHost)}
	var authority *pki.Authority
	var err error
	if assigned.Authority != "" {
		if authority, err = pki.LoadAuthority(assigned.Authority); err != nil {
			return nil, err
		}
	}
	for _, host := range assigned.Hosts {
		if s.hosts[host.Addr], err = newSimHost(host, shareOf(host.Addr, assigned.Reflectors), authority, installs); err != nil {
			return nil, err
		}
	}
	s.move(assigned.Routes)
	for _, h := range s.hosts {
		h.connect()
	}
	return s, nil
}

func (s *server) move(routes []location.Route) {
	for _, r := range routes {
		old, next := s.owners[r.Key], s.hosts[r.Host]
		delete(s.owners, r.Key)
		if next != nil {
			s.owners[r.Key] = next
			_ = next.endpoint.Load().Advertise(r) // a simulated host's Install cannot fail
		}
		if old != nil && old != next {
			old.endpoint.Load().Withdraw(r.Key)
		}
	}
}

func (s *server) inject(fault Fault, hosts []netip.Addr) {
	for _, addr := range hosts {
		if h := s.hosts[addr]; h != nil {
			h.inject(fault)
		}
	}
}

func (s *server) await(ctx context.Context, g goal, out io.Writer) {
	fewest := math.MaxInt
	for _, h := range s.hosts {
		for !h.reached(g) {
			if ctx.Err() != nil {
				return
			}
			time.Sleep(tablePollInterval)
		}
		fewest = min(fewest, h.endpoint.Load().Len())
	}
	// From here on nearly all of the heap is tables, which never become garbage,
	// and the VMs need the memory.
	if debug.SetGCPercent(steadyGCPercent) != steadyGCPercent {
		debug.FreeOSMemory()
	}
	_ = json.NewEncoder(out).Encode(fewest)
}
