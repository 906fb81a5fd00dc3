package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/reflector"
)

// A route that the ledger has forgotten takes the address of the next VM to have it, and a forgotten
// tombstone the route of the next with its MAC. Both are buried: the ledger gets a tombstone that
// covers them. That also locks out the VM if it runs after all, so it needs proof that it does not.

// bury does that for the differences that the ledger has no record of. It returns why it has not, by key.
func (m *Mender) bury(ctx context.Context, differences []reflector.Difference, by auditor) (left map[location.Key]error) {
	left = map[location.Key]error{}
	forgotten := slices.DeleteFunc(slices.Clone(differences), func(d reflector.Difference) bool { return !d.Forgotten() })
	if len(forgotten) == 0 {
		return left
	}
	taken, unproven := m.addressesInUse(ctx)
	hosts := m.Fleet.Hosts("")
	highest := map[location.Key]ledger.Tombstone{}
	var keys []location.Key
	for _, d := range forgotten {
		key, tombstone := d.Has.Key, ledger.Tombstone{NIC: nicOf(*d.Has), Sequence: d.Has.Sequence}
		if !d.Has.Deleted() {
			tombstone.Sequence++
		}
		if unproven != nil {
			left[key] = unproven
		} else if err := m.passes.mayBury(d, hosts, taken, by); err != nil {
			left[key] = err
		}
		if old, seen := highest[key]; !seen {
			highest[key], keys = tombstone, append(keys, key)
		} else if tombstone.Sequence > old.Sequence {
			highest[key] = tombstone
		}
	}
	keys = slices.DeleteFunc(keys, func(key location.Key) bool { return left[key] != nil })
	var tombstones []ledger.Tombstone
	for _, key := range keys {
		tombstones = append(tombstones, highest[key])
	}
	if err := m.Ledger.Bury(ctx, tombstones...); err != nil {
		for _, key := range keys {
			left[key] = err
		}
	}
	return left
}

// addressesInUse fails unless the ledger is known to have every VM of which a host holds a copy.
func (m *Mender) addressesInUse(ctx context.Context) (*audit.Addresses, error) {
	state, err := m.proof.AdvanceRecovery(ctx)
	if err != nil {
		return nil, err
	}
	if unvouched := m.Fleet.History.Unvouched(); len(unvouched) > 0 && !m.Fleet.Vouching.IsIntact() {
		return nil, fmt.Errorf("its VM may run on %s, which has not reported since the store began again; start that host's agent, or confirm that it is powered off, and run ferry host down %[1]s --fenced", unvouched[0].Name)
	}
	if state.Recovering() {
		return nil, errors.New("the hosts are still reporting their VMs; audit again")
	}
	// Only now does the inventory show all that those hosts have claimed.
	if err := m.Fleet.Sync(ctx); err != nil {
		return nil, err
	}
	for _, h := range m.Fleet.Hosts("") {
		for _, held := range h.Report.Copies {
			if _, known := m.Fleet.VM(held.Vm); !known && !h.Down {
				return nil, fmt.Errorf("it may be that of %s, of which %s holds a copy that the ledger does not know", held.Vm, h.Name)
			}
		}
	}
	taken := new(audit.Addresses)
	for _, vm := range m.Fleet.VMs(func(fleet.VM) bool { return true }) {
		taken.Add(vm)
	}
	return taken, nil
}

// mayBury says why a route must stay. A host that invents routes could fill the ledger, so the leader buries
// only so many on one endpoint's word, unless an operator asks.
func (l *passLog) mayBury(d reflector.Difference, hosts []inventory.Host, taken *audit.Addresses, by auditor) error {
	if owner, shared := taken.Find(fleet.NIC{VNI: d.Has.VNI, MAC: d.Has.MAC}); shared != "" {
		return fmt.Errorf("%s has just been given its MAC; audit again", owner.Name)
	}
	if _, err := audit.Outbid(fleet.VM{}, d.Has.Sequence); err != nil && !d.Has.Deleted() || !audit.Credible(fleet.VM{}, d.Has.Sequence, len(d.Hosts)) {
		return errors.New(mayBeLying(d.Hosts[0]))
	}
	if !d.Has.Deleted() {
		at := slices.IndexFunc(hosts, func(h inventory.Host) bool { return h.Addr == d.Has.Host })
		if at < 0 {
			return fmt.Errorf("its VM may run on the host at %s, which the store has forgotten; start that host's agent, or if it is gone, ferry host add NAME --addr %[1]s, and ferry host down NAME --fenced", d.Has.Host)
		}
		if host := hosts[at]; host.HasAgent() && host.Report.Silent() && !host.Down {
			return errors.New("if its VM runs, start its host's agent, which will claim it; if that host is powered off, declare it with `ferry host down`")
		}
		if !hosts[at].HasAgent() && !hosts[at].Down {
			return fmt.Errorf("%s cannot say whether a server has this route; register the server again with `ferry vm create`, and delete it if it is gone", hosts[at].Name)
		}
	}
	if by == unattended && len(d.Hosts) == 1 {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.buriedOnOneWord++; l.buriedOnOneWord > maxBuriedOnOneWord {
			return fmt.Errorf("only %s has it; `ferry audit` removes it", d.Hosts[0])
		}
	}
	return nil
}

func nicOf(r location.Route) fleet.NIC {
	return fleet.NIC{VNI: r.VNI, MAC: r.MAC, IP: r.IP, IP6: r.IP6}
}

// CheckRecordsAreAboveTombstones fails unless every VM that exists has a record that is above its tombstone.
func (m *Mender) CheckRecordsAreAboveTombstones(ctx context.Context) error {
	if _, err := m.addressesInUse(ctx); err != nil {
		return err
	}
	for _, h := range m.Fleet.Hosts("") {
		if _, mayKeepRecords := m.Fleet.Vouching.Fenced(h.Name); mayKeepRecords && h.HasAgent() {
			return fmt.Errorf("%s was fenced during a recovery, and may keep stopped VMs that the store has forgotten; bring it back, or remove it with `ferry host remove`", h.Name)
		}
	}
	_, err := m.auditRecords(ctx)
	return err
}
