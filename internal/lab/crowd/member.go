package crowd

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

// A Harm is something that can happen to a member.
type Harm string

const (
	Reconnect Harm = "reconnect" // it loses its sessions, and opens new ones
	Reboot    Harm = "reboot"    // it loses its table too
	Stick     Harm = "stick"     // it stops reading at the next route
	Unstick   Harm = "unstick"
)

// A member is one endpoint, and its Installer.
type member struct {
	config   endpoint.Config
	installs *record.Installs // nil if nothing is recorded
	endpoint atomic.Pointer[endpoint.Endpoint]
	stuck    sync.Mutex

	disconnect func()
}

func newMember(host fleet.Host, reflectors []netip.Addr, authority *pki.Authority, installs *record.Installs) (m *member, err error) {
	m = &member{installs: installs, config: endpoint.Config{Addr: host.Addr, Reflectors: reflectors, Log: slog.New(slog.DiscardHandler)}}
	if authority != nil {
		if m.config.Identity, err = authority.Identity(pki.Host, host.Name); err != nil {
			return nil, err
		}
	}
	m.boot()
	return m, nil
}

func (m *member) boot() {
	e, err := endpoint.New(m.config, m)
	if err != nil {
		panic(err) // only Routes could have failed
	}
	m.endpoint.Store(e)
}

func (m *member) connect() {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	e := m.endpoint.Load()
	running.Go(func() { e.Run(ctx) })
	m.disconnect = func() {
		cancel()
		running.Wait()
	}
}

func (m *member) reached(g goal) bool {
	e := m.endpoint.Load()
	for _, r := range g.Routes {
		if has, _ := e.Highest(r.Key); has.Sequence < r.Sequence {
			return false
		}
	}
	return e.Len() >= g.Count && (len(g.Routes) > 0 || e.Sessions() == len(m.config.Reflectors))
}

func (m *member) suffer(harm Harm) {
	switch harm {
	case Reconnect:
		m.disconnect()
		m.connect()
	case Reboot:
		m.disconnect()
		m.boot()
		m.connect()
	case Stick:
		m.stuck.Lock()
	case Unstick:
		m.stuck.Unlock()
	}
}

// Install records r, if it is of a VM that can move.
func (m *member) Install(r location.Route) error {
	if m.installs == nil || isFiller(r.MAC) {
		return nil
	}
	m.stuck.Lock()
	defer m.stuck.Unlock()
	m.installs.Add(record.Install{At: time.Now().UnixNano(), Endpoint: m.config.Addr, VNI: r.VNI, MAC: r.MAC, Host: r.Host, Sequence: r.Sequence})
	return nil
}

// Routes says that a member has only its table.
func (*member) Routes() ([]location.Route, error) { return nil, errors.ErrUnsupported }
