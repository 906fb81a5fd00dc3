package domain

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/vm/domain/movehook"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file moves the definition of a shut-off domain together with its local disks.

func (c Config) withDaemon(ctx context.Context, vm fleet.Spec, do func(*libvirt.Conn, virt.Domain) error) error {
	ctx, hangUp := context.WithTimeout(ctx, libvirt.CallTimeout)
	defer hangUp()
	daemon, err := c.Daemon.Dial(ctx)
	if err != nil {
		return err
	}
	return do(daemon, libvirt.Handle(vm.Name, vm.Domain.UUID))
}

// ErrTransient is why a domain that has ended keeps its local disks on its host.
var ErrTransient = errors.New("the domain is transient, and Ferry copies its local disks only while it runs; start it, and then move it")

// DescribeShutOff returns a shut-off domain's local files and its description. It returns no files
// if the domain writes no local disk. An error that comes with files says why the domain must stay.
func (c Config) DescribeShutOff(ctx context.Context, vm fleet.Spec) (files []libvirt.File, s libvirt.ShutOff, err error) {
	err = c.withDaemon(ctx, vm, func(daemon *libvirt.Conn, domain virt.Domain) (err error) {
		if files, err = daemon.LocalFiles(domain); len(files) > 0 && err == nil {
			s, err = daemon.DescribeShutOff(domain, c.Addr, files)
		}
		if len(files) > 0 && err == nil { // the images that the guest wrote last must not stay behind
			s.Origin.History, err = c.Recorder().History(markerOf(vm)), c.Recorder().CheckBoot(markerOf(vm), s.Definition)
		}
		return err
	})
	if len(files) == 0 && virt.IsNotFound(err) {
		if err = nil; c.Adoptions().HadLocalDisk(vm.Domain.UUID) {
			err = ErrTransient
		}
	}
	return files, s, err
}

// Hold bars edits of a shut-off domain until EndHold, and fails unless its description still has that digest.
func (c Config) Hold(ctx context.Context, vm fleet.Spec, digest string) error {
	if err := c.withDaemon(ctx, vm, (*libvirt.Conn).Hold); err != nil {
		return err
	}
	if err := c.Daemon.Door().AwaitChanges(ctx, markerOf(vm)); err != nil {
		return err
	}
	_, now, err := c.DescribeShutOff(ctx, vm)
	if err == nil && now.Digest() != digest {
		return libvirt.ErrEdited
	}
	return err
}

// EndHold is libvirt.Conn.EndHold.
func (c Config) EndHold(ctx context.Context, vm fleet.Spec) error {
	return c.withDaemon(ctx, vm, (*libvirt.Conn).EndHold)
}

// WithoutSecrets returns a description that lacks the domain's passwords, UEFI variables and TPM.
func (c Config) WithoutSecrets(ctx context.Context, vm fleet.Spec, s libvirt.ShutOff) (libvirt.ShutOff, error) {
	s.Firmware, s.Origin.Records = nil, s.Origin.Records.WithoutSecrets()
	err := c.withDaemon(ctx, vm, func(daemon *libvirt.Conn, domain virt.Domain) (err error) {
		s.Definition, err = daemon.XMLWithoutSecrets(domain, virt.DomainXMLInactive)
		return err
	})
	return s, err
}

// An Arrival is a domain that is shut off, and whose local files have been copied to this host.
type Arrival struct {
	ID       string          `json:"id"` // differs for each
	VM       fleet.Spec      `json:"vm"`
	ShutOff  libvirt.ShutOff `json:"shut_off"`
	Paths    []string        `json:"paths"`              // of those files
	ReadOnly []string        `json:"read_only,omitzero"` // those of them that other domains may use
	Move     fleet.Move      `json:"move,omitzero"`      // for the move hook

	// Ran means that the domain was running when its disks were copied. Its live move then brings
	// the definition, unless the domain dies during that move.
	Ran bool `json:"ran,omitzero"`
}

