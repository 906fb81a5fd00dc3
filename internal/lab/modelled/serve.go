package modelled

import (
	"fmt"
	"io"
	"net/rpc"
	"net/rpc/jsonrpc"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/cores"
	"github.com/tallowmere/ferry/internal/system/priority"
)

const serviceName = "Rack"

type nothing = struct{}

// Serve is the process of one rack. It returns when in ends.
func Serve(in io.Reader, out io.WriteCloser) error {
	runtime.GOMAXPROCS(threadsPerRack)
	debug.SetGCPercent(gcPercent)
	priority.RenounceRealtime()
	priority.SetLowLatency() // as an agent is, or the store and the controllers would starve the hosts
	priority.SetTimerSlack(timerSlack)
	all := cores.Of(0)
	priority.EachThread(os.Getpid(), func(id int) { cores.Pin(id, all[int(controlPlaneShare*float64(len(all))):]) })
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, &service{hosts: map[string]*host{}}); err != nil {
		return err
	}
	server.ServeCodec(jsonrpc.NewServerCodec(pipes{in, out}))
	return nil
}

// A service answers a Rack, which describes the methods. Build is the first call.
type service struct {
	hosts    map[string]*host
	installs *installLog
}

func (s *service) Build(config Config, _ *nothing) error {
	authority, err := pki.LoadAuthority(config.Authority)
	if err != nil {
		return err
	}
	links, err := OpenLinks(config.Links, config.Fleet)
	if err != nil {
		return err
	}
	if s.installs, err = newInstallLog(config.Record, config.Name); err != nil {
		return err
	}
	routes, incarnation, err := loadFirstRoutes(config.Routes)
	if err != nil {
		return err
	}
	hosts := config.Hosts
	config.Hosts = nil // so that the VMs' records can be freed
	for _, h := range hosts {
		if err := authority.Issue(h.Certs, pki.Host, h.Record.Name, h.Record.Addr); err != nil {
			return err
		}
		s.hosts[h.Record.Name] = newHost(&config, h, links, s.installs, routes, incarnation)
	}
	return nil
}

func (s *service) Set(c Condition, killed *[]string) (err error) {
	*killed, err = s.hosts[c.Host].set(c)
	return err
}

func (s *service) Copies(host string, n *int) error {
	*n = s.hosts[host].keepers.count()
	return nil
}

func (s *service) CheckRoutes(routes int, _ *nothing) error {
	for name, h := range s.hosts {
		if has := h.kernel.Load().countRoutes(); has < routes {
			return fmt.Errorf("%s has %d of %d routes", name, has, routes)
		}
	}
	return nil
}

func (s *service) EndRecording(_ nothing, gates *record.Gates) error {
	for _, h := range s.hosts {
		h.keepers.addEvidence(gates)
	}
	return s.installs.close()
}
