package diskmove

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/disksurvey"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/preflight"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// disks identifies a VM's local disks, even if the VM has been deleted.
type disks struct{ vm, id string }

func (m *Mover) labelOn(ctx context.Context, d disks, host string) (handover.DiskLabel, error) {
	shown, err := preflight.Call(ctx, m.Fleet, host, preflight.CallTimeout, agentv1.AgentServiceClient.ShowDisks, &agentv1.ShowDisksRequest{Vm: d.vm, Id: d.id})
	return shown.GetLabel().Handover(), err
}

// tell gives a host the label of its peer, and returns its own.
func (m *Mover) tell(ctx context.Context, d disks, host, peer string, label handover.DiskLabel) (handover.DiskLabel, error) {
	if h, _ := m.Fleet.Host(host); h.Report.Silent() {
		return handover.DiskLabel{}, fmt.Errorf("the agent of %s does not answer", host)
	}
	request := &agentv1.SettleDisksRequest{Vm: d.vm, Id: d.id, Peer: peer, Label: agentv1.DiskLabelOf(label)}
	if vm, _ := m.Fleet.VM(d.vm); vm.Hypervisor == fleet.Libvirt && label.MayDelete() {
		left, err := m.Show(ctx, peer, &agentv1.ShowDisksRequest{Vm: d.vm, Id: d.id})
		if err != nil {
			return handover.DiskLabel{}, err
		}
		request.Autostart = left.GetAutostart()
	}
	settled, err := preflight.Call(ctx, m.Fleet, host, preflight.CallTimeout, agentv1.AgentServiceClient.SettleDisks, request)
	return settled.GetLabel().Handover(), err
}

// settle carries labels between a host and its peer, until neither waits for the other. It updates
// the VM's record before the source's copy becomes a spare, so some host reports the move as
// unsettled until the whole move is done.
func (m *Mover) settle(ctx context.Context, d disks, host string) error {
	label, err := m.labelOn(ctx, d, host)
	if err != nil || !label.AwaitsPeer() {
		return err
	}
	peer := label.Peer
	for range 4 { // the longest exchange begins at an arrived copy whose source is leaving
		theirs, err := m.tell(ctx, d, peer, host, m.withheldUntilRecorded(ctx, d, host, label))
		if err != nil {
			return err
		}
		host, peer, label = peer, host, theirs
	}
	return nil
}

// withheldUntilRecorded returns the label to tell the host's peer. If the host's copy has arrived,
// it first gives the VM's record to the host, and returns the zero label if that fails.
func (m *Mover) withheldUntilRecorded(ctx context.Context, d disks, host string, label handover.DiskLabel) handover.DiskLabel {
	if label.State != handover.DiskArrived {
		return label
	}
	source, err := m.labelOn(ctx, d, label.Peer)
	if err == nil && source.Peer == host && source.Move == label.Move && source.Settle(label).State == handover.DiskSpare {
		m.Fleet.Poller.Ask(ctx, host) // so that whoever sees the new record also sees that the move has not ended
		// The record of a running VM follows its handover, or an operator.
		if err = m.Fleet.Sync(ctx); err == nil && !m.isMoveOfRunningVM(d, host, label) {
			err = m.follow(ctx, d, label.Peer, host)
		}
	}
	// The store gives no VM to a sealed host. The source's label then leads the next start to the disks.
	record, _ := m.Fleet.Host(host)
	if _, sealed := record.Seal(); err != nil && !sealed {
		slog.Warn("a VM's local disks have arrived, but its record could not follow them yet", "vm", d.vm, "host", host, "error", err)
		return handover.DiskLabel{}
	}
	return label
}

func (m *Mover) isMoveOfRunningVM(d disks, destination string, label handover.DiskLabel) bool {
	vm, _ := m.Fleet.VM(d.vm)
	host, _ := m.Fleet.Host(destination)
	return vm.Move.ID == label.Move || host.Report.CopyOf(d.vm) != nil
}

// follow gives the VM to the host to, which has its true disks, if the ledger still names the host
// from.
func (m *Mover) follow(ctx context.Context, d disks, from, to string) error {
	if err := m.Fleet.Sync(ctx); err != nil {
		return err
	}
	if vm, _ := m.Fleet.VM(d.vm); vm.DisksID() == d.id && vm.Host == from {
		return m.Give(ctx, vm, to)
	}
	return nil
}