// AdmitShutOff says why this host would not define the domain. It reads each image at the path that find gives.
func (c Config) AdmitShutOff(ctx context.Context, a Arrival, find func(path string) string) error {
	if c.Hook.IsSet() {
		offered, err := c.forHook(ctx, a, find)
		if err != nil {
			return err
		}
		edited, provided, err := c.Hook.Check(ctx, hookMove(a.VM, a.Move), offered)
		if err != nil {
			return err
		}
		a.ShutOff = a.ShutOff.Edited(edited.Persistent, provided)
	}
	return c.withDaemon(ctx, a.VM, func(daemon *libvirt.Conn, domain virt.Domain) error {
		text, err := c.admitShutOff(ctx, daemon, domain, a, find)
		if err != nil {
			return err
		}
		return a.ShutOff.Origin.CheckNoOldPorts(text)
	})
}

// admitPrepared is AdmitShutOff after the move hook's prepare, which may have made the domain's ports.
func (c Config) admitPrepared(ctx context.Context, a Arrival, edited movehook.Definitions, find func(string) string) error {
	a.ShutOff, c.Hook = a.ShutOff.Edited(edited.Persistent, nil), nil
	a.ShutOff.Origin.NamedTAPs = nil
	return c.AdmitShutOff(ctx, a, find)
}

// forHook returns the vetted definition to give the move hook. It does not check the domain's
// surroundings, which the hook may yet provide.
func (c Config) forHook(ctx context.Context, a Arrival, find func(string) string) (offered movehook.Definitions, err error) {
	a.ShutOff.Origin.Surroundings, a.ShutOff.Origin.Images, a.ShutOff.Origin.Aliases = nil, nil, nil
	err = c.withDaemon(ctx, a.VM, func(daemon *libvirt.Conn, domain virt.Domain) (err error) {
		offered.Persistent, err = c.admitShutOff(ctx, daemon, domain, a, find)
		return err
	})
	return offered, err
}

func (c Config) admitShutOff(ctx context.Context, daemon *libvirt.Conn, domain virt.Domain, a Arrival, find func(string) string) (string, error) {
	c, err := c.ForDomain(ctx, a.VM)
	if err != nil {
		return "", err
	}
	reception := c.NewReception()
	reception.Rules.GuestDirs = slices.Concat(reception.Rules.GuestDirs, a.Paths)
	text, err := reception.AdmitShutOff(daemon, a.ShutOff, find)
	if err != nil {
		return "", err
	}
	definition, err := libvirt.Parse(text)
	if err != nil {
		return "", err
	}
	if definition.Name() != a.VM.Name || definition.UUID() != a.VM.Domain.UUID {
		return "", fmt.Errorf("the definition is of %s, and not of %s", definition.Name(), a.VM.Name)
	}
	for _, path := range definition.WritableFiles() {
		if slices.Contains(a.ReadOnly, filepath.Clean(path)) {
			return "", fmt.Errorf("the definition writes %s, which was offered as read-only", path)
		}
	}
	return text, daemon.CheckName(domain)
}

// PrepareShutOff is AdmitShutOff for files that have been copied. It has the move hook prepare this
// host, while the source still has the true disks and the definition.
func (c Config) PrepareShutOff(ctx context.Context, a Arrival, find func(path string) string) error {
	if !c.Hook.IsSet() {
		return c.AdmitShutOff(ctx, a, find)
	}
	offered, err := c.forHook(ctx, a, find)
	if err != nil {
		return err
	}
	return c.Hook.Prepare(ctx, a.hookMove(), offered, func(edited movehook.Definitions) error { return c.admitPrepared(ctx, a, edited, find) })
}

