package domain

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file sees to it that a definition can boot only where the ledger has the domain.
//
// Both hosts of a move have the definition, and each first writes a marker, which libvirt's hook obeys.
// The keeper removes it with the definition, or when the domain is known to be this host's. If the host
// loses power first, only the ledger can say which of the two is right.

// A Leftover is what a move has left of a domain that does not run here: a paused QEMU, or a definition.
type Leftover struct {
	Name, UUID string

	// Ending means that its keeper has only just begun to end it, as after any move.
	Ending bool

	// Hook is set if all that is left is a call of the move hook. It says why that is still owed.
	Hook string
}

func (l Leftover) spec() fleet.Spec {
	return fleet.Spec{Name: l.Name, Domain: fleet.Domain{UUID: l.UUID}}
}

// Leftovers returns the copies that are given up and have yet to end, and the marked domains that have no keeper.
func (c Config) Leftovers() (all []Leftover) {
	kept, _ := Orphans(c) // a note that cannot be read stops the agent's start
	for _, orphan := range kept {
		written, statErr := os.Stat(orphan.files.note())
		if n, err := orphan.files.read(); errors.Join(err, statErr) == nil && n.Ending && n.Gate != fleet.Running {
			all = append(all, Leftover{Name: n.Spec.Name, UUID: n.Spec.Domain.UUID, Ending: time.Since(written.ModTime()) < endingTime})
		}
	}
	for _, debt := range c.Hook.Debts() {
		if n, err := c.filesOf(debt.VM).read(); err != nil || n.Ending || debt.Failure != "" { // or else its copy stands for it
			all = append(all, Leftover{Name: debt.VM, UUID: debt.UUID, Ending: debt.Failure == "", Hook: cmp.Or(debt.Failure, "its move hook has yet to finish")})
		}
	}
	return append(all, c.Unkept()...)
}

// Unkept returns the leftovers that no keeper will see to.
func (c Config) Unkept() (all []Leftover) {
	for _, marker := range c.Markers.All() {
		if c.Holds(marker.Name) {
			continue
		}
		if _, stands := c.Markers.Read(marker.UUID); stands { // a keeper removes it before its note
			all = append(all, Leftover{Name: marker.Name, UUID: marker.UUID})
		}
	}
	return all
}

// An Owner is what the ledger says of a leftover's domain.
type Owner int

const (
	OwnerUnknown Owner = iota
	ThisHost
	AnotherHost
)

// Resolve lets a leftover's domain start again if it is this host's, and undefines it if it is another's. No
// copy of the domain may be launched from before the ledger was read until this returns.
func (c Config) Resolve(ctx context.Context, l Leftover, owner Owner) (resolved bool, err error) {
	if !slices.Contains(c.Unkept(), l) {
		return false, nil
	}
	ctx, hangUp := context.WithTimeout(ctx, libvirt.CallTimeout)
	defer hangUp()
	daemon, err := c.Daemon.Dial(ctx)
	if err != nil {
		return false, err
	}
	domain := libvirt.Handle(l.Name, l.UUID)
	active, err := daemon.DomainIsActive(domain)
	wasDefined := err == nil
	if err == nil && active == 0 {
		err = concealCopies(daemon, domain)
	}
	switch {
	case virt.IsNotFound(err): // the operator has undefined it
		err = cmp.Or(libvirt.SyncDefinitions(), daemon.PayRecords(domain))
	case err != nil:
	case owner == ThisHost:
		err = cmp.Or(daemon.PayRecords(domain), restoreAutostart(daemon, l.spec(), c.Autostarts.has(l.spec())))
	case owner == AnotherHost && active == 0:
		if err = c.keepDeparted(daemon, l.spec()); err == nil {
			err = c.giveUpDefinition(daemon, l.spec())
		}
	default:
		return false, nil
	}
	marker, _ := c.Markers.Read(l.UUID)
	if adoption, _ := c.Adoptions().Find(l.UUID); err == nil && owner == ThisHost && adoption.Arriving && wasDefined {
		err = c.NoteAdopted(l.spec(), false) // the handover has given this host the claim
	}
	if err == nil {
		err = c.unmark(l.spec())
	}
	if err == nil && marker.OwesBoot && owner == ThisHost {
		return true, daemon.DomainCreate(domain)
	}
	return err == nil, err
}

