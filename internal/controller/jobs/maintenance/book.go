package maintenance

import (
	"maps"
	"slices"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// kept is how many ended maintenances a book keeps, so that `ferry undrain --return` still
// finds their homes. It is two rounds of a fleet of a hundred racks.
const kept = 200

// A Book is all the maintenances. The zero Book is empty. It is not safe for concurrent use.
type Book struct {
	all []*Maintenance // oldest first
}

// Restore reads the ledger's records. A place that was safe under another incarnation of the
// store has to be checked again, since it may have been reopened since.
func Restore(records []*ferryv1.Maintenance, incarnation string) *Book {
	b := &Book{}
	for _, record := range records {
		m := restore(record)
		if m.IsClear() && record.Incarnation != incarnation {
			m.Enter(Draining, true)
		}
		b.all = append(b.all, m)
	}
	slices.SortStableFunc(b.all, func(x, y *Maintenance) int { return x.Created.Compare(y.Created) })
	return b
}

// Add puts a maintenance in the book, unless it is there.
func (b *Book) Add(m *Maintenance) {
	if !slices.Contains(b.all, m) {
		b.all = append(b.all, m)
	}
}

// Named returns the maintenance of that name, or nil.
func (b *Book) Named(name string) *Maintenance {
	for _, m := range b.all {
		if m.Name == name {
			return m
		}
	}
	return nil
}

// Live returns the maintenances that have not ended, oldest first.
func (b *Book) Live() []*Maintenance {
	return slices.DeleteFunc(slices.Clone(b.all), (*Maintenance).Ended)
}

// TakeChanged returns the records that the ledger has yet to be given.
func (b *Book) TakeChanged() (records []*ferryv1.Maintenance) {
	for _, m := range b.all {
		if m.changed {
			records = append(records, m.record())
			m.changed = false
		}
	}
	return records
}

// HasChanged reports whether TakeChanged would return anything.
func (b *Book) HasChanged() bool {
	return slices.ContainsFunc(b.all, func(m *Maintenance) bool { return m.changed })
}

// Prune forgets the oldest of the ended maintenances, and names them.
func (b *Book) Prune() (names []string) {
	excess := len(b.all) - len(b.Live()) - kept
	b.all = slices.DeleteFunc(b.all, func(m *Maintenance) bool {
		if !m.Ended() || len(names) >= excess {
			return false
		}
		names = append(names, m.Name)
		return true
	})
	return names
}

// Holds returns what the maintenances put on each host.
func (b *Book) Holds() map[string][]fleet.Hold {
	holds := map[string][]fleet.Hold{}
	for _, m := range b.all {
		if !m.held {
			continue
		}
		for _, host := range m.hosts {
			holds[host] = append(holds[host], m.Hold())
		}
	}
	return holds
}

// Recover takes in a maintenance's hold that has been found on a host. A store that was
// restored or wiped may have lost the maintenance, or have it from before its window. The host
// may be powered off all the same, so the hold stands until an operator ends it.
func (b *Book) Recover(host string, hold fleet.Hold) {
	m := b.Named(hold.Maintenance)
	if m == nil {
		m = New(hold.Maintenance, hold.Place, hold.Owner, hold.Since)
		m.reason, m.changed = hold.Reason, true
		b.Add(m)
	}
	if marks := m.marks.With(m.marksOf(hold)); marks != m.marks {
		if hold.TakenOver && !m.marks.TakenOver {
			m.reason = hold.Reason // that of the order which took it over
		}
		m.marks, m.changed = marks, true
	}
	if !m.held && (m.stage == Scheduled || m.stage == Preparing) {
		m.Enter(Draining, true)
	}
	if m.held && !m.Has(host) {
		m.AddHosts(host)
	}
}

// End gives a maintenance its last stage. Its homes on hosts that another maintenance still holds
// pass to that one: those hosts have not been back in service, so their VMs are still only away.
func (b *Book) End(m *Maintenance, stage Stage) {
	m.Enter(stage, false)
	for _, heir := range b.all {
		if !heir.held {
			continue
		}
		for vm, home := range m.homes { // any order
			if heir.Has(home) {
				delete(m.homes, vm)
				heir.homes[vm] = home
				heir.changed = true
			}
		}
	}
}

// HomeOf returns the host to which the VM would return. It is empty if there is none.
func (b *Book) HomeOf(vm string) string {
	for _, m := range b.all {
		if home := m.homes[vm]; home != "" {
			return home
		}
	}
	return ""
}

// Homes returns every home, by VM.
func (b *Book) Homes() map[string]string {
	homes := map[string]string{}
	for _, m := range b.all {
		maps.Copy(homes, m.homes)
	}
	return homes
}

// Leave notes that the maintenance is about to take a VM from a host. That host becomes the
// VM's home, unless the VM is only staying there: while the maintenance that first took it away
// lasts, or while its home is awaited. A host is awaited while anything else holds it, or a
// return to it has been ordered.
//
// The VMs that earlier maintenances of the place did not bring back then stay away for good.
func (b *Book) Leave(by *Maintenance, vm, host string, awaited func(host string) bool) {
	for _, m := range b.all {
		if home := m.homes[vm]; home != "" && (!m.Ended() || home != host && awaited(home)) {
			if m.Ended() { // left with m, the home would be forgotten once its host is drained
				b.ForgetHome(vm)
				by.homes[vm], by.changed = home, true
			}
			return
		}
	}
	b.ForgetHome(vm)
	if !by.tookAVM {
		b.forgetOldHomes(func(home string) bool { return by.Has(home) && !awaited(home) })
	}
	by.tookAVM = true
	by.homes[vm] = host
	by.changed = true
}

func (b *Book) forgetOldHomes(on func(host string) bool) {
	for _, m := range b.all {
		if m.Ended() {
			before := len(m.homes)
			maps.DeleteFunc(m.homes, func(_, home string) bool { return on(home) })
			m.changed = m.changed || len(m.homes) < before
		}
	}
}

// ForgetHome is for a VM that an operator has moved by hand, or whose name has gone to another.
func (b *Book) ForgetHome(vm string) {
	for _, m := range b.all {
		if m.homes[vm] != "" {
			delete(m.homes, vm)
			m.changed = true
		}
	}
}
