package controller

import (
	"cmp"
	"context"
	"log/slog"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/fleet"
)

// RecoverVM brings back a VM that is in doubt or lost, in one of two ways.
//
// Resuming runs the source's paused copy. That loses only what the VM did on the
// destination, unless the VM has a disk: the destination's writes to the disk remain,
// and the older memory's caches no longer match it. So the source first asks the storage. Booting discards the memory, and
// the guest finds its disk as after a power cut.
func (c *Controller) RecoverVM(ctx context.Context, req *ferryv1.RecoverVMRequest) (*ferryv1.RecoverVMResponse, error) {
	ctx, _, err := c.begin(ctx)
	if err != nil {
		return nil, err
	}
	if req.Boot && req.Resume {
		return nil, errorf(connect.CodeInvalidArgument, "choose one of --boot and --resume")
	}
	if req.LoseWrites != "" && (req.Boot || req.Resume || req.Fenced) {
		return nil, errorf(connect.CodeInvalidArgument, "--lose-writes is for a stopped VM, and takes none of --boot, --resume and --fenced")
	}
	vm, known := c.currentVMs(ctx, req.Name)[req.Name]
	switch {
	case !known:
		return nil, errorf(connect.CodeNotFound, "no VM is named %q; see `ferry vm list`", req.Name)
	case ferryv1.Runs(vm.State):
		return &ferryv1.RecoverVMResponse{Vm: ferryv1.VMOf(vm.VM, vm.State)}, nil
	case req.LoseWrites != "":
		gaveUp, err := c.disks.LoseWrites(ctx, vm.VM, req.LoseWrites)
		now, _ := c.fleet.VM(vm.Name)
		return &ferryv1.RecoverVMResponse{Vm: ferryv1.VMOf(now, ferryv1.Stopped), LostWrites: gaveUp}, err
	case vm.Hypervisor == fleet.Libvirt && (req.Boot || vm.State == ferryv1.Lost || vm.State == ferryv1.Stopped):
		return nil, c.onlyLibvirtBoots(vm)
	case vm.State == ferryv1.Stopped:
		return nil, errorf(connect.CodeFailedPrecondition, "%s was shut down, and needs no recovery\n  try: ferry vm start %[1]s", vm.Name)
	case vm.State == ferryv1.Disconnected:
		return nil, errorf(connect.CodeFailedPrecondition, "%s is disconnected because %s has no interface %s\n  try: create that interface, and Ferry connects it by itself", vm.Name, vm.Host, vm.Interface)
	case vm.State == ferryv1.Lost && !req.Boot:
		return nil, errorf(connect.CodeFailedPrecondition, "%s is lost, so there is no copy of its memory to resume\n  try: ferry recover %[1]s --boot, which boots it again on %s", vm.Name, vm.Host)
	case req.Boot:
		return c.recoverByBooting(ctx, vm, req.Fenced)
	case vm.MayHaveDisk() && !req.Resume:
		return nil, c.askForChoice(vm, req.Fenced)
	}
	return c.recoverByResuming(ctx, vm.VM, req.Fenced)
}

// currentVMs returns those of the named VMs that exist, each in the state that its
// hosts report now.
func (c *Controller) currentVMs(ctx context.Context, names ...string) map[string]inventory.VM {
	var hosts []string
	for _, name := range names {
		if vm, known := c.fleet.VM(name); known {
			hosts = append(hosts, holders(vm)...)
		}
	}
	c.fleet.Ask(ctx, hosts...)
	vms := map[string]inventory.VM{}
	for _, name := range names {
		if vm, known := c.fleet.Describe(name); known {
			vms[name] = vm
		}
	}
	return vms
}

// holders names the hosts that may hold a copy of the VM.
func holders(vm fleet.VM) []string {
	if vm.Move.UnderWay() {
		return []string{vm.Move.From, vm.Move.To}
	}
	return []string{vm.Host}
}

