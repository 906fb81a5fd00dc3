package simhosts

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/network/endpoint"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/pki"
)

// A Fault is something that can happen to a host.
type Fault string

const (
	Reconnect Fault = "reconnect" // it loses its sessions, and opens new ones
	Reboot    Fault = "reboot"    // it loses its table too
	Stick     Fault = "stick"     // it stops reading at the next route
	Unstick   Fault = "unstick"
)

// A simHost is one endpoint, and its Installer.
type simHost struct {
	config   endpoint.Config
	installs *record.Installs // nil if nothing is recorded
	endpoint atomic.Pointer[endpoint.Endpoint]
	stuck    sync.Mutex

	disconnect func()
}

func newSimHost(host fleet.Host, reflectors []netip.Addr, authority *pki.Authority, installs *record.Installs) (h *simHost, err error) {
	h = &simHost{installs: installs, config: endpoint.Config{Addr: host.Addr, Reflectors: reflectors, Log: slog.New(slog.DiscardHandler)}}
	if authority != nil {
		if h.config.Identity, err = authority.Identity(pki.Host, host.Name); err != nil {
			return nil, err
		}
	}
	h.boot()
	return h, nil
}

func (h *simHost) boot() {
	e, err := endpoint.New(h.config, h)
	if err != nil {
		panic(err) // only Routes could have failed
	}
	h.endpoint.Store(e)
}

func (h *simHost) connect() {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	e := h.endpoint.Load()
	running.Go(func() { e.Run(ctx) })
	h.disconnect = func() {
		cancel()
		running.Wait()
	}
}

func (h *simHost) reached(g goal) bool {
	e := h.endpoint.Load()
	for _, r := range g.Routes {
		if has, _ := e.Highest(r.Key); has.Sequence < r.Sequence {
			return false
		}
	}
	return e.Len() >= g.Count && (len(g.Routes) > 0 || e.Sessions() == len(h.config.Reflectors))
}

func (h *simHost) inject(fault Fault) {
	switch fault {
	case Reconnect:
		h.disconnect()
		h.connect()
	case Reboot:
		h.disconnect()
		h.boot()
		h.connect()
	case Stick:
		h.stuck.Lock()
	case Unstick:
		h.stuck.Unlock()
	}
}

// Install records r, if it is of a VM that can move.
func (h *simHost) Install(r location.Route) error {
	if h.installs == nil || IsFiller(r.MAC) {
		return nil
	}
	h.stuck.Lock()
	defer h.stuck.Unlock()
	h.installs.Add(record.Install{At: time.Now().UnixNano(), Endpoint: h.config.Addr, VNI: r.VNI, MAC: r.MAC, Host: r.Host, Sequence: r.Sequence})
	return nil
}

// Routes says that a host has only its table.
func (*simHost) Routes() ([]location.Route, error) { return nil, errors.ErrUnsupported }
