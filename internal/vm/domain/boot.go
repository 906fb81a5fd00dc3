package domain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/domain/movehook"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file shuts a domain down on one host, and boots it on another.

// Adoptions returns the host's record of its adopted domains.
func (c Config) Adoptions() libvirt.Adoptions { return libvirt.AdoptionsOf(c.Daemon, c.Markers) }

// Recorder returns the host's record of the images that its domains wrote last.
func (c Config) Recorder() libvirt.Recorder {
	return libvirt.Recorder{Daemon: c.Daemon, Markers: c.Markers, Adoptions: c.Adoptions()}
}

func markerOf(vm fleet.Spec) libvirt.Marker {
	return libvirt.Marker{Name: vm.Name, UUID: vm.Domain.UUID}
}

// NoteAdopted records that Ferry manages a domain, so that libvirt's hook stops the domain from
// starting after the host's next boot. arriving means that the domain is not yet this host's.
func (c Config) NoteAdopted(vm fleet.Spec, arriving bool) error {
	return c.Adoptions().Add(libvirt.Marker{Name: vm.Name, UUID: vm.Domain.UUID, Arriving: arriving})
}

// AdoptDefined is NoteAdopted for a domain of this host that has been shut off since a release that
// noted none. It does nothing unless libvirt has the domain.
func (c Config) AdoptDefined(ctx context.Context, vm fleet.Spec) error {
	_, moving := c.Markers.Read(vm.Domain.UUID)
	if _, noted := c.Adoptions().Find(vm.Domain.UUID); noted || moving {
		return nil
	}
	return c.withDaemon(ctx, vm, func(daemon *libvirt.Conn, domain virt.Domain) error {
		switch text, err := daemon.DomainGetXMLDesc(domain, virt.DomainXMLInactive); {
		case virt.IsNotFound(err), err == nil && libvirt.IsPlaceholder(text):
			return nil
		case err != nil:
			return err
		}
		return c.NoteAdopted(vm, false)
	})
}

var (
	// ErrNoDefinition means that this host has no definition of the domain that is Ferry's.
	ErrNoDefinition = errors.New("this host has no definition of the domain")

	// ErrMayRun marks the failure of a boot after which libvirt may be running the domain.
	ErrMayRun = errors.New("libvirt may have started the domain")
)

// Describe returns what another host needs in order to boot the domain.
func (c Config) Describe(ctx context.Context, vm fleet.Spec) (p libvirt.Portable, about libvirt.Portability, err error) {
	if adopted, found := c.Adoptions().Find(vm.Domain.UUID); !found || adopted.Arriving {
		return p, about, ErrNoDefinition
	}
	err = c.withDaemon(ctx, vm, func(daemon *libvirt.Conn, domain virt.Domain) error {
		log, err := c.imageLogger().Mark(daemon, domain)
		if err != nil {
			return err
		}
		if p, about, err = daemon.DescribePortable(domain, c.Addr); err != nil {
			return err
		}
		_ = c.Adoptions().KeepRecords(vm.Domain.UUID, p) // a full drive must not keep the definition from the ledger
		if len(p.Origin.Records.Snapshots) > 0 {
			about.JudgedBy = new([]string)
			if fleetWide, err := c.ForDomain(ctx, vm); err == nil { // or else only the destination judges them
				*about.JudgedBy = fleetWide.Arrivals.Allowed
				fleetWide.NewReception().DropRecordsThatStay(daemon, &p, &about)
			}
		}
		if p.StaleImage, err = daemon.JudgeImages(c.Recorder(), markerOf(vm), p.Definition); err != nil {
			return err
		}
		p.Origin.History, p.Images = c.Recorder().History(markerOf(vm)), c.Recorder().SaveImages(markerOf(vm), p)
		var transient string // for Uses, and for the move hook's leave
		if p.Log = log; p.Transient {
			transient = p.Definition
		}
		if err := c.Adoptions().KeepTransient(vm.Domain.UUID, transient); err != nil && c.Hook.IsSet() {
			return err // but otherwise a full drive must not keep the definition from the ledger
		}
		if err = daemon.CheckHook(c.Markers); err != nil && !errors.Is(err, libvirt.ErrNoAnswer) {
			about.Obstacle, err = err.Error(), nil
		}
		return err
	})
	if virt.IsNotFound(err) || err == nil && libvirt.IsPlaceholder(p.Definition) {
		err = ErrNoDefinition
	}
	return p, about, err
}