// CheckPrepared repeats the checks of PrepareShutOff, just before the copied disks become the true ones.
func (c Config) CheckPrepared(ctx context.Context, a Arrival, find func(path string) string) error {
	edited, err := c.Hook.Prepared(a.hookMove(), movehook.Definitions{Persistent: a.ShutOff.Definition})
	if err != nil {
		return err
	}
	return c.admitPrepared(ctx, a, edited, find)
}

// Uses is libvirt.Conn.Uses. It includes each adopted transient domain that has ended, unless that hasLeft.
// A host without libvirt has none.
func (c Config) Uses(ctx context.Context, hasLeft func(libvirt.Marker) bool) (uses []libvirt.Use, err error) {
	if c.Daemon == "" || c.Daemon.IsAbsent() {
		return nil, nil
	}
	err = c.withDaemon(ctx, fleet.Spec{}, func(daemon *libvirt.Conn, _ virt.Domain) (err error) {
		ended, err := c.Adoptions().EndedTransients(daemon, hasLeft)
		if err == nil {
			uses, err = daemon.Uses(ended...)
		}
		return err
	})
	return uses, err
}

// ImagesSince is libvirt.Conn.ImagesSince. A host without libvirt has none.
func (c Config) ImagesSince(ctx context.Context, since time.Time, shares disk.Shares) (images map[string][]libvirt.File, err error) {
	if c.Daemon == "" || c.Daemon.IsAbsent() {
		return nil, nil
	}
	err = c.withDaemon(ctx, fleet.Spec{}, func(daemon *libvirt.Conn, _ virt.Domain) (err error) {
		images, err = daemon.ImagesSince(since, shares)
		return err
	})
	return images, err
}

func (a Arrival) hookMove() movehook.Move {
	move := hookMove(a.VM, a.Move)
	move.Disks = a.VM.DisksID()
	return move
}

// Define gives this host the domain, now that it has the true disks.
func (c Config) Define(ctx context.Context, a Arrival) error {
	defineEdited := func(edited movehook.Definitions) error {
		a.ShutOff = a.ShutOff.Edited(edited.Persistent, nil)
		return c.define(ctx, a)
	}
	if a.Ran {
		err := c.withDaemon(ctx, a.VM, func(daemon *libvirt.Conn, domain virt.Domain) error {
			_, err := daemon.DomainLookupByUUID(domain.UUID)
			return err
		})
		if !virt.IsNotFound(err) {
			return err
		}
	}
	if a.Ran && c.Hook.IsSet() { // the prepare of its live move may have been undone
		offered, err := c.forHook(ctx, a, atItsPath)
		if err != nil {
			return err
		}
		return c.Hook.Prepare(ctx, hookMove(a.VM, a.Move), offered, defineEdited)
	}
	edited, err := c.Hook.Prepared(a.hookMove(), movehook.Definitions{Persistent: a.ShutOff.Definition})
	if err != nil {
		return err
	}
	return defineEdited(edited)
}

func atItsPath(path string) string { return path }

func (c Config) define(ctx context.Context, a Arrival) error {
	a.ShutOff.Origin.Images, a.ShutOff.Origin.Aliases = nil, nil // CheckPrepared has proved them, and the domain may have run here since
	c, err := c.ForDomain(ctx, a.VM)
	if err != nil {
		return err
	}
	defer c.Daemon.Door().BeginInstalling(a.VM.Domain.UUID)()
	return c.withDaemon(ctx, a.VM, func(daemon *libvirt.Conn, domain virt.Domain) error {
		text, err := c.admitShutOff(ctx, daemon, domain, a, atItsPath)
		if err == nil {
			err = libvirt.MakeOwnDirs(c.Arrivals, a.ShutOff.Origin)
		}
		if err := cmp.Or(err, daemon.RefreshPools(text), c.noteJoined(a.VM), c.NoteAdopted(a.VM, false)); err != nil {
			return err
		}
		if _, err := c.Recorder().Forget(a.VM.Domain.UUID, a.ShutOff.Origin.History); err != nil { // of an earlier stay
			return err
		}
		if err := c.restoreState(daemon, domain, a, text); err != nil {
			return err
		}
		if _, err := daemon.DomainDefineXML(text); err != nil {
			return fmt.Errorf("libvirt cannot define %s: %w", a.VM.Name, err)
		}
		return cmp.Or(libvirt.SyncDefinitions(), daemon.PayRecords(domain), daemon.SetAutostart(domain, a.ShutOff.Autostart))
	})
}

