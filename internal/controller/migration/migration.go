// Package migration brings the stored records to the latest format, and raises the fleet's version.
//
// Release 0.1.0 did not sign a VM's settings, and its permits are valid with any settings. The
// leader signs every such record, has each host read its own VMs' records, and then adds that host
// to the ledger.Version. From then on the store accepts no unsigned settings from the host. A host
// that is away holds up no other host, and can still restore its VMs' records when it returns.
//
// Every step can be repeated, so the same code migrates a restored backup of any age.
package migration

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// These are guesses. Few writes are made at once, so that the swaps of moves do not queue behind them.
const (
	passInterval = 2 * time.Second
	readTimeout  = 5 * time.Second
	writesAtOnce = 4
	hostsAtOnce  = 16
)

// A RecordReader returns once the VM's host has read the VM's record again.
type RecordReader func(context.Context, fleet.VM) error

type migrator struct {
	ledger         *ledger.Client
	fleet          *inventory.Inventory
	authority      *pki.Authority
	haveRecordRead RecordReader

	allSigned bool           // a pass of this term has found every record signed
	version   ledger.Version // as of that pass
}

// Run is for the leader, and returns when its term ends.
func Run(term context.Context, store *ledger.Client, inv *inventory.Inventory, authority *pki.Authority, read RecordReader) {
	m := &migrator{ledger: store, fleet: inv, authority: authority, haveRecordRead: read}
	for wait.For(term, passInterval) {
		// While the store recovers, a record may be a backup's, and its host have later settings.
		pending := Pending(m.version, inv)
		if inv.History.Recovery().Recovering() || len(pending) == 0 || m.allSigned && !slices.ContainsFunc(pending, mayMigrate) {
			continue
		}
		if err := m.pass(term); err != nil && term.Err() == nil {
			slog.Warn("cannot migrate the VMs' records yet", "error", err)
		}
	}
}

// Pending returns the hosts that the version does not cover.
func Pending(version ledger.Version, inv *inventory.Inventory) []inventory.Host {
	return inv.HostsWhere(func(h *inventory.Host) bool { return h.HasAgent() && !version.Covers(h.Name) })
}

func mayMigrate(h inventory.Host) bool { return h.Vouched && h.Report.Answered() }

func (m *migrator) pass(ctx context.Context) error {
	version, err := m.ledger.Version(ctx)
	if err != nil {
		return err
	}
	// The hosts are listed before the records are read, so the records have all those hosts' VMs.
	hosts := slices.DeleteFunc(Pending(version, m.fleet), func(h inventory.Host) bool { return !mayMigrate(h) })
	if allSigned, err := m.signRecords(ctx); err != nil || !allSigned {
		return err // an unsigned VM could still move to any host
	}
	if migrated := m.migrateHosts(ctx, hosts); len(migrated) > 0 {
		return m.ledger.RaiseVersion(ctx, ledger.Version{Format: ledger.LatestFormat, Hosts: migrated})
	}
	m.version, m.allSigned = version, true
	return nil
}

// signRecords signs the settings of every VM that is not moving, and reports whether that was all.
// It leaves the permits alone: a host that is away must find its own in the record.
func (m *migrator) signRecords(ctx context.Context) (allSigned bool, err error) {
	if err := m.fleet.Sync(ctx); err != nil {
		return false, err
	}
	hasAgent := map[string]bool{} // no other endpoint writes records
	for _, h := range m.fleet.Hosts("") {
		hasAgent[h.Name] = h.HasAgent()
	}
	incarnation := m.fleet.Incarnation()
	unsigned := m.fleet.VMs(func(vm fleet.VM) bool { return vm.Signed.Serial == 0 && hasAgent[vm.Host] })
	signed := make([]bool, len(unsigned))
	var writes errgroup.Group
	writes.SetLimit(writesAtOnce)
	for i, vm := range unsigned {
		if vm.Move.UnderWay() {
			continue // its hosts must find the record as they left it
		}
		writes.Go(func() (err error) {
			next := vm
			next.Spec = m.authority.SignUnsignedSettings(vm.Spec)
			_, signed[i], err = m.ledger.Swap(ctx, ledger.Entry{VM: vm, Exists: true, Incarnation: incarnation}, next)
			return err
		})
	}
	if err := writes.Wait(); err != nil {
		return false, err
	}
	return !slices.Contains(signed, false), m.fleet.Sync(ctx)
}

// migrateHosts has hosts read the signed records, and returns the sorted names of those that have.
func (m *migrator) migrateHosts(ctx context.Context, hosts []inventory.Host) []string {
	if len(hosts) == 0 {
		return nil
	}
	// A VM with any other permit was booted or moved with signed settings, so its host has those.
	vmsOn := map[string][]fleet.VM{}
	for _, vm := range m.fleet.VMs(func(vm fleet.VM) bool { return vm.Permit.MayPredateSigning() }) {
		vmsOn[vm.Host] = append(vmsOn[vm.Host], vm)
		if vm.Move.UnderWay() {
			vmsOn[vm.Move.To] = append(vmsOn[vm.Move.To], vm)
		}
	}
	names := make([]string, len(hosts))
	var calls errgroup.Group
	calls.SetLimit(hostsAtOnce)
	for i, h := range hosts {
		calls.Go(func() error {
			if m.haveAllRead(ctx, vmsOn[h.Name]) {
				names[i] = h.Name
			}
			return nil
		})
	}
	_ = calls.Wait() // no call fails
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// haveAllRead reports whether one host has read the records of its VMs. It waits for a time when
// none is moving, because the reading would discard a prepared move.
func (m *migrator) haveAllRead(ctx context.Context, vms []fleet.VM) bool {
	if slices.ContainsFunc(vms, func(vm fleet.VM) bool { return vm.Move.UnderWay() }) {
		return false
	}
	for _, vm := range vms {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		err := m.haveRecordRead(ctx, vm)
		cancel()
		// A host that has no copy says so after it has updated the record on its disk.
		if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
			slog.Debug("a host has yet to read a VM's migrated record", "vm", vm.Name, "host", vm.Host, "error", err)
			return false
		}
	}
	return true
}