// Run settles the labels that hosts report, until ctx ends.
func (m *Mover) Run(ctx context.Context) {
	var settling sync.WaitGroup
	defer settling.Wait()
	for wait.For(ctx, checkInterval) {
		m.Survey.Update(ctx)
		for _, found := range m.Fleet.Reports.UnsettledDisks() {
			vm, _ := m.Fleet.Describe(found.Vm)
			// A move settles its own labels, but waits for those of the move before.
			if _, busy := m.busy.Load(found.Vm); busy || vm.State == ferryv1.Moving && vm.Move.ID == found.Label.GetMove() {
				continue
			}
			settling.Go(func() {
				if ctx, end, err := m.begin(ctx, found.Vm, nil); err == nil {
					defer end()
					if err := m.settle(ctx, disks{found.Vm, found.Id}, found.Host); err != nil {
						slog.Debug("the move of a local disk cannot end yet", "vm", found.Vm, "host", found.Host, "error", err)
					}
				}
			})
		}
	}
}

// Locate ends any move of the VM's disks, and gives the VM to the host that has the true copy. Call
// it before starting a VM. It fails if that must wait for a host. If the VM's own host is silent,
// Locate succeeds, and the caller must deal with that.
func (m *Mover) Locate(ctx context.Context, vm fleet.VM) error {
	if vm.DisksID() == "" {
		return nil
	}
	ctx, end, err := m.begin(ctx, vm.Name, errors.New("the VM is being started"))
	if err != nil {
		return err
	}
	defer end()
	for _, found := range m.Fleet.Reports.UnsettledDisks() {
		if found.Id == vm.DisksID() && found.Label.GetPeer() == vm.Host {
			if _, err := m.settleOrExplain(ctx, disks{vm.Name, found.Id}, found.Host); err != nil {
				return err
			}
		}
	}
	vm, _ = m.Fleet.VM(vm.Name)
	if to, _ := m.Fleet.Host(vm.Move.To); vm.Move.UnderWay() && to.Report.Answered() {
		d := disks{vm.Name, vm.DisksID()}
		if label, _ := m.labelOn(ctx, d, to.Name); label.MayBoot() {
			return m.follow(ctx, d, vm.Host, to.Name)
		}
	}
	if owner, _ := m.Fleet.Host(vm.Host); !owner.Report.Answered() {
		return nil
	}
	if label, _ := m.labelOn(ctx, disks{vm.Name, vm.DisksID()}, vm.Host); label.State == "" {
		return nil // a host that could not answer makes its own check when it boots the VM
	}
	return m.locate(ctx, vm)
}

// Settle ends the move of the disks of a VM that is in doubt, if both hosts answer. It fails if its source must wait.
func (m *Mover) Settle(ctx context.Context, vm fleet.VM) error {
	if vm.DisksID() == "" {
		return nil
	}
	if label, err := m.settleOrExplain(ctx, disks{vm.Name, vm.DisksID()}, vm.Host); label.AwaitsPeer() {
		return err
	}
	return nil // the source makes its own check
}

// CheckNotLeaving is Settle for a VM whose host reports that the VM's disks are leaving, and asks no host otherwise.
func (m *Mover) CheckNotLeaving(ctx context.Context, vm fleet.VM) error {
	for _, found := range m.Fleet.Reports.UnsettledDisks() {
		if found.Id == vm.DisksID() && found.Host == vm.Host && found.Label.Handover().State == handover.DiskLeaving {
			return m.Settle(ctx, vm)
		}
	}
	return nil
}