// restoreState restores the domain's firmware state and records, but only once for each arrival, because
// Define may be repeated after the domain has run here.
func (c Config) restoreState(daemon *libvirt.Conn, domain virt.Domain, a Arrival, definition string) error {
	done := filepath.Join(c.Departed, a.VM.Name+".arrival")
	if last, _ := os.ReadFile(done); string(last) == a.ID { // there may be none
		return nil
	}
	if err := cmp.Or(daemon.RestoreFirmware(definition, a.ShutOff.Firmware), c.expectRecords(daemon, domain, a.ShutOff, a.Paths)); err != nil {
		return err
	}
	return cmp.Or(durable.MkdirAll(c.Departed, 0o700), durable.WriteFile(done, []byte(a.ID)))
}

// Undefine takes the domain from a host whose disks have become spares.
func (c Config) Undefine(ctx context.Context, vm fleet.Spec, move fleet.Move) error {
	return c.withDaemon(ctx, vm, func(daemon *libvirt.Conn, domain virt.Domain) error {
		text, err := daemon.DomainGetXMLDesc(domain, virt.DomainXMLInactive)
		if virt.IsNotFound(err) {
			text, err = c.Adoptions().Transient(vm.Domain.UUID)
		}
		if err == nil && text != "" {
			err = c.Hook.ExpectLeave(ctx, hookMove(vm, move), movehook.Definitions{Persistent: text})
		}
		if err == nil {
			err = errors.Join(c.Adoptions().ForgetRun(vm.Domain.UUID), c.Adoptions().KeepTransient(vm.Domain.UUID, ""))
		}
		if err := cmp.Or(c.keepDeparted(daemon, vm), err); err != nil && !virt.IsNotFound(err) {
			return err
		}
		lift, err := c.Daemon.Door().BarChanges(vm.Domain.UUID) // so that the flags are the last
		if err != nil {
			return err
		}
		defer lift()
		flags, err := daemon.Autostart(domain)
		if err == nil {
			text, _ := json.Marshal(lastFlags{move.ID, flags}) // of plain fields, so it cannot fail
			_ = durable.WriteFile(c.lastFlagsPath(vm), text)   // as in keepDeparted
		} else if !virt.IsNotFound(err) {
			return err
		}
		return cmp.Or(daemon.Undefine(domain), libvirt.SyncDefinitions())
	})
}

type lastFlags struct {
	Move      string            `json:"move"`
	Autostart libvirt.Autostart `json:"autostart"`
}

func (c Config) lastFlagsPath(vm fleet.Spec) string {
	return filepath.Join(c.Departed, vm.Name+".autostart")
}

// LastAutostart returns the flags that a domain had when Undefine took it away in that move. If that has
// yet to happen, as when libvirtd is down, it makes the present flags the last.
func (c Config) LastAutostart(vm fleet.Spec, move string) (flags libvirt.Autostart, known bool, err error) {
	if libvirt.IsHeld(vm.Name) {
		lift, err := c.Daemon.Door().BarChanges(vm.Domain.UUID)
		if err != nil {
			return flags, false, err
		}
		defer lift()
		if flags, err = libvirt.TakeHeldFlags(vm.Name); !errors.Is(err, os.ErrNotExist) {
			return flags, err == nil, err
		}
	}
	var last lastFlags
	text, err := os.ReadFile(c.lastFlagsPath(vm))
	known = err == nil && json.Unmarshal(text, &last) == nil && last.Move == move
	return last.Autostart, known, nil
}