// Outline returns what this host needs in order to boot a running domain again. It waits for no storage.
func (c Config) Outline(ctx context.Context, vm fleet.Spec) (p libvirt.Portable, about libvirt.Portability, err error) {
	err = c.withDaemon(ctx, vm, func(daemon *libvirt.Conn, domain virt.Domain) (err error) {
		if p, about, err = daemon.Outline(domain, c.Addr); err == nil && p.Transient {
			_ = c.Adoptions().KeepTransient(vm.Domain.UUID, p.Definition) // a full drive must not hold up a stop
		}
		return err
	})
	return p, about, err
}

func (c Config) imageLogger() libvirt.ImageLogger {
	return libvirt.ImageLogger{Agent: c.Addr, Dirs: c.Arrivals.GuestDirs, Adoptions: c.Adoptions()}
}

// EndImageLog is for a domain that runs on after its release.
func (c Config) EndImageLog(ctx context.Context, vm fleet.Spec) error {
	ctx, cancel := context.WithTimeout(ctx, endLogTimeout)
	defer cancel()
	return c.withDaemon(ctx, vm, c.imageLogger().End)
}

// RefreshFirmware returns a packed Portable with the UEFI variables and the TPM that the domain has
// left on this host. They outlast its definition, and may be newer than the packed ones.
func (c Config) RefreshFirmware(ctx context.Context, vm fleet.Spec, packed []byte) ([]byte, error) {
	p, err := libvirt.Unpack(packed)
	if err != nil {
		return nil, err
	}
	err = c.withDaemon(ctx, vm, func(daemon *libvirt.Conn, _ virt.Domain) error { return daemon.RefreshFirmware(&p.ShutOff) })
	p.Log.Revision = p.Log.Revision.WithoutVariables()
	return p.Pack(), err
}

// HoldBack keeps libvirt from starting a domain on this host. It fails if the domain is running
// already.
func (c Config) HoldBack(ctx context.Context, vm fleet.Spec) error {
	if err := c.Adoptions().Hold(vm.Domain.UUID); err != nil {
		return err
	}
	return c.checkIsOff(ctx, vm)
}

// Lend is HoldBack for a domain that stays this host's. A start that it keeps back asks the leader, and is not deferred.
func (c Config) Lend(ctx context.Context, vm fleet.Spec) error {
	wasLent := c.Adoptions().IsLent(vm.Domain.UUID)
	err := c.Adoptions().Lend(vm.Domain.UUID)
	if err == nil {
		err = c.checkIsOff(ctx, vm)
	}
	if err != nil && !wasLent {
		err = errors.Join(err, c.Adoptions().EndLoan(vm.Domain.UUID))
	}
	return err
}

func (c Config) checkIsOff(ctx context.Context, vm fleet.Spec) error {
	return c.withDaemon(ctx, vm, func(daemon *libvirt.Conn, domain virt.Domain) error {
		status, err := daemon.Status(domain)
		if err == nil && status != libvirt.Absent {
			return fmt.Errorf("libvirt has started %s", vm.Name)
		}
		return err
	})
}

// JudgeStartBySaved returns why a packed Portable shows that a start by hand would break the rule for boots, or nothing.
func (c Config) JudgeStartBySaved(ctx context.Context, start libvirt.StartByHand, packed []byte) (stale string, err error) {
	p, err := libvirt.Unpack(packed)
	if err != nil {
		return "", err
	}
	err = c.withDaemon(ctx, fleet.Spec{Name: start.Name, Domain: fleet.Domain{UUID: start.UUID}}, func(daemon *libvirt.Conn, _ virt.Domain) error {
		user, err := daemon.QEMUUser()
		if err != nil {
			return err
		}
		if refusal := c.Recorder().CheckStartBySaved(user, p, start.Disks); refusal != nil {
			stale = refusal.Error()
		}
		return nil
	})
	return stale, err
}

