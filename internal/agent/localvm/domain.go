package localvm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/domain/tap"
	"github.com/tallowmere/ferry/internal/vm/keeper"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file is the copies that are libvirt's domains.

// Domain returns the keeper of a libvirt domain, and nil for any other VM.
func (c *Copy) Domain() *domain.Copy {
	kept, _ := c.holder.(*domain.Copy)
	return kept
}

// UnmanagedDomains returns the domains that libvirt runs on this host without Ferry.
func (h *Host) UnmanagedDomains() []libvirt.Active {
	if h.config.Modelled != nil {
		return nil // the machine's domains are not this host's
	}
	return h.config.Domains.Unmanaged()
}

// RunsUnmanaged reports whether one of those has that name. It may be a copy whose keeper and note are both lost.
func (h *Host) RunsUnmanaged(vm string) bool {
	return slices.ContainsFunc(h.UnmanagedDomains(), func(d libvirt.Active) bool { return d.Name == vm })
}

// launchDomain takes a domain that runs, or stages a copy of one. That begins from the spare, unless it is nil.
func (h *Host) launchDomain(ctx context.Context, spec fleet.Spec, gate fleet.Gate, label Label, spare *os.File) (*Copy, error) {
	var kept *domain.Copy
	var err error
	if gate == fleet.Staged {
		if err := h.undefineIfLeftBehind(ctx, spec); err != nil {
			return nil, err
		}
		kept, err = domain.Stage(ctx, h.config.Domains, spec, label.bytes(), spare)
	} else {
		kept, err = domain.Take(ctx, h.config.Domains, spec, label.bytes())
	}
	if err != nil {
		return nil, err
	}
	c, err := h.copyOfDomain(kept, spec)
	if err == nil {
		err = c.connectDomain()
	}
	if err != nil {
		return nil, errors.Join(err, kept.Destroy(), kept.Close())
	}
	return c, nil
}

// copyOfDomain returns a copy whose ports are not connected yet.
func (h *Host) copyOfDomain(kept *domain.Copy, spec fleet.Spec) (*Copy, error) {
	gate, text := kept.Found()
	var label Label
	if err := json.Unmarshal(text, &label); err != nil {
		return nil, fmt.Errorf("read the copy's label: %w", err)
	}
	kept.Resize(label.Memory)
	ports := &domainPorts{kept: kept, nics: spec.NICs(), attach: h.config.AttachDomain}
	go func() {
		select {
		case <-h.ctx.Done():
			kept.Close()
		case <-kept.Gone():
		}
	}()
	return h.newCopy(spec, kept, ports, gate, label), nil
}

// adoptDomains is Adopt for the domains. Each channel is closed when one adoption has ended.
func (h *Host) adoptDomains(finisher Finisher) (adoptions []<-chan struct{}, err error) {
	orphans, err := domain.Orphans(h.config.Domains)
	for _, orphan := range orphans {
		unadopted := h.room.addUnadopted(orphan.Spec)
		ctx, end := context.WithCancel(h.ctx)
		adoptions = append(adoptions, ctx.Done())
		go h.watchUnadopted(ctx, unadopted, h.config.Domains.Dir)
		go func() {
			defer end()
			if err := h.adoptDomain(orphan, finisher); err != nil {
				h.config.Log.Error("cannot adopt a domain's copy", "vm", orphan.Spec.Name, "error", err)
				return
			}
			h.room.removeUnadopted(unadopted)
			wait.Wake(h.keeperEnded)
		}()
	}
	return adoptions, err
}

func (h *Host) adoptDomain(orphan domain.Orphan, finisher Finisher) error {
	kept, err := orphan.Adopt(h.ctx)
	if errors.Is(err, keeper.ErrGone) {
		return h.ctx.Err()
	}
	if err != nil {
		return err
	}
	c, err := h.copyOfDomain(kept, orphan.Spec)
	if err != nil {
		return errors.Join(err, kept.Close())
	}
	if err := c.connectDomain(); err != nil { // the domain may have just ended, or lost an interface
		c.log.Error("cannot connect the domain to its tenant's network", "error", err)
	}
	// libvirt may have yet to run the guest for the first time. As in takeOver, nobody is told that it runs until then.
	for c.State().Gate == fleet.Running {
		if err := c.PingKeeper(); err == nil || errors.Is(err, keeper.ErrGone) {
			break
		}
		if !wait.For(h.ctx, keeperRetryInterval) {
			return h.ctx.Err()
		}
	}
	c.log.Info("adopted", "gate", c.State().Gate, "sequence", c.State().Label.Sequence)
	if err := h.Start(c, finisher(c)); err != nil {
		c.log.Error("cannot deliver the VM's packets", "error", err)
	}
	return nil
}

func (c *Copy) connectDomain() error { return c.port.(*domainPorts).connect() }

// ReceiveDomain has libvirt start the QEMU of a staged copy, and connects its interfaces.
func (c *Copy) ReceiveDomain(offer libvirt.Offer) (*domain.Receiving, error) {
	if offer.Copied = nil; c.host.CopiedFiles != nil {
		offer.Copied = c.host.CopiedFiles(c.spec.DisksID(), c.State().Label.Move.ID)
	}
	receiving, err := c.Domain().Arrive(c.State().Label.Move, offer)
	if err != nil {
		return nil, err
	}
	if err := c.connectDomain(); err != nil {
		receiving.Stream.Close()
		return nil, err
	}
	return receiving, nil
}

