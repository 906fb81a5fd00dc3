package testbed

import (
	"context"
	"errors"
	"fmt"
	"slices"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/controller/address"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/machine"
	"github.com/tallowmere/ferry/internal/lab/modelled"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// bootModelled is the rest of Boot for modelled hosts. Their VMs are in the ledger and run before
// any agent does, as in a fleet whose daemons have all been restarted.
func (b *Testbed) bootModelled(ctx context.Context) error {
	if err := b.recordModelledFleet(ctx); err != nil {
		return fmt.Errorf("write the modelled fleet into the ledger: %w", err)
	}
	if err := b.Local.StartModelledRacks(b.VMs); err != nil {
		return err
	}
	if err := b.StartDaemons(ctx, b.Reflectors); err != nil {
		return err
	}
	b.Progress.Printf("starting the hosts' agents")
	for hosts := range slices.Chunk(b.Hosts, modelledHostsStartedAtOnce) {
		if err := b.StartDaemons(ctx, hosts); err != nil {
			return err
		}
	}
	if err := b.Local.StartSimHosts(ctx); err != nil {
		return err
	}
	if err := b.Local.AwaitRoutes(ctx, b.VMs); err != nil {
		return err
	}
	b.Progress.Printf("every host has its routes; starting the controllers")
	if err := b.StartDaemons(ctx, b.Controllers); err != nil {
		return err
	}
	return b.awaitReports(ctx)
}

func (b *Testbed) recordModelledFleet(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, machine.BootTimeout)
	defer cancel()
	incarnation, err := b.Ledger.Incarnation(ctx)
	if err != nil {
		return err
	}
	book := address.NewBook()
	book.AllowLargeTenants()
	_, fillers := b.SimHostRecords(incarnation)
	for _, filler := range fillers {
		book.Note(filler.Spec)
	}
	for _, vm := range b.Scenario.VMs() {
		spec := b.specOf(vm)
		if err := book.Assign(&spec); err != nil {
			return err
		}
		b.VMs = append(b.VMs, fleet.VM{Spec: spec, Host: vm.Host, Sequence: modelled.FirstSequence, Incarnation: incarnation})
	}
	b.Progress.Printf("registering %s, which have no memory and no traffic", show.Count(len(b.VMs), "VM"))
	var hosts []fleet.Host
	for _, n := range b.Hosts {
		hosts = append(hosts, b.HostRecord(n))
	}
	if err := errors.Join(b.sign(b.VMs), b.Ledger.RegisterHost(ctx, hosts...)); err != nil {
		return err
	}
	return b.Ledger.Create(ctx, b.VMs...)
}

// awaitReports returns once the leading controller has heard from every host.
func (b *Testbed) awaitReports(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, machine.BootTimeout)
	defer cancel()
	return wait.Until(ctx, func() error {
		listed, err := b.API.ListHosts(ctx, &ferryv1.ListHostsRequest{})
		for _, h := range listed.GetHosts() {
			if h.Unreachable {
				wait.For(ctx, reportsPollInterval)
				return fmt.Errorf("the controller has not heard from %s", h.Name)
			}
		}
		return err
	})
}
