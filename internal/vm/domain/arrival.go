package domain

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/domain/movehook"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

// This file is what the agent changes in a domain's definitions before the keeper vets them: the
// move hook's edits, and then the CPUs of pinned vCPUs.

func hookMove(vm fleet.Spec, move fleet.Move) movehook.Move {
	return movehook.Move{VM: vm.Name, UUID: vm.Domain.UUID, ID: move.ID, From: move.From, To: move.To}
}

// Arrive readies this host for a staged copy, and has libvirt start its QEMU.
func (c *Copy) Arrive(move fleet.Move, offer libvirt.Offer) (receiving *Receiving, err error) {
	config, err := c.config.ForDomain(c.ctx, c.spec)
	if err != nil {
		return nil, err
	}
	if !c.config.Hook.IsSet() {
		return c.receivePinned(config.Arrivals, offer)
	}
	// The hook runs as root, so it gets no definition that has not been vetted.
	err = c.config.withDaemon(c.ctx, c.spec, func(daemon *libvirt.Conn, domain virt.Domain) (err error) {
		if offer, err = daemon.Vet(config.Arrivals, offer); err == nil {
			err = checkDefines(c.spec, offer.Running, offer.Persistent)
		}
		return daemon.MarkIfLasting(domain, err)
	})
	if err != nil {
		return nil, err
	}
	offered := movehook.Definitions{Live: offer.Running, Persistent: offer.Persistent, Ports: offer.Origin.Ports}
	if len(offer.Origin.Ports)+len(offer.Origin.NamedTAPs) > 0 { // a TAP exists only after prepare, so the hook's word must do
		_, provided, err := c.config.Hook.Check(c.ctx, hookMove(c.spec, move), offered)
		if err != nil {
			return nil, err
		}
		offer.Origin = offer.Origin.WithoutPorts(provided)
	}
	err = c.config.Hook.Prepare(c.ctx, hookMove(c.spec, move), offered, func(edited movehook.Definitions) (err error) {
		receiving, err = c.receivePinned(config.Arrivals, offer.Edited(edited.Live, edited.Persistent))
		return err
	})
	return receiving, err
}

func checkDefines(vm fleet.Spec, definitions ...string) error {
	for _, text := range definitions {
		if text == "" {
			continue
		}
		definition, err := libvirt.Parse(text)
		if err != nil {
			return err
		}
		if definition.Name() != vm.Name || definition.UUID() != vm.Domain.UUID {
			return fmt.Errorf("the definition is of %.60q, and not of %s", definition.Name(), vm.Name)
		}
	}
	return nil
}

func (c *Copy) receivePinned(rules vet.Rules, offer libvirt.Offer) (*Receiving, error) {
	if offer.HasPins() {
		var release func()
		err := c.config.withDaemon(c.ctx, c.spec, func(daemon *libvirt.Conn, _ virt.Domain) (err error) {
			offer, release, err = c.config.Pins.Reserve(daemon, rules, offer)
			return err
		})
		if err != nil {
			return nil, err
		}
		defer release()
	}
	return c.Receive(rules, offer)
}

// ExpectLeave sees to it that the move hook is told if the domain leaves this host.
func (c *Copy) ExpectLeave(ctx context.Context, move fleet.Move, offer libvirt.Offer) error {
	return c.config.Hook.ExpectLeave(ctx, hookMove(c.spec, move), movehook.Definitions{Live: offer.Running, Persistent: offer.Persistent, Ports: offer.Origin.Ports})
}

// AskHook asks the move hook, in a dry run, how it would edit a domain. It takes the domain's Needs
// as JSON, and returns them as the hook's prepare would leave them.
func (c Config) AskHook(ctx context.Context, vm fleet.Spec, move fleet.Move, text []byte) ([]byte, error) {
	needs, err := libvirt.DecodeNeeds(text)
	if err != nil || len(needs.Running) == 0 {
		return text, nil // the move itself will ask
	}
	if needs.Abridged { // likewise, since the hook may go by the metadata
		return json.Marshal(needs.WithoutDefinitions())
	}
	if c, err = c.ForDomain(ctx, vm); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(needs.Files, func(f libvirt.File) bool { return f.Local }) { // the rest of the dry run checks each file
		c.Arrivals.GuestDirs = append(slices.Clip(c.Arrivals.GuestDirs), libvirt.ImagesDir)
	}
	offered := movehook.Definitions{Ports: needs.Origin.Ports}
	err = c.withDaemon(ctx, vm, func(daemon *libvirt.Conn, _ virt.Domain) (err error) {
		err = libvirt.Obstacles(c.Arrivals.Suppose(func(rules vet.Rules) (err error) {
			offered.Live, offered.Persistent, err = daemon.VetNeeds(rules, needs)
			return err
		}))
		if err != nil { // so the hook gets nothing that was only supposed to pass
			return err
		}
		return checkDefines(vm, offered.Live, offered.Persistent)
	})
	if err != nil {
		return nil, err
	}
	edited, provided, err := c.Hook.Check(ctx, hookMove(vm, move), offered)
	if err != nil {
		return nil, err
	}
	return json.Marshal(needs.Edited(edited.Live, edited.Persistent, provided))
}

// PlaceOf tells the move hook where a domain belongs, given what the ledger says. This host's libvirt
// decides for a domain that is no longer Ferry's, once no marker says that a move has left it here.
func (c Config) PlaceOf(ctx context.Context, debt movehook.Debt, owner Owner, isRecorded bool) movehook.Place {
	hasQEMU := slices.ContainsFunc(c.Daemon.Active(), func(d libvirt.Active) bool { return d.Name == debt.VM })
	_, marked := c.Markers.Read(debt.UUID)
	switch {
	case owner == ThisHost:
		return movehook.Here
	case owner == AnotherHost && !hasQEMU:
		return movehook.Elsewhere
	case isRecorded || marked || c.Holds(debt.VM):
		return movehook.Undecided
	case hasQEMU:
		return movehook.Here
	}
	err := c.withDaemon(ctx, Leftover{Name: debt.VM, UUID: debt.UUID}.spec(), func(daemon *libvirt.Conn, domain virt.Domain) error {
		_, err := daemon.DomainIsActive(domain)
		return err
	})
	if virt.IsNotFound(err) {
		return movehook.Elsewhere
	}
	return movehook.Undecided
}
