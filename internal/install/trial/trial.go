// Package trial moves a throwaway guest between two real hosts, and measures what a tenant
// and an operator would want to know first.
//
// The guest is an ordinary VM, which is created, moved and deleted through the public API.
// The rest is done by a station that ssh starts on each host, so the agents gain no powers
// and the operator's key stays on the workstation. A trial leaves nothing behind.
package trial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/tallowmere/ferry/api/client"
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/install/trial/guest"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// Config says where to run a trial, and with what guest.
type Config struct {
	From, To string
	Client   string   // the host of the guest's client; empty means From
	SSH      []string // runs a command as root on the address that follows it
	Dir      string   // for the guest's files; empty means From's first directory for guests

	CPU         string
	Accelerator fleet.Accelerator // empty means the best that From has
	MaxSilence  time.Duration

	// Progress is told of each step as it begins.
	Progress func(step string)
}

type trial struct {
	Config
	api  *client.Client
	name string // of the guest, its tenant, its directory and its client's interface

	stations map[string]*remote // by host
	created  []string           // VMs that may exist
	result   Result
}

// Run carries out a trial. Beside an error, the result holds what had been measured until then.
func Run(ctx context.Context, api *client.Client, config Config) (Result, error) {
	config.Client = cmp.Or(config.Client, config.From)
	t := &trial{Config: config, api: api, name: "trial-" + client.NewJobID(), stations: map[string]*remote{}}
	err := t.run(ctx)
	return t.result, errors.Join(err, t.cleanUp(ctx))
}

func (t *trial) run(ctx context.Context) error {
	if err := t.connect(ctx); err != nil {
		return err
	}
	from, to := t.stations[t.From], t.stations[t.To]
	if err := t.measureLink(ctx, from, to); err != nil {
		return err
	}
	if err := t.measureLink(ctx, to, from); err != nil {
		return err
	}
	if err := t.boot(ctx); err != nil {
		return err
	}

	t.Progress("listening to the guest at rest")
	atRest, err := t.observe(ctx, func() error {
		wait.For(ctx, quietTime)
		return nil
	})
	if err != nil {
		return err
	}
	t.result.atRest(atRest)
	slow, err := t.move(ctx, t.From, t.To, min(slowMoveRate, t.pathRate()))
	if err != nil {
		return err
	}
	t.result.Tracking = trackingCost(atRest.FirstWrites, slow.FirstWrites)
	_, err = t.move(ctx, t.To, t.From, 0)
	return err
}

func (t *trial) connect(ctx context.Context) error {
	for _, name := range slices.Compact(slices.Sorted(slices.Values([]string{t.From, t.To, t.Client}))) {
		host, err := t.findHost(ctx, name)
		if err != nil {
			return err
		}
		station, err := dial(t.SSH, host)
		if err != nil {
			return err
		}
		t.stations[name] = station
	}
	return nil
}

// ErrNotAHost is in the error of a trial that was given a rack's name.
var ErrNotAHost = errors.New("a trial needs the names of hosts, which `ferry host list` shows")

func (t *trial) findHost(ctx context.Context, name string) (fleet.Host, error) {
	list, err := t.api.ListHosts(ctx, &ferryv1.ListHostsRequest{At: name})
	if err != nil {
		return fleet.Host{}, err
	}
	for _, host := range list.Hosts {
		if host.Name == name {
			addr, err := netip.ParseAddr(host.Addr)
			return fleet.Host{Name: name, Addr: addr, Link: fleet.Rate(host.Link)}, err
		}
	}
	return fleet.Host{}, fmt.Errorf("%s is not a host; %w", name, ErrNotAHost)
}

func (t *trial) measureLink(ctx context.Context, from, to *remote) error {
	t.Progress(fmt.Sprintf("measuring the link from %s to %s", from.host.Name, to.host.Name))
	path := Path{from.host.Addr, to.host.Addr}
	link := Link{From: from.host.Name, To: to.host.Name, Configured: min(from.host.Link, to.host.Link)}
	if err := to.call(ctx, "Sink", path, nil); err != nil {
		return err
	}
	if err := from.call(ctx, "CheckMTU", path, nil); err != nil {
		return err
	}
	if err := from.call(ctx, "Flood", path, &link.Measured); err != nil {
		return err
	}
	t.result.Links = append(t.result.Links, link)
	return nil
}