// locate follows the labels from the VM's host, since a restored ledger may be several moves behind.
func (m *Mover) locate(ctx context.Context, vm fleet.VM) error {
	d, asked := disks{vm.Name, vm.DisksID()}, map[string]bool{}
	for host := vm.Host; ; {
		asked[host] = true
		label, err := m.settleOrExplain(ctx, d, host)
		switch {
		case err != nil:
			return err
		case host == vm.Host && (label.MayBoot() || label.State == ""):
			return nil
		case label.MayBoot():
			record, _ := m.Fleet.Host(host)
			if hold, sealed := record.Seal(); sealed { // the store gives it no VM
				return outcome.Refusef("%w: the disks of %s have moved to %s, which is held by %v\n  try: reopen that host, and then start the VM", preflight.ErrMustStay, vm.Name, host, hold)
			}
			return m.follow(ctx, d, vm.Host, host)
		case label.Peer == "" || asked[label.Peer]:
			return outcome.Refusef("the copy of the disks of %s on %s is %v, and no label leads to a live one\n  try: see \"Local disks\" in the manual", vm.Name, host, label)
		}
		if peer, _ := m.Fleet.Host(label.Peer); !peer.Report.Answered() {
			return outcome.Refusef("%s has only an old copy of the disks of %s; its label points to %s, whose agent does not answer\n  try: power %[3]s on, and repeat this command", host, vm.Name, label.Peer)
		}
		host = label.Peer
	}
}

// settleOrExplain settles a host's label, and returns it. It fails with advice for the operator if
// the label still waits for its peer.
func (m *Mover) settleOrExplain(ctx context.Context, d disks, host string) (handover.DiskLabel, error) {
	label, err := m.labelOn(ctx, d, host)
	if err == nil && label.AwaitsPeer() {
		_ = m.settle(ctx, d, host) // the label shows whether that worked
		label, err = m.labelOn(ctx, d, host)
	}
	switch {
	case err != nil:
		return label, outcome.Refusef("%s could not show the label of the disks of %s: %v", host, d.vm, err)
	case label.AwaitsPeer():
		blocker := inventory.UnsettledDisks{Host: host, UnsettledDisks: &agentv1.UnsettledDisks{Vm: d.vm, Label: agentv1.DiskLabelOf(label)}}.Blocker()
		return label, outcome.Refusef("%s\n  try: %s", blocker.Reason, blocker.Cure)
	}
	return label, nil
}

// LoseWrites gives up what the lost host has written to the VM's disks. The copy that has been
// waiting for that host becomes live, and the copy's host gets the VM. gaveUp is false if the lost
// host could still answer, so that nothing was given up.
func (m *Mover) LoseWrites(ctx context.Context, vm fleet.VM, lost string) (gaveUp bool, err error) {
	ctx, end, err := m.begin(ctx, vm.Name, errors.New("the VM is being recovered"))
	if err != nil {
		return false, err
	}
	defer end()
	d := disks{vm.Name, vm.DisksID()}
	for _, found := range m.Fleet.Reports.UnsettledDisks() {
		if found.Id != d.id || found.Label.GetPeer() != lost {
			continue
		}
		if label, err := m.settleOrExplain(ctx, d, found.Host); !label.AwaitsPeer() {
			return false, err
		}
		if vm.Host != lost && vm.Host != found.Host { // the disks may have gone on from the lost host
			if moved, _ := m.labelOn(ctx, d, vm.Host); moved.MayBeTrue() && moved.Epoch > found.Label.GetEpoch() {
				_, err = m.tell(ctx, d, found.Host, lost, moved)
				return false, err
			}
		}
		if !m.IsGone(lost) {
			if theirs, err := m.labelOn(ctx, d, lost); err != nil || theirs.MayBoot() || theirs.Move == found.Label.GetMove() {
				return false, disksurvey.NotDeclaredDown(lost, vm.Name)
			}
		}
		if err := m.follow(ctx, d, lost, found.Host); err != nil {
			return false, err
		}
		slog.Warn("an operator has given up a host's copy of a VM's disks", "vm", vm.Name, "host", lost, "for", found.Host)
		_, err = preflight.Call(ctx, m.Fleet, found.Host, preflight.CallTimeout, agentv1.AgentServiceClient.SettleDisks, &agentv1.SettleDisksRequest{Vm: d.vm, Id: d.id, Peer: lost, LoseWrites: true})
		return true, err
	}
	err = outcome.Refusef("no copy of the disks of %s is waiting for %s, so there are no writes to give up\n  try: ferry vm start %[1]s, which says what the VM is waiting for", vm.Name, lost)
	if vm.Incarnation != m.Fleet.Incarnation() && d.id != "" && lost != vm.Host {
		if label, errLabel := m.labelOn(ctx, d, vm.Host); errLabel != nil || !label.MayDelete() || label.Peer != lost { // or else no copy would be left
			err = m.Survey.GiveUp(ctx, d.id, lost, err)
		}
	}
	return err == nil, err
}