// AdmitBoot says why this host could not boot a domain, beside those that the reception has admitted.
// If the domain has local disks, it supposes that they have been copied.
func (c Config) AdmitBoot(ctx context.Context, reception *libvirt.Reception, vm fleet.Spec, packed []byte, move fleet.Move) error {
	p, err := libvirt.Unpack(packed)
	if err != nil {
		return err
	}
	if c, err = c.ForDomain(ctx, vm); err != nil {
		return err
	}
	if c.isHome(vm, p, move) {
		c.Arrivals.Own = p.Definition
		if !reception.MayBeOutdated {
			p = p.AtHome()
		}
	}
	coming := p.LocalFiles
	if c.Hook.IsSet() {
		offered, err := c.forHook(ctx, Arrival{VM: vm, ShutOff: p.ShutOff, Paths: p.LocalFiles}, yetToCome)
		if err != nil {
			return err
		}
		edited, provided, err := c.Hook.Check(ctx, hookMove(vm, move), offered)
		if err != nil {
			return err
		}
		p, coming = p.Edited(edited.Persistent, provided), slices.Concat(coming, provided)
	}
	reception.Rules = c.Arrivals
	reception.Coming, reception.Rules.GuestDirs = p.LocalFiles, slices.Concat(c.Arrivals.GuestDirs, p.LocalFiles)
	return c.withDaemon(ctx, vm, func(daemon *libvirt.Conn, _ virt.Domain) error {
		text, err := c.admitBoot(daemon, reception, vm, p)
		if err == nil && move.From != move.To { // only here, since the move hook's prepare may make a port
			err = p.Origin.CheckNoOldPorts(text)
		}
		if err == nil && reception.SavedAtShutdown {
			return daemon.CheckWhatSourceLacks(text, p.Origin.Surroundings, coming)
		}
		if err == nil || c.Arrivals.Own == "" {
			return err
		}
		_, graver := c.admitBoot(daemon, reception, vm, p.AtHome()) // which --new-disk would pass over too
		return cmp.Or(graver, fmt.Errorf("%w\n  If you have replaced one of its files on purpose: ferry vm start %s --new-disk", err, vm.Name))
	})
}

// CheckRestartable fails if a domain could not boot again from the disks that it has open, or had until its shutdown.
func (c Config) CheckRestartable(ctx context.Context, vm fleet.VM) error {
	return c.withDaemon(ctx, vm.Spec, func(daemon *libvirt.Conn, domain virt.Domain) error {
		return daemon.CheckRestartable(domain, c.Recorder(), markerOf(vm.Spec))
	})
}

// isHome reports whether a transient domain is to boot where it last ran, from the definition that it had there.
func (c Config) isHome(vm fleet.Spec, p libvirt.Portable, move fleet.Move) bool {
	kept, err := c.Adoptions().Transient(vm.Domain.UUID)
	return err == nil && move.From == move.To && kept == p.Definition
}

func yetToCome(string) string { return "" }

func (c Config) admitBoot(daemon *libvirt.Conn, reception *libvirt.Reception, vm fleet.Spec, p libvirt.Portable) (string, error) {
	if err := cmp.Or(daemon.CheckName(libvirt.Handle(vm.Name, vm.Domain.UUID)), daemon.CheckHook(c.Markers)); err != nil {
		return "", err
	}
	text, err := reception.AdmitPortable(daemon, p)
	return text, cmp.Or(err, checkDefines(vm, text))
}

// installing keeps two domains that arrive at once from choosing the same device.
var installing sync.Mutex

// BootOnNewDisk is Boot with whatever images the definition names. If libvirt refuses, the earlier ones stay on record.
func (c Config) BootOnNewDisk(ctx context.Context, vm fleet.Spec, packed []byte, move fleet.Move) error {
	restore, err := c.Recorder().Forget(vm.Domain.UUID, c.Recorder().History(markerOf(vm)))
	if err != nil {
		return err
	}
	if err = c.Boot(ctx, vm, packed, move); err != nil && !errors.Is(err, ErrMayRun) {
		err = errors.Join(err, restore())
	}
	return err
}