// pathRate is what a move can count on, either way.
func (t *trial) pathRate() fleet.Rate {
	there, back := t.result.Links[0], t.result.Links[1]
	return min(there.Measured, back.Measured, there.Configured)
}

// boot creates the guest and its client, and waits for the one to answer the other.
func (t *trial) boot(ctx context.Context) error {
	t.Progress(fmt.Sprintf("booting the guest %s on %s", t.name, t.From))
	vm := fleet.Spec{Name: t.name, Tenant: t.name, Hypervisor: fleet.QEMU, Memory: guest.Memory, Policy: fleet.DefaultPolicy}
	order := GuestOrder{Name: t.name, Dir: t.Dir, WriteRate: min(maxWriteRate, writeShare*t.pathRate())}
	if err := t.stations[t.From].call(ctx, "MakeGuest", order, &vm.Guest); err != nil {
		return err
	}
	if err := t.stations[t.To].call(ctx, "FindGuest", vm.Guest, nil); err != nil {
		return err
	}
	vm.IP = guest.IP
	vm.Guest.CPU = t.CPU
	vm.Guest.Accelerator = t.Accelerator
	vm.Policy.MaxSilence = t.MaxSilence

	if err := t.stations[t.Client].call(ctx, "MakeClient", t.name, nil); err != nil {
		return err
	}
	probe := fleet.Spec{Name: t.name + "-client", Tenant: t.name, Hypervisor: fleet.External, Interface: t.name, NIC: guest.Client, Policy: fleet.DefaultPolicy}
	t.created = []string{vm.Name, probe.Name}
	created, err := t.api.CreateVMs(ctx, &ferryv1.CreateVMsRequest{Vms: []*ferryv1.NewVM{
		{Spec: ferryv1.SpecOf(vm), At: t.From},
		{Spec: ferryv1.SpecOf(probe), At: t.Client},
	}})
	if err != nil {
		return err
	}
	t.result.Accelerator = fleet.Accelerator(created.Vms[0].Spec.GetQemu().GetAccelerator())
	t.result.Client = t.Client
	return t.stations[t.Client].call(ctx, "AwaitGuest", none{}, nil)
}

// observe returns what the client saw while something was done.
func (t *trial) observe(ctx context.Context, do func() error) (period Period, err error) {
	station := t.stations[t.Client]
	if err := station.call(ctx, "BeginPeriod", none{}, nil); err != nil {
		return period, err
	}
	if err := do(); err != nil {
		return period, err
	}
	err = station.call(ctx, "EndPeriod", none{}, &period)
	return period, err
}

// A MoveError is a move that did not commit. Its job says why.
type MoveError struct{ Job *ferryv1.Job }

func (e MoveError) Error() string { return "the guest's move ended " + e.Job.Outcome }

// move moves the guest, at no more than bandwidth unless that is zero.
func (t *trial) move(ctx context.Context, from, to string, bandwidth fleet.Rate) (Period, error) {
	t.Progress("moving the guest to " + to)
	var moved *ferryv1.Task
	period, err := t.observe(ctx, func() error {
		job, err := t.api.Run(ctx, &ferryv1.Order{Move: []string{t.name}, To: to, Bandwidth: float64(bandwidth)}, nil)
		if err != nil {
			return err
		}
		if job.Outcome != ferryv1.Committed {
			return MoveError{job}
		}
		moved = job.Moves[0]
		return nil
	})
	if err == nil {
		t.result.moved(from, to, bandwidth, moved, period)
	}
	return period, err
}

// cleanUp works even if ctx has ended.
func (t *trial) cleanUp(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanUpTimeout)
	defer cancel()
	if len(t.created) > 0 {
		t.Progress("deleting the guest")
		if _, failure := t.api.DeleteVMs(ctx, &ferryv1.DeleteVMsRequest{Names: t.created}); failure != nil {
			err = fmt.Errorf("delete the trial's VMs: %w\n  try: ferry vm delete %s %s", failure, t.created[0], t.created[1])
		}
	}
	for name, station := range t.stations {
		if failure := station.close(); failure != nil && len(t.created) > 0 {
			err = errors.Join(err, fmt.Errorf("clean up on %s: %w; remove the directory %s from the guests' storage", name, failure, t.name))
		}
	}
	return err
}
