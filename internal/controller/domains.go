package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/adoption"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/plan"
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
func (c *Controller) AdoptDomains(ctx context.Context, req *ferryv1.AdoptDomainsRequest) (*ferryv1.AdoptDomainsResponse, error) {
	ctx, t, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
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

	var names []string
	for _, domain := range found {
		names = append(names, domain.Name)
	}
	if err := c.checkNamesAreKnownOrFree(ctx, names); err != nil {
		return nil, err
	}
	var servers []fleet.Spec
	if len(req.Join) > 0 {
		if servers, err = c.forgottenServers(ctx); err != nil {
			return nil, err
		}
	}

	failures := make([]error, len(found))
	var adoptions errgroup.Group
	adoptions.SetLimit(maxParallelVMs)
	for i, domain := range found {
		adoptions.Go(func() error {
			failures[i] = c.adopt(ctx, t, domain, wishes, servers)
			return nil
		})
	}
	if err := errors.Join(adoptions.Wait(), c.fleet.Sync(ctx)); err != nil {
		return nil, err
	}
	response := &ferryv1.AdoptDomainsResponse{Failures: map[string]string{}}
	for i, domain := range found {
		if vm, _ := c.fleet.VM(domain.Name); failures[i] == nil {
			response.Vms = append(response.Vms, c.describeVM(vm))
		} else {
			response.Failures[domain.Name] = messageOf(failures[i])
		}
	}
	return response, nil
}

// findDomains asks the hosts of a place for the named domains, or for all if none is named.
func (c *Controller) findDomains(ctx context.Context, place string, names []string) (found []foundDomain, err error) {
	if place == "" {
		return nil, errorf(connect.CodeInvalidArgument, "name the host or rack whose libvirt runs the domains")
	}
	hosts, err := c.fleet.HostsOf(place)
	if err != nil {
		return nil, err
	}
	hosts = slices.DeleteFunc(hosts, func(h inventory.Host) bool { return !h.HasAgent() })
	answers, failures := make([][]*agentv1.Domain, len(hosts)), make([]error, len(hosts))
	var asks sync.WaitGroup
	for i, h := range hosts {
		asks.Go(func() { answers[i], failures[i] = c.describeDomains(ctx, h.Name) })
	}
	asks.Wait()
	for i, h := range hosts {
		if failures[i] != nil {
			return nil, failures[i]
		}
		for _, domain := range answers[i] {
			vm, _ := c.fleet.VM(domain.Name)
			ferrysOtherCopy := vm.Domain.UUID == domain.Uuid && domain.Paused && vm.Host != h.Name
			if !ferrysOtherCopy && (len(names) == 0 || slices.Contains(names, domain.Name)) {
				found = append(found, foundDomain{domain, h.Name})
			}
		}
	}
	hostOf := map[string]string{}
	for _, domain := range found {
		if other, twice := hostOf[domain.Name]; twice {
			return nil, errorf(connect.CodeFailedPrecondition, "both %s and %s run a domain named %s, and a name must be unique in the fleet; adopt the others by name, or rename one with virsh", other, domain.host, domain.Name)
		}
		hostOf[domain.Name] = domain.host
	}
	for _, name := range names {
		if hostOf[name] == "" {
			return nil, errorf(connect.CodeNotFound, "libvirt runs no domain named %q in %s; see `virsh list` there", name, place)
		}
	}
	return found, nil
}

func (c *Controller) describeDomains(ctx context.Context, host string) ([]*agentv1.Domain, error) {
	agent, err := c.fleet.Agent(host)
	if err != nil {
		return nil, err
	}
	answer, err := agent.DescribeDomains(ctx, connect.NewRequest(&agentv1.DescribeDomainsRequest{}))
	if err != nil {
		return nil, fromAgent("list libvirt's domains", host, err)
	}
	return answer.Msg.Domains, nil
}

// takeAdoptionTurn keeps an operator's adoption of a domain and Ferry's own from undoing each
// other's steps. If one is under way, it returns only a channel that is closed when that has ended.
func (c *Controller) takeAdoptionTurn(name string) (done func(), other <-chan struct{}) {
	ended := make(chan struct{})
	if earlier, busy := c.adopting.LoadOrStore(name, ended); busy {
		return nil, earlier.(chan struct{})
	}
	return func() {
		c.adopting.Delete(name)
		close(ended)
	}, nil
}

