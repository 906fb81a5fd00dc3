package provision

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/adoption"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/controller/power"
	"github.com/tallowmere/ferry/internal/controller/repair"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file adopts libvirt's domains. To its host, an adoption is the boot of a VM that happens to
// be running already, so it takes the same steps in the ledger.

// A foundDomain is one that a host's libvirt runs.
type foundDomain struct {
	*agentv1.Domain
	host string
}

// AdoptDomains adopts each domain that it can, and says why it cannot adopt the others.
func (c *Creator) AdoptDomains(ctx context.Context, req *ferryv1.AdoptDomainsRequest) (*ferryv1.AdoptDomainsResponse, error) {
	wishes, err := adoption.Parse(req)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	found, err := c.findDomains(ctx, req.At, req.Names)
	if err != nil {
		return nil, err
	}
	var domains []*agentv1.Domain
	for _, domain := range found {
		domains = append(domains, domain.Domain)
	}
	if err := wishes.CheckUsed(domains); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return c.adoptFound(ctx, found, wishes, len(req.Join) > 0)
}

// AdoptStarted is AdoptDomains on a host's word alone, for domains of that host which may have ended
// since. It adopts none that has the UUID of another VM, whose own directories and records it would get.
func (c *Creator) AdoptStarted(ctx context.Context, req *ferryv1.AdoptDomainsRequest) (*ferryv1.AdoptDomainsResponse, error) {
	wishes, err := adoption.Parse(req)
	if err != nil {
		return nil, err
	}
	found, err := c.findDomains(ctx, req.At, nil)
	if err != nil {
		return nil, err
	}
	failures, nameOf := map[string]string{}, map[string]string{}
	for _, name := range req.Names {
		failures[name] = "libvirt no longer runs it"
	}
	for _, domain := range found {
		nameOf[domain.Uuid] = domain.Name
	}
	for vm := range c.Fleet.All() {
		if _, wanted := nameOf[vm.Domain.UUID]; wanted {
			nameOf[vm.Domain.UUID] = vm.Name
		}
	}
	found = slices.DeleteFunc(found, func(domain foundDomain) bool {
		if _, wanted := failures[domain.Name]; !wanted {
			return true
		}
		if other := nameOf[domain.Uuid]; other != domain.Name {
			failures[domain.Name] = fmt.Sprintf("%s has the same UUID; if the domain has been renamed, run `ferry vm release %[1]s`", other)
			return true
		}
		delete(failures, domain.Name)
		return false
	})
	response, err := c.adoptFound(ctx, found, wishes, false)
	if err == nil {
		maps.Copy(response.Failures, failures)
	}
	return response, err
}

func (c *Creator) adoptFound(ctx context.Context, found []foundDomain, wishes adoption.Wishes, joins bool) (_ *ferryv1.AdoptDomainsResponse, err error) {
	var names []string
	for _, domain := range found {
		names = append(names, domain.Name)
	}
	if err := c.proof.CheckNamesAreKnownOrFree(ctx, names); err != nil {
		return nil, err
	}
	var servers []fleet.Spec
	if joins {
		if servers, err = c.mender.ForgottenServers(ctx); err != nil {
			return nil, err
		}
	}

	failures := make([]error, len(found))
	err = leader.ForEach(found, func(i int, domain foundDomain) error {
		failures[i] = c.adopt(ctx, domain, wishes, servers)
		return nil
	})
	if err := errors.Join(err, c.Fleet.Sync(ctx)); err != nil {
		return nil, err
	}
	response := &ferryv1.AdoptDomainsResponse{Failures: map[string]string{}}
	var adopted []fleet.VM
	for i, domain := range found {
		if vm, _ := c.Fleet.VM(domain.Name); failures[i] == nil {
			adopted = append(adopted, vm)
			response.Vms = append(response.Vms, c.DescribeVM(vm))
		} else {
			response.Failures[domain.Name] = outcome.MessageOf(failures[i])
		}
	}
	c.power.Disks.Survey.OutrankOldCopies(ctx, adopted)
	return response, nil
}

