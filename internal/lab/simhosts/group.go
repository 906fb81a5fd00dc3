package simhosts

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
)

// Verb is the hidden verb that must call Serve.
const Verb = "lab-simhosts"

// Config says which hosts to simulate. They and their VMs must be in the ledger.
type Config struct {
	Hosts      []fleet.Host
	VMs        []fleet.VM
	Reflectors []netip.Addr

	// Authority is the directory of one that pki.Authority.Save wrote. Without it
	// the hosts speak plain BGP.
	Authority string

	// Store has the members at which the hosts claim their VMs after it has restarted, if they are to.
	Store []netip.Addr

	// Record is the directory of the run's record, if there is one.
	Record string
}

// A Group is the processes that hold the hosts.
type Group struct {
	processes []*process // that hold hosts
	claimers  []*process
}

type process struct {
	cmd     *exec.Cmd
	orders  io.WriteCloser
	answers *json.Decoder
	stderr  bytes.Buffer
}

// Start starts the hosts, and returns once each has a whole table and all its
// sessions. The command must run Verb, and start must start it where Block is.
func Start(ctx context.Context, config Config, command func() *exec.Cmd, start func(*exec.Cmd) error) (*Group, error) {
	routes := routesByHost(config)
	g := new(Group)
	for hosts := range slices.Chunk(config.Hosts, perProcess) {
		p, err := startProcess(command(), start)
		if err != nil {
			return nil, errors.Join(err, g.Stop())
		}
		g.processes = append(g.processes, p)
		s := share{Hosts: hosts, Reflectors: config.Reflectors, Authority: config.Authority, Record: config.Record}
		for _, host := range hosts {
			s.Routes = append(s.Routes, routes[host.Name]...)
		}
		p.tell(s)
	}
	if _, err := g.Await(ctx, 0); err != nil {
		return nil, errors.Join(err, g.Stop())
	}
	if len(config.Store) > 0 {
		p, err := startProcess(command(), start)
		if err != nil {
			return nil, errors.Join(err, g.Stop())
		}
		g.claimers = append(g.claimers, p)
		p.tell(share{Claims: &claims{Store: config.Store, Authority: config.Authority, Fillers: fillersByHost(config)}})
	}
	return g, nil
}

// fillersByHost leaves out the hosts of other groups.
func fillersByHost(config Config) map[string][]string {
	fillers := map[string][]string{}
	for _, host := range config.Hosts {
		fillers[host.Name] = nil
	}
	for _, vm := range config.VMs {
		if names, isHere := fillers[vm.Host]; isHere {
			fillers[vm.Host] = append(names, vm.Name)
		}
	}
	return fillers
}

func routesByHost(config Config) map[string][]location.Route {
	addrs := make(map[string]netip.Addr)
	for _, host := range config.Hosts {
		addrs[host.Name] = host.Addr
	}
	routes := make(map[string][]location.Route)
	for _, vm := range config.VMs {
		routes[vm.Host] = append(routes[vm.Host], location.At(vm.NIC, addrs[vm.Host], vm.Sequence))
	}
	return routes
}

func startProcess(cmd *exec.Cmd, start func(*exec.Cmd) error) (*process, error) {
	p := &process{cmd: cmd}
	cmd.Stderr = &p.stderr
	orders, inErr := cmd.StdinPipe()
	answers, outErr := cmd.StdoutPipe()
	err := errors.Join(inErr, outErr)
	if err == nil {
		err = start(cmd)
	}
	if err != nil {
		return nil, fmt.Errorf("start the simulated hosts: %w", err)
	}
	p.orders, p.answers = orders, json.NewDecoder(answers)
	return p, nil
}

// tell leaves it to Await and Stop to report a process that has died.
func (p *process) tell(message any) { _ = json.NewEncoder(p.orders).Encode(message) }

// Await waits until every host has all its sessions, and at least so many
// routes. It returns how many the smallest table has. If ctx ends first, the
// group can only be stopped.
func (g *Group) Await(ctx context.Context, routes int) (fewest int, err error) {
	return g.await(ctx, goal{Count: routes})
}

// AwaitRoutes waits until every host has the routes, or newer ones.
func (g *Group) AwaitRoutes(ctx context.Context, routes []location.Route) error {
	_, err := g.await(ctx, goal{Routes: routes})
	return err
}

func (g *Group) await(ctx context.Context, goal goal) (fewest int, err error) {
	counts := make([]int, len(g.processes))
	var all errgroup.Group
	for i, p := range g.processes {
		p.tell(order{Await: &goal})
		all.Go(func() error {
			defer context.AfterFunc(ctx, func() { p.orders.Close() })()
			return p.answers.Decode(&counts[i])
		})
	}
	if err := all.Wait(); err != nil {
		return 0, fmt.Errorf("the simulated hosts did not get their tables: %w", errors.Join(context.Cause(ctx), err))
	}
	if len(counts) == 0 {
		return 0, nil
	}
	return slices.Min(counts), nil
}

// Move has the host of each route advertise it at a given time, and the VM's
// last host withdraw.
func (g *Group) Move(at time.Time, routes ...location.Route) {
	for _, p := range g.processes {
		p.tell(order{At: at, Move: routes})
	}
}

// Inject makes a fault happen to the hosts at those addresses.
func (g *Group) Inject(fault Fault, hosts []netip.Addr) {
	for _, p := range g.processes {
		p.tell(order{Fault: fault, Hosts: hosts})
	}
}

// Pids lists the group's processes.
func (g *Group) Pids() (pids []int) {
	for _, p := range g.processes {
		pids = append(pids, p.cmd.Process.Pid)
	}
	return pids
}

// Stop ends the hosts, and returns once their record is whole.
func (g *Group) Stop() (err error) {
	all := slices.Concat(g.processes, g.claimers)
	for _, p := range all {
		p.orders.Close()
	}
	for _, p := range all {
		if exit := p.cmd.Wait(); exit != nil {
			err = errors.Join(err, fmt.Errorf("a process of simulated hosts: %w: %.2000s", exit, bytes.TrimSpace(p.stderr.Bytes())))
		}
	}
	*g = Group{}
	return err
}