func (c *Controller) askForChoice(vm inventory.VM, fenced bool) error {
	if vm.State != ferryv1.InDoubt {
		return c.notRecoverable(vm)
	}
	flag := ""
	if fenced {
		flag = " --fenced"
	}
	if vm.Hypervisor == fleet.Libvirt {
		return errorf(connect.CodeFailedPrecondition, `%s may have written to its disks while it ran on %s
  Those writes are still on the disks. Resuming the older memory on %s would then corrupt its file systems.
  try: once %[2]s is powered off, ferry vm delete %[1]s discards the memory; then define and start the domain with virsh, and adopt it again
  To keep the memory, pass --resume%[4]s instead. Ferry refuses that unless the storage shows that the disks have not changed.`, vm.Name, vm.Move.To, vm.Host, flag)
	}
	return errorf(connect.CodeFailedPrecondition, `%s may have written to its disk, %s, while it ran on %s
  Those writes are still on the disk. Resuming the older memory on %s would then corrupt its file systems.
  try: ferry recover %[1]s --boot%[5]s, which is safe: it discards the memory and boots from the disk
  To keep the memory, pass --resume instead. Ferry refuses that unless the storage shows that the disk has not changed.`,
		vm.Name, vm.Guest.Disk, vm.Move.To, vm.Host, flag)
}

// notRecoverable is the refusal for a VM that is moving, or whose state is unknown.
func (c *Controller) notRecoverable(vm inventory.VM) error {
	to, _ := c.fleet.Host(vm.Move.To)
	switch host, _ := c.fleet.Host(vm.Host); {
	case host.Report.Silent():
		return c.ownerSilent(vm.VM)
	case fleet.Gate(host.Report.CopyOf(vm.Name).GetGate()) == fleet.GateUnknown:
		return errorf(connect.CodeFailedPrecondition, "the keeper of %s on %s does not answer, and the VM may run there\n  try: see \"A keeper does not answer\" in the runbook", vm.Name, vm.Host)
	case vm.State == ferryv1.Moving && host.Report.CopyOf(vm.Name) == nil && to.Report.Silent():
		return errorf(connect.CodeFailedPrecondition, "%s has no copy of %s, which may be running on %s, whose agent does not answer\n  try: %s", vm.Host, vm.Name, to.Name, inventory.Revive(to.Name))
	case vm.State == ferryv1.Moving:
		return errorf(connect.CodeFailedPrecondition, "%s is moving from %s to %s, and is not in doubt\n  try: wait a few seconds, and check `ferry vm list %[1]s`", vm.Name, vm.Move.From, vm.Move.To)
	}
	return errorf(connect.CodeFailedPrecondition, "Ferry does not yet know whether %s runs\n  try: check in `ferry host list` that every host is ready or declared down, and repeat this command", vm.Name)
}

func (c *Controller) ownerSilent(vm fleet.VM) error {
	if host, _ := c.fleet.Host(vm.Host); host.Down && vm.Hypervisor.Abilities().Boots {
		return errorf(connect.CodeAborted, "%s belongs to %s, which is declared down and whose agent does not answer\n  try: confirm that %[2]s is powered off; then ferry vm start %[1]s --fenced boots it on another host", vm.Name, vm.Host)
	}
	return errorf(connect.CodeAborted, `%s belongs to %s, whose agent does not answer, so Ferry cannot tell whether it runs
  try: start that agent, and repeat this command
  If %[2]s is powered off: ferry host down %[2]s, and then ferry vm start %[1]s --fenced boots it on another host.`, vm.Name, vm.Host)
}