// findDomains asks the hosts of a place for the named domains, or for all if none is named.
func (c *Creator) findDomains(ctx context.Context, place string, names []string) (found []foundDomain, err error) {
	if place == "" {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "name the host or rack whose libvirt runs the domains")
	}
	hosts, err := c.Fleet.Lookup.HostsOf(place)
	if err != nil {
		return nil, err
	}
	hosts = slices.DeleteFunc(hosts, func(h inventory.Host) bool { return !h.HasAgent() })
	answers, failures := make([][]*agentv1.Domain, len(hosts)), make([]error, len(hosts))
	var asks sync.WaitGroup
	for i, h := range hosts {
		asks.Go(func() { answers[i], failures[i] = c.DescribeDomains(ctx, h.Name) })
	}
	asks.Wait()
	for i, h := range hosts {
		if failures[i] != nil {
			return nil, failures[i]
		}
		for _, domain := range answers[i] {
			vm, _ := c.Fleet.VM(domain.Name)
			ferrysOtherCopy := vm.Domain.UUID == domain.Uuid && domain.Paused && vm.Host != h.Name
			if !ferrysOtherCopy && (len(names) == 0 || slices.Contains(names, domain.Name)) {
				found = append(found, foundDomain{domain, h.Name})
			}
		}
	}
	hostOf := map[string]string{}
	for _, domain := range found {
		if other, twice := hostOf[domain.Name]; twice {
			return nil, outcome.Refusef("both %s and %s run a domain named %s, and a name must be unique in the fleet; adopt the others by name, or rename one with virsh", other, domain.host, domain.Name)
		}
		hostOf[domain.Name] = domain.host
	}
	for _, name := range names {
		if hostOf[name] == "" {
			return nil, outcome.Errorf(connect.CodeNotFound, "libvirt runs no domain named %q in %s; see `virsh list` there", name, place)
		}
	}
	return found, nil
}

// takeAdoptionTurn locks a domain for one adoption, so that an operator's adoption and Ferry's own
// do not undo each other's steps. If another adoption is under way, done is nil, and other is
// closed when that adoption ends.
func (c *Creator) takeAdoptionTurn(name string) (done func(), other <-chan struct{}) {
	ended := make(chan struct{})
	if earlier, busy := c.adopting.LoadOrStore(name, ended); busy {
		return nil, earlier.(chan struct{})
	}
	return func() {
		c.adopting.Delete(name)
		close(ended)
	}, nil
}

// WhileNotAdopting calls do, and lets no adoption of the domain begin meanwhile. It fails if one is under way.
func (c *Creator) WhileNotAdopting(name string, do func() error) error {
	done, other := c.takeAdoptionTurn(name)
	if other != nil {
		return fmt.Errorf("%s is being adopted", name)
	}
	defer done()
	return do()
}