func (c *Controller) adopt(ctx context.Context, t *term, domain foundDomain, wishes adoption.Wishes, forgottenServers []fleet.Spec) error {
	done, other := c.takeAdoptionTurn(domain.Name)
	for ; other != nil; done, other = c.takeAdoptionTurn(domain.Name) {
		select {
		case <-other:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer done()
	if vm, exists := c.currentVMs(ctx, domain.Name)[domain.Name]; exists {
		if vm.Hypervisor != fleet.Libvirt || vm.Domain.UUID != domain.Uuid {
			return fmt.Errorf("there is already a different VM of that name, on %s; delete or release that VM, or rename the domain", vm.Host)
		}
		if err := wishes.CheckSame(vm.Spec, domain.Domain); err != nil {
			return err
		}
		if vm.State == ferryv1.Unplugged && vm.Host == domain.host {
			return refusalFor(unplugged(vm.Name))
		}
		return c.adoptAgain(ctx, t, vm, domain)
	}
	if old, found := c.fleet.FormerName(domain.host, domain.Name, domain.Uuid); found {
		return refusalFor(renamed(old, domain.Name))
	}
	defer c.fleet.Booting(domain.Name)()
	vms := []newVM{{}}
	err := t.jobs.WithRoom(func(plan.Fleet) (err error) { // which also keeps others from handing out addresses
		if vms[0].VM, err = c.draftDomain(ctx, domain, wishes, forgottenServers); err != nil {
			return err
		}
		t.jobs.ForgetHomes([]string{domain.Name})
		return c.record(ctx, vms)
	})
	if err != nil {
		return err
	}
	_, err = c.bootNew(ctx, t, vms[0], domain.host)
	return err
}

func refusalFor(wrong *ferryv1.WrongRecord) error {
	return fmt.Errorf("%s; %s", wrong.Problem, wrong.Remedy)
}

func (c *Controller) draftDomain(ctx context.Context, domain foundDomain, wishes adoption.Wishes, forgottenServers []fleet.Spec) (vm fleet.VM, err error) {
	spec, joining, err := wishes.Draft(domain.Domain)
	if err != nil {
		return vm, err
	}
	tenants := map[string]bool{}
	for _, attachment := range joining {
		tenants[attachment.Tenant] = true
	}
	book, err := c.addressBook(ctx, tenants)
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
	vm = fleet.VM{Host: domain.host, Sequence: 1, Incarnation: c.fleet.Incarnation()}
	if vm.Spec, err = adoption.Attach(spec, joining, domain.Domain); err != nil {
		return vm, err
	}
	releasedAt, err := c.highestTombstone(ctx, vm.Spec)
	if releasedAt >= fleet.MaxSequence {
		return vm, errors.New("the sequences of one of its MACs are used up; give that interface another")
	}
	vm.Sequence += releasedAt
	return vm, err
}

// adoptAgain is for a domain that has a record. If libvirt has started the domain anew, or has moved
// it, the record follows, by the three steps in power.go.
func (c *Controller) adoptAgain(ctx context.Context, t *term, vm inventory.VM, domain foundDomain) error {
	owner, _ := c.fleet.Host(vm.Host)
	if held := owner.Report.CopyOf(vm.Name) != nil && owner.Report.Answered(); held && vm.Host == domain.host {
		return nil
	} else if held {
		return fmt.Errorf("the ledger's copy of the domain is on %s, so %s runs a second one; end the wrong one with `virsh destroy`", vm.Host, domain.host)
	}
	spec, err := adoption.Refresh(vm.Spec, domain.Domain)
	if errors.Is(err, adoption.ErrEdited) {
		c.edited.Store(vm.Name, vm.Sequence)
	}
	if err != nil {
		return err
	}
	// That the domain runs elsewhere is the operator's word that a host which is down does not run it.
	if err := c.checkNoCopyRuns(ctx, vm, vm.Host != domain.host); err != nil {
		return err
	}
	record := vm.VM
	if !record.IsShutDown() {
		if record, err = c.markStopped(ctx, record); err != nil {
			return err
		}
	}
	defer c.fleet.Booting(vm.Name)()
	if err := c.confirmAbsent(ctx, record); err != nil {
		return err
	}
	record, err = c.renew(ctx, record, func(next *fleet.VM) {
		next.Spec = spec
		next.Host = domain.host
	})
	if err != nil {
		return err
	}
	c.edited.Delete(vm.Name)
	if vm.Host != domain.host {
		t.jobs.ForgetHomes([]string{vm.Name})
	}
	if record, err = c.start(ctx, record); err != nil {
		c.noteFailedBoot(ctx, record, err)
		return fromAgent("adopt "+vm.Name, record.Host, err)
	}
	if vm.Stale || vm.Reclaimed {
		c.outbidOldRoutes(ctx)
	}
	return nil
}

// runsEdited reports whether libvirt has started a domain again, and Ferry has failed to take it back
// because an interface has changed. Each leader finds that out for itself, in followRestart.
func (c *Controller) runsEdited(vm fleet.VM) bool {
	sequence, failed := c.edited.Load(vm.Name)
	return failed && sequence == vm.Sequence && c.fleet.HasRestarted(vm)
}

// followDomain makes the record of a domain that has no copy follow what its host reports.
func (c *Controller) followDomain(ctx context.Context, record fleet.VM) {
	if host, _ := c.fleet.Host(record.Host); host.Report.RunsUnmanaged(record.Name) {
		c.followRestart(ctx, record)
	} else if err := c.closeLostMove(ctx, record); err != nil {
		slog.Debug("cannot yet end the move in which a domain was lost", "vm", record.Name, "error", err)
	}
}

// closeLostMove gives a domain that runs nowhere back to its source, where libvirt may then start it.
func (c *Controller) closeLostMove(ctx context.Context, record fleet.VM) error {
	ctx, cancel := context.WithTimeout(ctx, followRestartTimeout)
	defer cancel()
	ctx, _, err := c.begin(ctx)
	if err != nil {
		return err
	}
	vm, err := c.currentVM(ctx, record.Name)
	if err != nil || vm.VM != record || vm.State != ferryv1.Lost || vm.Stale || !vm.Move.UnderWay() {
		return errors.Join(errRecordChanged, err)
	}
	if err := errors.Join(c.checkNoCopyRuns(ctx, vm, false), c.checkNotStrayed(record)); err != nil {
		return err
	}
	_, err = c.renew(ctx, record, func(*fleet.VM) {})
	return err
}

// checkNotStrayed fails if libvirt runs a domain on the destination of its move, without Ferry.
func (c *Controller) checkNotStrayed(vm fleet.VM) error {
	if slices.ContainsFunc(c.fleet.Strayed(vm.Move.To), func(other fleet.VM) bool { return other.Name == vm.Name }) {
		return errorf(connect.CodeFailedPrecondition, "libvirt has started %s again on %s\n  try: ferry vm delete %[1]s discards the paused copy; then ferry vm adopt %[1]s --at %[2]s", vm.Name, vm.Move.To)
	}
	return nil
}

// followRestart takes back a domain that libvirt has started again on its own host, as after a reboot.
func (c *Controller) followRestart(ctx context.Context, record fleet.VM) {
	done, other := c.takeAdoptionTurn(record.Name)
	if other != nil {
		return // a later poll looks again
	}
	defer done()
	ctx, cancel := context.WithTimeout(ctx, followRestartTimeout)
	defer cancel()
	err := func() error {
		ctx, t, err := c.begin(ctx)
		if err != nil {
			return err
		}
		found, err := c.findDomains(ctx, record.Host, []string{record.Name})
		if err != nil {
			return err
		}
		vm, err := c.currentVM(ctx, record.Name)
		if err != nil || vm.Host != record.Host || vm.Domain.UUID != found[0].Uuid || vm.Stale && !c.fleet.HasRestarted(vm.VM) {
			return errors.Join(errRecordChanged, err)
		}
		return c.adoptAgain(ctx, t, vm, found[0])
	}()
	if err != nil {
		slog.Warn("cannot yet take back a domain that libvirt has started again", "vm", record.Name, "host", record.Host, "error", err)
		return
	}
	slog.Info("took back a domain that libvirt has started again", "vm", record.Name, "host", record.Host)
}

// checkMayDelete keeps apart two requests that do the same in the ledger. A deletion promises that the
// VM is gone, and a release that it is unharmed.
func (c *Controller) checkMayDelete(ctx context.Context, req *ferryv1.DeleteVMsRequest) error {
	for _, name := range req.Names {
		record, known := c.fleet.VM(name)
		if record.Hypervisor != fleet.Libvirt {
			if known && req.Release {
				return errorf(connect.CodeFailedPrecondition, "%s is not one of libvirt's domains, so there is nobody to release it to", name)
			}
			continue
		}
		switch vm := c.currentVMs(ctx, name)[name]; {
		case req.Release && vm.State == ferryv1.InDoubt:
			return stillInDoubt(name)
		case req.Release && vm.Move.UnderWay():
			return stillMoving(vm.VM)
		case req.Release && vm.Attached() && c.fleet.HasRestarted(vm.VM):
			if err := c.checkReleaseAfterRestart(ctx, vm.VM); err != nil {
				return err
			}
		case !req.Release && c.libvirtRuns(vm):
			return errorf(connect.CodeFailedPrecondition, "libvirt runs %s, and so only libvirt can destroy it\n  try: ferry vm release %[1]s, and then virsh destroy %[1]s", name)
		}
	}
	return nil
}

// libvirtRuns reports whether a domain is more than a record, or the paused copy that an open move has left.
func (c *Controller) libvirtRuns(vm inventory.VM) bool {
	hasEnded := slices.Contains([]string{ferryv1.InDoubt, ferryv1.Stopped, ferryv1.Lost}, vm.State)
	return !hasEnded || !vm.Move.UnderWay() && c.fleet.HasRestarted(vm.VM)
}

// checkReleaseAfterRestart is for a domain that libvirt has started again, and Ferry has not taken back.
func (c *Controller) checkReleaseAfterRestart(ctx context.Context, vm fleet.VM) error {
	domains, _ := c.describeDomains(ctx, vm.Host) // a release does not wait for libvirt
	for _, domain := range domains {
		if err := adoption.CheckRelease(vm.Spec, domain); err != nil && domain.Uuid == vm.Domain.UUID {
			return connect.NewError(connect.CodeFailedPrecondition, err)
		}
	}
	return nil
}

// announceRelease follows the removal of a domain's record. If the domain is shut off, its host keeps it off its
// bridges until it has read that, and so would vouch for the record if a restore brought it back.
func (c *Controller) announceRelease(ctx context.Context, vm fleet.VM) error {
	host, _ := c.fleet.Host(vm.Host)
	if vm.Hypervisor != fleet.Libvirt || !vm.Attached() || !host.HasAgent() || host.Down && host.Report.Silent() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, announceReleaseTimeout)
	defer cancel()
	if err := c.haveRecordRead(ctx, vm); err != nil && connect.CodeOf(err) != connect.CodeNotFound { // as it is with no copy
		return errorf(connect.CodeAborted, "%s is no longer Ferry's, but %s may still keep it off its bridges: %v\n  try: see that the agent and libvirt run there; the agent then gives them back by itself", vm.Name, vm.Host, messageOf(err))
	}
	return nil
}

// onlyLibvirtBoots is the answer to a request to boot a domain.
func (c *Controller) onlyLibvirtBoots(vm inventory.VM) error {
	if vm.State == ferryv1.InDoubt {
		return errorf(connect.CodeFailedPrecondition, "only libvirt can boot the domain %s\n  try: once %s is powered off, ferry vm delete %[1]s discards the paused copy; then define and start the domain with virsh, and adopt it again", vm.Name, vm.Move.To)
	}
	if host, _ := c.fleet.Host(vm.Host); host.Report.Silent() || vm.State == ferryv1.Unknown {
		return errorf(connect.CodeFailedPrecondition, "only libvirt can boot the domain %s, and %s does not answer\n  try: once that host is powered off and declared down, define and start the domain on another with virsh, and run ferry vm adopt %[1]s there", vm.Name, vm.Host)
	}
	return errorf(connect.CodeFailedPrecondition, "only libvirt can boot the domain %s\n  try: virsh start %[1]s on %s, and Ferry takes it back by itself", vm.Name, vm.Host)
}