// Boot has libvirt start a domain that the ledger gives to this host. It first defines the domain
// from packed, unless packed came from this same host and the host still has the definition.
func (c Config) Boot(ctx context.Context, vm fleet.Spec, packed []byte, move fleet.Move) error {
	if err := c.awaitVacancy(ctx, vm.Name); err != nil {
		return err
	}
	if _, err := c.Resolve(ctx, Leftover{Name: vm.Name, UUID: vm.Domain.UUID}, ThisHost); err != nil {
		return err
	}
	if err := c.Adoptions().EndLoan(vm.Domain.UUID); err != nil { // the leader has found no other copy
		return err
	}
	ctx, hangUp := context.WithTimeout(ctx, bootTimeout)
	defer hangUp()
	daemon, err := c.Daemon.Dial(ctx)
	if err != nil {
		return err
	}
	domain := libvirt.Handle(vm.Name, vm.Domain.UUID)
	switch active, err := daemon.DomainIsActive(domain); {
	case active != 0:
		return nil
	case err != nil && !virt.IsNotFound(err):
		return err
	case err == nil && (move.From == move.To || len(packed) == 0):
		if err := errors.Join(c.noteJoined(vm), c.NoteAdopted(vm, false), daemon.PayRecords(domain)); err != nil {
			return err
		}
		return startError(daemon.DomainCreate(domain))
	case len(packed) == 0:
		return ErrNoDefinition
	}
	p, err := libvirt.Unpack(packed)
	if err != nil {
		return err
	}
	if c, err = c.ForDomain(ctx, vm); err != nil {
		return err
	}
	if c.isHome(vm, p, move) { // the controller has asked AdmitBoot, unless the operator has said --new-disk
		p, c.Arrivals.Own = p.AtHome(), p.Definition
	}
	if len(p.Devices) > 0 {
		installing.Lock()
		defer installing.Unlock()
	}
	defer c.Daemon.Door().BeginInstalling(vm.Domain.UUID)()
	var text string
	define := func(p libvirt.Portable) (err error) {
		if text, err = c.admitBoot(daemon, c.NewReception(), vm, p); err != nil {
			return err
		}
		pinned, release, err := c.Pins.Reserve(daemon, c.Arrivals, libvirt.Offer{Persistent: text, Origin: libvirt.Origin{KeepPins: p.Origin.KeepPins}})
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, release)
		text = pinned.Persistent
		if err = c.install(daemon, vm, text, p); err == nil && move.From != move.To {
			_, err = c.Recorder().Forget(vm.Domain.UUID, p.Origin.History) // that host's record has judged the definition, and any here is older
		}
		return err
	}
	if !c.Hook.IsSet() {
		err = define(p)
	} else if offered, errVet := c.forHook(ctx, Arrival{VM: vm, ShutOff: p.ShutOff}, yetToCome); errVet != nil {
		return errVet
	} else {
		err = c.Hook.Prepare(ctx, hookMove(vm, move), offered, func(edited movehook.Definitions) error { return define(p.Edited(edited.Persistent, nil)) })
	}
	if err == nil && p.Transient {
		_, err = daemon.DomainCreateXML(text, 0)
		_ = daemon.PayRecords(domain) // or else its keeper does, if it has started
		err = startError(err)
	} else if err == nil {
		err = startError(daemon.DomainCreate(domain))
	}
	if err != nil && text != "" && c.Arrivals.Own == "" && !errors.Is(err, ErrMayRun) {
		err = errors.Join(err, c.Undefine(ctx, vm, fleet.Move{ID: move.ID, From: move.To, To: move.From})) // the domain goes on to another host
	}
	return err
}