func (c *Creator) adopt(ctx context.Context, domain foundDomain, wishes adoption.Wishes, forgottenServers []fleet.Spec) error {
	done, other := c.takeAdoptionTurn(domain.Name)
	for ; other != nil; done, other = c.takeAdoptionTurn(domain.Name) {
		select {
		case <-other:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer done()
	if vm, exists := c.CurrentVMs(ctx, domain.Name)[domain.Name]; exists {
		if vm.Hypervisor != fleet.Libvirt || vm.Domain.UUID != domain.Uuid {
			return fmt.Errorf("there is already a different VM of that name, on %s; delete or release that VM, or rename the domain", vm.Host)
		}
		if err := wishes.CheckSame(vm.Spec, domain.Domain); err != nil {
			return err
		}
		if vm.State == ferryv1.Unplugged && vm.Host == domain.host {
			return refusalFor(repair.Unplugged(vm.Name))
		}
		return c.adoptAgain(ctx, vm, domain)
	}
	if old, found := c.Fleet.Domains.FormerName(domain.host, domain.Name, domain.Uuid); found {
		return refusalFor(repair.Renamed(old, domain.Name))
	}
	machines, err := vitalMachines(ctx, c.Ledger)
	if err != nil {
		return err
	}
	if err := checkIsNoControlMachine(domain.Domain, machines); err != nil {
		return err
	}
	var boots map[string]power.Boot
	err = c.Jobs.WithRoom(func(plan.Fleet) error { // which also keeps others from handing out addresses
		vm, err := c.draftDomain(ctx, domain, wishes, forgottenServers)
		if err == nil {
			boots, err = c.record(ctx, []power.NewVM{{VM: &vm, At: domain.host}})
		}
		return err
	})
	if err == nil {
		_, err = boots[domain.Name]()
	}
	return err
}

func refusalFor(wrong *ferryv1.WrongRecord) error {
	return fmt.Errorf("%s; %s", wrong.Problem, wrong.Remedy)
}

func (c *Creator) draftDomain(ctx context.Context, domain foundDomain, wishes adoption.Wishes, forgottenServers []fleet.Spec) (vm fleet.VM, err error) {
	spec, joining, err := wishes.Draft(domain.Domain)
	if err != nil {
		return vm, err
	}
	tenants := map[string]bool{}
	for _, attachment := range joining {
		tenants[attachment.Tenant] = true
	}
	book, err := c.AddressBook(ctx, tenants)
	if err != nil {
		return vm, err
	}
	for _, server := range forgottenServers {
		reserveServer(book, tenants, server)
	}
	for i, attachment := range joining {
		seen := fleet.Spec{Name: spec.Name, Tenant: attachment.Tenant, NIC: attachment.NIC}
		if err := book.Assign(&seen); err != nil {
			return vm, fmt.Errorf("the interface %s cannot join tenant %s: %w", seen.MAC, seen.Tenant, err)
		}
		joining[i].NIC = seen.NIC
	}
	vm = fleet.VM{Host: domain.host, Sequence: 1, Incarnation: c.Fleet.Incarnation()}
	if vm.Spec, err = adoption.Attach(spec, joining, domain.Domain); err != nil {
		return vm, err
	}
	releasedAt, err := c.HighestTombstone(ctx, vm.Spec)
	if releasedAt >= fleet.MaxSequence {
		return vm, errors.New("the sequences of one of its MACs are used up; give that interface another")
	}
	vm.Sequence += releasedAt
	return vm, err
}

// adoptAgain adopts a domain that already has a record. If libvirt has started the domain anew, or
// has moved it, adoptAgain updates the record to match.
func (c *Creator) adoptAgain(ctx context.Context, vm inventory.VM, domain foundDomain) error {
	owner, _ := c.Fleet.Host(vm.Host)
	if held := owner.Report.CopyOf(vm.Name) != nil && owner.Report.Answered(); held && vm.Host == domain.host {
		return nil
	} else if held {
		return fmt.Errorf("the ledger's copy of the domain is on %s, so %s runs a second one; end the wrong one with `virsh destroy`", vm.Host, domain.host)
	}
	spec, err := adoption.Refresh(vm.Spec, domain.Domain)
	if errors.Is(err, adoption.ErrEdited) {
		c.Fleet.Domains.NoteEdited(vm.VM)
	}
	if err != nil {
		return err
	}
	if err := c.power.TakeBack(ctx, vm, spec, domain.host); err != nil || vm.Host == domain.host {
		return err
	}
	// If the domain has brought local disks, they are newer than those that it has left behind.
	return outcome.FromAgent("label the disks of "+vm.Name, domain.host, c.power.Disks.Survey.Outrank(ctx, vm.VM, domain.host))
}

// FollowDomain makes the record of a domain that has no copy, or has another size, follow what its host reports.
func (c *Creator) FollowDomain(ctx context.Context, record fleet.VM) {
	host, _ := c.Fleet.Host(record.Host)
	if memory := host.Report.PluggedMemory(record); memory != record.Memory {
		if err := c.resize(ctx, record, memory); err != nil {
			slog.Warn("cannot yet record a domain's new size", "vm", record.Name, "memory", memory, "error", err)
		}
	} else if host.Report.RunsUnmanaged(record.Name) {
		c.followRestart(ctx, record)
	} else if err := c.power.CloseLostMove(ctx, record); err != nil {
		slog.Debug("cannot yet end the move in which a domain was lost", "vm", record.Name, "error", err)
	}
}

// resize gives a running domain's record another size, and the permit that vouches for it. That
// outranks the permit of any move that has yet to open.
func (c *Creator) resize(ctx context.Context, vm fleet.VM, memory fleet.Bytes) error {
	ctx, cancel := context.WithTimeout(ctx, leader.FollowRestartTimeout)
	defer cancel()
	if vm.Incarnation != c.Fleet.Incarnation() {
		return errors.New("its host has yet to confirm the record")
	}
	next := vm
	next.Memory = memory
	next.Permit = c.PermitToRun(next)
	if err := c.Checkpoints.NotePermit(ctx, vm.Name, next.Permit); err != nil {
		return err
	}
	if _, err := c.Replace(ctx, vm, next); err != nil {
		return err
	}
	slog.Info("recorded a domain's new size", "vm", vm.Name, "memory", memory)
	return c.HaveRecordRead(ctx, next)
}

// followRestart takes back a domain that libvirt has started again on its own host, as after a reboot.
func (c *Creator) followRestart(ctx context.Context, record fleet.VM) {
	done, other := c.takeAdoptionTurn(record.Name)
	if other != nil {
		return // a later poll looks again
	}
	defer done()
	ctx, cancel := context.WithTimeout(ctx, leader.FollowRestartTimeout)
	defer cancel()
	err := func() error {
		found, err := c.findDomains(ctx, record.Host, []string{record.Name})
		if err != nil {
			return err
		}
		vm, err := c.CurrentVM(ctx, record.Name)
		if err != nil || vm.Host != record.Host || vm.Domain.UUID != found[0].Uuid || vm.Stale && !c.Fleet.Domains.HasRestarted(vm.VM) {
			return errors.Join(outcome.ErrRecordChanged, err)
		}
		return c.adoptAgain(ctx, vm, found[0])
	}()
	if err != nil {
		slog.Warn("cannot yet take back a domain that libvirt has started again", "vm", record.Name, "host", record.Host, "error", err)
		return
	}
	slog.Info("took back a domain that libvirt has started again", "vm", record.Name, "host", record.Host)
}