// unmark is for a domain whose autostart flag is back, or belongs to the copy on another host.
func (c Config) unmark(vm fleet.Spec) error {
	libvirt.AllowEdits(vm.Name)
	c.Daemon.AllowStarts(vm.Name)
	c.forgetAutostart(vm)
	return c.Markers.Remove(vm.Domain.UUID)
}

// markArrival notes any definition that this host has of its own. One that an earlier move has left is not that.
func (c Config) markArrival(daemon *libvirt.Conn, vm fleet.Spec) error {
	libvirt.AllowEdits(vm.Name) // a power cut may have left them forbidden
	if marker, marked := c.Markers.Read(vm.Domain.UUID); marked && !marker.Transient {
		return nil
	}
	marker := libvirt.Marker{Name: vm.Name, UUID: vm.Domain.UUID}
	text, err := daemon.DomainGetXMLDesc(marker.Domain(), virt.DomainXMLInactive|virt.DomainXMLSecure)
	if virt.IsNotFound(err) {
		return c.Markers.Write(marker)
	}
	autostart, autostartErr := daemon.Autostart(marker.Domain())
	records, recordsErr := packRecords(daemon, marker.Domain())
	if err := errors.Join(err, autostartErr, recordsErr); err != nil {
		return err
	}
	marker.ReplacedRecords = records
	marker.Replaced, marker.ReplacedAutostart, marker.ReplacedAutostartOnce = text, autostart.Always, autostart.Once
	return c.Markers.Write(marker)
}

// markTransient is for a marked domain whose move carries no definition. See libvirt.Marker.
func (c Config) markTransient(vm fleet.Spec) error {
	return c.Markers.Write(libvirt.Marker{Name: vm.Name, UUID: vm.Domain.UUID, Transient: true})
}

// markInactive is for a marked domain. See libvirt.Marker.
func (c Config) markInactive(vm fleet.Spec, inactive bool) error {
	marker, marked := c.Markers.Read(vm.Domain.UUID)
	if !marked || marker.Inactive == inactive {
		return nil
	}
	marker.Inactive = inactive
	return c.Markers.Write(marker)
}

func (c Config) movesAsTransient(vm fleet.Spec) bool {
	marker, _ := c.Markers.Read(vm.Domain.UUID)
	return marker.Transient
}

// giveUpDefinition removes the definition that a move has taken or brought, and puts back any that it has replaced.
func (c Config) giveUpDefinition(daemon *libvirt.Conn, vm fleet.Spec) error {
	c.Daemon.AllowStarts(vm.Name) // or libvirt would not undefine it; the marker still holds it back
	marker, _ := c.Markers.Read(vm.Domain.UUID)
	if marker.Transient {
		return c.Daemon.OweRecords(marker.Domain(), libvirt.Records{})
	}
	if marker.Replaced == "" {
		return daemon.Undefine(libvirt.Handle(vm.Name, vm.Domain.UUID))
	}
	if err := daemon.ConcealCopies(marker.Replaced); err != nil {
		return err
	}
	libvirt.AllowEdits(vm.Name)
	if _, err := daemon.DomainDefineXML(marker.Replaced); err != nil {
		return err
	}
	if err := cmp.Or(daemon.ForgetMissingMemory(marker.Domain()), restoreReplacedRecords(daemon, marker)); err != nil {
		return err
	}
	if err := daemon.SetAutostart(marker.Domain(), libvirt.Autostart{Always: marker.ReplacedAutostart, Once: marker.ReplacedAutostartOnce}); err != nil {
		return err
	}
	return daemon.UnparkAutostart(marker.Domain())
}