// discardDomain first reads the memory back out of the copy's QEMU, if that is to become a spare
// and the host can hold it twice for a moment.
func (c *Copy) discardDomain(leaveSpare bool) error {
	if staged := c.Domain().Staged(); leaveSpare && staged != nil && (!staged.InQEMU() || availableMemory()-keptFree > c.spec.Memory) {
		c.salvaged, _ = staged.Salvage() // which fails if QEMU has copied the memory
		c.leavesSpare = c.salvaged != nil
	}
	return c.Domain().Discard()
}

// watchDomain keeps the State's Suspended, Unplugged and PluggedMemory true, and ends a copy that dies in doubt.
// It returns when the copy has ended or the agent stops.
//
// Each must be seen twice, since libvirt tells of a move's resume a moment late, and the TAPs of a domain that ends go first.
func (h *Host) watchDomain(c *Copy) {
	var wasSuspended, wasUnplugged bool
	for c.Domain() != nil && wait.For(h.ctx, diskWatchInterval) && c.State().Gate != "" {
		if c.State().InDoubt {
			c.Domain().EndIfDead()
		}
		if plugged := c.Domain().PluggedMemory(); plugged > 0 && c.State().Gate == fleet.Running {
			if c.update(func(s *State) { s.PluggedMemory = plugged }); plugged != c.Spec().Memory {
				c.Recheck() // a controller may have recorded that by now
			}
		}
		if suspended, err := c.Domain().Suspended(); err == nil {
			unplugged := c.State().Gate == fleet.Running && c.port.InterfaceRemoved()
			c.update(func(s *State) { s.Suspended, s.Unplugged = suspended && wasSuspended, unplugged && wasUnplugged })
			wasSuspended, wasUnplugged = suspended, unplugged
		}
	}
}

// CheckSize fails if a domain has gained or lost memory since its record had that much. Its move must
// then give way, even one that is only prepared, since a controller changes no record while a move is open.
func (c *Copy) CheckSize(recorded fleet.Bytes) error {
	if plugged := c.State().PluggedMemory; plugged != 0 && plugged != recorded {
		return fmt.Errorf("%s now has %v of memory, and its record has %v", c.spec.Name, plugged, recorded)
	}
	return nil
}

// profileDomain needs nothing of the copy's goroutine, since it tracks no writes.
func (c *Copy) profileDomain(ctx context.Context) error {
	profile, err := c.Domain().Profile(ctx)
	if err == nil {
		c.KeepProfile(profile)
	}
	return err
}

// domainPorts is the ports of all those interfaces of a domain that are on a tenant's network. A staged
// copy has none until libvirt has started its QEMU.
type domainPorts struct {
	kept   *domain.Copy
	nics   []fleet.NIC
	attach func(ifindex int, nic fleet.NIC, handOver func() error) (Port, error)

	mu      sync.Mutex
	ports   []Port
	first   Port        // of the first interface, unless that is not connected
	virtual fleet.Addrs // that Allow was given
	closed  bool
}

// connect gives each of the keeper's TAPs its port. One that has been unplugged does not keep the others from theirs.
func (d *domainPorts) connect() (failures error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed {
		return errors.New("the copy has been given up")
	}
	for i, device := range d.kept.TAPs() {
		port, err := d.attach(device.Index, d.nics[i], func() error { return d.kept.HandOver(device.MAC) })
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		d.ports = append(d.ports, port)
		if i == 0 {
			d.first = port
			failures = errors.Join(failures, port.Allow(d.virtual))
		}
	}
	return failures
}

func (d *domainPorts) each(do func(Port) error) (err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, port := range d.ports {
		err = errors.Join(err, do(port))
	}
	return err
}

func (d *domainPorts) Expect(source netip.Addr) error {
	return d.each(func(port Port) error { return port.Expect(source) })
}

func (d *domainPorts) Deliver() error  { return d.each(Port.Deliver) }
func (d *domainPorts) Redirect() error { return d.each(Port.Redirect) }

// InterfaceRemoved also counts a TAP that went while no agent ran, and so has no port.
func (d *domainPorts) InterfaceRemoved() bool {
	d.mu.Lock()
	ports := slices.Clone(d.ports) // a pause must not wait for the kernel's answers
	d.mu.Unlock()
	return slices.ContainsFunc(d.kept.TAPs(), tap.TAP.IsGone) || slices.ContainsFunc(ports, Port.InterfaceRemoved)
}

// Delivered is not asked of a domain, whose pause is QEMU's.
func (d *domainPorts) Delivered() uint64 { return 0 }

// Allow is for the first interface, whose network the virtual addresses are on.
func (d *domainPorts) Allow(virtual fleet.Addrs) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.virtual = virtual
	if d.first == nil {
		return nil
	}
	return d.first.Allow(virtual)
}

func (d *domainPorts) Close() error {
	d.mu.Lock()
	d.closed = true
	d.mu.Unlock()
	return d.each(Port.Close)
}