// install gives libvirt a domain whose definition has been admitted. A transient domain gets only its state.
func (c Config) install(daemon *libvirt.Conn, vm fleet.Spec, text string, p libvirt.Portable) error {
	domain := libvirt.Handle(vm.Name, vm.Domain.UUID)
	definition, _ := libvirt.Parse(text) // as its admission has
	// In this order, a definition that Describe finds is whole, and none can autostart unchecked.
	for _, step := range []func() error{
		func() error { return definition.Is(vm) },
		func() error { return daemon.RefreshPools(text) },
		func() error { return libvirt.MakeOwnDirs(c.Arrivals, p.Origin) },
		func() error { return c.keepDeparted(daemon, vm) },
		func() error { return daemon.Undefine(domain) },
		func() error { return c.expectRecords(daemon, domain, p.ShutOff, p.LocalFiles) },
		func() error { return daemon.RestoreFirmware(text, p.Firmware) },
		func() error { return errors.Join(c.noteJoined(vm), c.NoteAdopted(vm, false)) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	if p.Transient { // libvirt takes its records once it runs
		return nil
	}
	if _, err := daemon.DomainDefineXML(text); err != nil {
		return fmt.Errorf("libvirt cannot define %s: %w", vm.Name, err)
	}
	return cmp.Or(daemon.PayRecords(domain), daemon.SetAutostart(domain, p.Autostart))
}

// startError describes libvirt's failure to start a domain. It wraps ErrMayRun if libvirt's answer
// was lost, or if something else has started the domain.
func startError(err error) error {
	if refusal, isAnswer := errors.AsType[virt.Error](err); isAnswer && virt.ErrorNumber(refusal.Code) != virt.ErrOperationInvalid {
		return fmt.Errorf("libvirt cannot start the domain: %w", err)
	} else if err != nil {
		return fmt.Errorf("%w: %w", ErrMayRun, err)
	}
	return nil
}

// Confirm lets libvirt start a held domain again. If the hook has refused a start in the meantime,
// Confirm starts the domain.
func (c Config) Confirm(ctx context.Context, vm fleet.Spec) error {
	if err := errors.Join(c.NoteAdopted(vm, false), c.Adoptions().EndLoan(vm.Domain.UUID)); err != nil || !c.Adoptions().TakeDeferred(vm.Domain.UUID) {
		return err
	}
	return c.withDaemon(ctx, vm, func(daemon *libvirt.Conn, domain virt.Domain) error { return daemon.DomainCreate(domain) })
}

// Disown forgets a domain whose record was deleted while this host was away, and turns off its
// autostart. The domain may have booted elsewhere before the deletion, so only an operator may
// start it here.
func (c Config) Disown(ctx context.Context, vm fleet.Spec) error {
	return c.withDaemon(ctx, vm, func(daemon *libvirt.Conn, domain virt.Domain) error {
		if err := daemon.SetAutostart(domain, libvirt.Autostart{}); err != nil {
			return err
		}
		return c.Adoptions().Remove(vm.Domain.UUID)
	})
}

// PressPowerButton asks the guest to shut down.
func (c *Copy) PressPowerButton(ctx context.Context) error {
	if err := c.config.Adoptions().ForgetRun(c.spec.Domain.UUID); err != nil {
		return err
	}
	return c.config.withDaemon(ctx, c.spec, func(daemon *libvirt.Conn, domain virt.Domain) error {
		if state, _, err := daemon.DomainGetState(domain, 0); err != nil || virt.DomainState(state) != virt.DomainRunning {
			return cmp.Or(err, fmt.Errorf("the guest of %s is suspended or asleep, and so cannot shut down", c.spec.Name))
		}
		return daemon.DomainShutdown(domain)
	})
}

// CutPower destroys the domain.
func (c *Copy) CutPower(ctx context.Context) error {
	if err := c.config.Adoptions().ForgetRun(c.spec.Domain.UUID); err != nil {
		return err
	}
	return c.config.withDaemon(ctx, c.spec, func(daemon *libvirt.Conn, domain virt.Domain) error { return daemon.DomainDestroy(domain) })
}

// bootTimeout bounds a domain's start. It is a guess, with room for a large guest whose memory is pinned for a device.
const bootTimeout = 10 * time.Minute

// endLogTimeout is a guess. It must be shorter than a controller waits for a host to hear of a release.
const endLogTimeout = 3 * time.Second