// recoverByResuming asks the source to resume its copy. The source decides whether
// that is safe.
func (c *Controller) recoverByResuming(ctx context.Context, vm fleet.VM, fenced bool) (*ferryv1.RecoverVMResponse, error) {
	if host, _ := c.fleet.Host(vm.Host); host.Report.Silent() {
		return nil, c.ownerSilent(vm)
	}
	if err := c.checkNotStrayed(vm); err != nil {
		return nil, err
	}
	if !fenced && vm.Move.UnderWay() && vm.Incarnation != c.fleet.Incarnation() {
		if err := c.checkHasNotMovedOn(ctx, vm); err != nil {
			return nil, err
		}
		fenced = true // which the source cannot find out for itself
	}
	agent, err := c.fleet.Agent(vm.Host)
	if err != nil {
		return nil, err
	}
	recovered, err := agent.Recover(ctx, connect.NewRequest(&agentv1.RecoverRequest{Vm: vm.Name, Fenced: fenced}))
	noteAction(ctx, vm.Name, err)
	if err != nil {
		return nil, fromAgent("recover "+vm.Name, vm.Host, err)
	}
	c.fleet.Ask(ctx, vm.Host) // or a listing would still say in-doubt
	resumed := recovered.Msg.Sequence != vm.Sequence || vm.Move.UnderWay()
	vm.Sequence = recovered.Msg.Sequence
	vm.Move = fleet.Move{}
	return &ferryv1.RecoverVMResponse{Vm: ferryv1.VMOf(vm, ferryv1.Running), Resumed: resumed}, nil
}

func (c *Controller) recoverByBooting(ctx context.Context, vm inventory.VM, fenced bool) (*ferryv1.RecoverVMResponse, error) {
	var err error
	switch vm.State {
	case ferryv1.InDoubt:
		err = c.checkDestinationGone(ctx, vm, fenced)
	case ferryv1.Lost:
		err = c.checkLostMayBoot(ctx, vm, fenced)
	default:
		err = c.notRecoverable(vm)
	}
	if err != nil {
		return nil, err
	}
	defer c.fleet.Booting(vm.Name)()
	if err := c.checkHostIsOpen(vm.VM); err != nil && vm.State == ferryv1.Lost {
		return nil, err
	}
	record, err := c.reboot(ctx, vm.VM)
	if err != nil {
		return nil, err
	}
	if vm.Stale {
		c.outbidOldRoutes(ctx)
	}
	return &ferryv1.RecoverVMResponse{Vm: ferryv1.VMOf(record, ferryv1.Running), Booted: true}, nil
}

// checkDestinationGone fails unless the destination of an in-doubt VM cannot be
// running it. It asks for the same proof as a source that is told to resume.
func (c *Controller) checkDestinationGone(ctx context.Context, vm inventory.VM, fenced bool) error {
	to, known := c.fleet.Host(vm.Move.To)
	answered := known && !to.Report.Asked.IsZero() && !to.Report.Silent()
	switch {
	case answered && to.Report.CopyOf(vm.Name) != nil:
		return errorf(connect.CodeFailedPrecondition, "%s still holds a copy of %s, and its agent answers\n  try: restore the network between %[1]s and %[3]s, and the move finishes by itself", to.Name, vm.Name, vm.Host)
	case fenced:
		return c.checkNoRivalRuns(vm.VM, false)
	case vm.Stale:
		return cmp.Or(c.checkHasNotMovedOn(ctx, vm.VM), c.checkNoRivalRuns(vm.VM, false))
	case !answered:
		return errorf(connect.CodeFailedPrecondition, "%s may be running on %s, whose agent does not answer\n  try: reboot %[2]s; or power it off, confirm that it is off, and add --fenced", vm.Name, vm.Move.To)
	}
	return c.checkMayBoot(ctx, vm.VM, false)
}

// checkHasNotMovedOn is for a VM whose move began before the store last did. It fails unless no host
// but the source has a copy, by the word of every host.
func (c *Controller) checkHasNotMovedOn(ctx context.Context, vm fleet.VM) error {
	const cure = "try: once every host has reported, repeat this command; or once every other host has reported or is powered off, add --fenced"
	if source, _ := c.fleet.Host(vm.Host); !source.Report.CopyOf(vm.Name).GetInDoubt() {
		return errorf(connect.CodeFailedPrecondition, "%s is moving from %s to %s, and is not in doubt\n  try: wait a few seconds, and check `ferry vm list %[1]s`", vm.Name, vm.Move.From, vm.Move.To)
	}
	if to, _ := c.fleet.Host(vm.Move.To); !to.Report.Answered() || !to.Vouched {
		return errorf(connect.CodeFailedPrecondition, "%s may be running on %s, which has not reported since the store began again\n  %s", vm.Name, vm.Move.To, cure)
	}
	if other, mayRun := c.fleet.MayAlsoRun(vm); mayRun {
		return errorf(connect.CodeFailedPrecondition, "the store began again while %s was moving, so the VM may have moved on to %s, which has not reported since\n  %s", vm.Name, other.Name, cure)
	}
	if err := c.checkRunsNowhereElse(ctx, vm, false); err != nil {
		return err
	}
	for _, h := range c.fleet.Hosts("") {
		if h.Name != vm.Host && h.Report.CopyOf(vm.Name) != nil {
			return errorf(connect.CodeFailedPrecondition, "%s holds a copy of %s\n  try: restore the network between %[1]s, %[3]s and the store, and the move finishes by itself", h.Name, vm.Name, vm.Host)
		}
	}
	// A host that has vouched has first claimed the record of any copy that it runs.
	if err := c.fleet.Sync(ctx); err != nil {
		return err
	}
	if now, _ := c.fleet.VM(vm.Name); now != vm {
		return errorf(connect.CodeFailedPrecondition, "the record of %s has just changed\n  try: check `ferry vm list %[1]s`, and repeat this command", vm.Name)
	}
	return nil
}

// checkLostMayBoot keeps a lost VM from being booted on a host that may soon lose power,
// or beside a copy on a destination that was declared down by mistake.
func (c *Controller) checkLostMayBoot(ctx context.Context, vm inventory.VM, fenced bool) error {
	if to, _ := c.fleet.Host(vm.Move.To); vm.Move.UnderWay() && to.Report.Silent() && !fenced {
		return errorf(connect.CodeFailedPrecondition, "%s may be running on %s, which is declared down and does not answer\n  try: confirm that %[2]s is powered off, and then run ferry recover %[1]s --boot --fenced", vm.Name, to.Name)
	}
	if err := c.checkHostIsOpen(vm.VM); err != nil {
		return err
	}
	return c.checkMayBoot(ctx, vm.VM, fenced)
}

// checkHostIsOpen is for a VM that is to be booted where it was lost, which the store does not count as an arrival.
// The answer holds only for a caller that has said Booting, which keeps the host from being called safe to power off.
func (c *Controller) checkHostIsOpen(vm fleet.VM) error {
	if host, _ := c.fleet.Host(vm.Host); vm.Hypervisor != fleet.External && (host.Cordoned || host.Down) {
		return errorf(connect.CodeFailedPrecondition, `%s is lost, and cannot be booted again because %s is cordoned or declared down
  try: ferry status, to see what holds %[2]s; then reopen it, and repeat this command
  To boot it on another host: ferry vm start %[1]s`, vm.Name, vm.Host)
	}
	return nil
}

// reboot boots a VM afresh on the host that owns it, and returns its new record. The
// caller has found that no copy runs under the given record. The swap fails if the
// record has changed since, as it does when a destination settles its move.
//
// The VM stays on its host so that the one agent sees both the old copy and the new,
// and starts the new one only when the old one is gone.
func (c *Controller) reboot(ctx context.Context, vm fleet.VM) (fleet.VM, error) {
	vm, err := c.renew(ctx, vm, func(*fleet.VM) {})
	if err != nil {
		return vm, err
	}
	slog.Warn("booting a VM again; its memory is discarded", "vm", vm.Name, "host", vm.Host, "sequence", vm.Sequence)
	return vm, c.boot(ctx, vm)
}
