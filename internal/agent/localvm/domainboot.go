package localvm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file looks after the adopted domains for the day on which another host has to boot them.

// These are guesses.
const (
	// resaveInterval is how often a definition is offered although no file of the domain's has changed. Its surroundings may have.
	resaveInterval = time.Hour

	// Image logs are read every logCheckInterval. A domain that has none is tried again after logRetryInterval.
	logCheckInterval, logRetryInterval = 5 * time.Second, 5 * time.Minute

	// A domain that has been held back for another host keeps its definition for leavingTime, in case it has to come back.
	leavingTime = time.Minute

	// recentRounds is for how many rounds the ledger is asked about a domain whose copy has just ended.
	recentRounds = 10
)

// A definitionLog knows which domains' definitions the ledger lacks.
type definitionLog struct {
	mu   sync.Mutex
	byVM map[string]*definitionState
}

type definitionState struct {
	libvirt.Marker
	nvramPath       string
	log             libvirt.ImageLog
	files           []libvirt.File
	needsLog, stays bool
	described       uint64 // the version that log belongs to
	describedUUID   string // known even before the Marker is
	version, saved  uint64
	savedUnder      string // an incarnation of the store
	savedAt         time.Time

	noted     libvirt.Revision // that shared storage is known to have
	looksOwed int              // for later edits

	held, lent bool
	heldBackAt time.Time
	idleRounds int // since it had a copy

	isStale bool // by the rule for boots, when it was described

	judgedBy *[]string // as in its Portability
}

func (l *definitionLog) edit(name string, edit func(*definitionState)) definitionState {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byVM == nil {
		l.byVM = map[string]*definitionState{}
	}
	if l.byVM[name] == nil {
		l.byVM[name] = new(definitionState)
	}
	edit(l.byVM[name])
	return *l.byVM[name]
}

func (l *definitionLog) get(name string) definitionState {
	return l.edit(name, func(*definitionState) {})
}

// AdoptedDomains lists the domains whose definitions the ledger may lack under that incarnation, and
// those that the hook holds back.
func (h *Host) AdoptedDomains(incarnation string) (unsaved []string, held []libvirt.Marker) {
	h.definitions.mu.Lock()
	defer h.definitions.mu.Unlock()
	for name, d := range fleet.InOrder(h.definitions.byVM) {
		if d.held || d.lent {
			held = append(held, d.Marker)
		}
		if !d.held && d.UUID != "" && !d.Arriving && (d.saved != d.version || d.savedUnder != incarnation || time.Since(d.savedAt) > resaveInterval) {
			unsaved = append(unsaved, name)
		}
	}
	return unsaved, held
}

// NoteSaved is for a version that DescribeDomain has given.
func (h *Host) NoteSaved(name string, version uint64, incarnation string) {
	d := h.definitions.edit(name, func(d *definitionState) { d.saved, d.savedUnder, d.savedAt = version, incarnation, time.Now() })
	if d.described != version {
		return
	}
	if d.stays {
		_ = h.config.Domains.Adoptions().NoteStays(d.describedUUID, true) // or else its changes wait for the ledger
	}
	if err := h.config.Domains.Adoptions().NoteSaved(d.log); err != nil {
		h.config.Log.Warn("cannot give up the domain's earlier image log", "vm", name, "error", err)
	}
}

// DescribeDomain returns what another host needs in order to boot a domain. The version is good even after an error.
func (h *Host) DescribeDomain(ctx context.Context, vm fleet.Spec) (p libvirt.Portable, about libvirt.Portability, version uint64, err error) {
	version = h.VersionOf(libvirt.Marker{Name: vm.Name, UUID: vm.Domain.UUID})
	if c, _ := h.Find(vm.Name); c != nil {
		h.noteIfRunning(c)
	}
	if p, about, err = h.config.Domains.Describe(ctx, vm); err == nil {
		log, before := p.Log, h.definitions.get(vm.Name).log
		needsLog, stays := len(p.LocalFiles) == 0 || p.Transient, p.Stays(about.Definition)
		h.definitions.edit(vm.Name, func(d *definitionState) {
			d.describedUUID, d.stays = vm.Domain.UUID, stays
			d.nvramPath, d.log, d.needsLog, d.described, d.noted = about.NVRAMPath, log, needsLog, version, log.Revision
			d.files, d.isStale, d.judgedBy = p.Media(), p.StaleImage != "", about.JudgedBy
		})
		if !stays {
			err = h.config.Domains.Adoptions().NoteStays(vm.Domain.UUID, false)
		}
		if needsLog && log.Failure != "" && log.Failure != before.Failure {
			h.config.Log.Warn("the domain has no image log, so it needs --new-disk to boot elsewhere if this host dies", "vm", vm.Name, "reason", log.Failure)
		}
	} else if errors.Is(err, domain.ErrNoDefinition) {
		h.definitions.edit(vm.Name, func(d *definitionState) { d.log, d.files, d.isStale, d.judgedBy = libvirt.ImageLog{}, nil, false, nil })
	}
	return p, about, version, err
}

// OfferAgain has a domain's definition saved again, whether or not its files have changed.
func (h *Host) OfferAgain(name string) {
	h.definitions.edit(name, func(d *definitionState) { d.savedAt = time.Time{} })
}

// VersionOf returns a hash that changes whenever the domain's definition is likely to have changed.
func (h *Host) VersionOf(m libvirt.Marker) uint64 {
	domains := h.config.Domains
	return domains.Daemon.Version(m, domains.Adoptions(), h.definitions.get(m.Name).nvramPath)
}

// HoldBack is for a domain that may be about to boot on another host.
func (h *Host) HoldBack(ctx context.Context, vm fleet.Spec) error {
	return h.whileAbsent(ctx, vm.Name, func() error {
		h.definitions.edit(vm.Name, func(d *definitionState) { d.heldBackAt = time.Now() })
		return h.config.Domains.HoldBack(ctx, vm)
	})
}

// Lend is for a domain that is about to be started by hand, on another host or under another UUID.
func (h *Host) Lend(ctx context.Context, vm fleet.Spec) error {
	return h.whileAbsent(ctx, vm.Name, func() error { return h.config.Domains.Lend(ctx, vm) })
}

// ConfirmDomain is for a held domain of which the leader knows that no other host runs it. mayConfirm
// fails if a later request has overtaken that word.
func (h *Host) ConfirmDomain(ctx context.Context, name string, mayConfirm func() error) error {
	return h.whileAbsent(ctx, name, func() error {
		held := h.definitions.get(name)
		record, released, err := h.readDomain(ctx, name, held.UUID)
		switch vm, err := record.VM, cmp.Or(err, mayConfirm()); {
		case err != nil || !held.held && !held.lent:
			return err
		case released:
			h.config.Log.Warn("a domain is no longer Ferry's, and may run on another host, so its autostart is turned off", "vm", name)
			return h.config.Domains.Disown(ctx, specOf(held.Marker))
		case vm.Domain.UUID == held.UUID && vm.Host == h.config.Self.Name && !vm.Move.UnderWay():
			return h.config.Domains.Confirm(h.ctx, vm.Spec)
		}
		return nil
	})
}

func specOf(m libvirt.Marker) fleet.Spec {
	return fleet.Spec{Name: m.Name, Domain: fleet.Domain{UUID: m.UUID}}
}

// noteIfRunning covers a domain that has just arrived, or that an earlier release has adopted.
func (h *Host) noteIfRunning(c *Copy) {
	if c.Domain() == nil || c.State().Gate != fleet.Running {
		return
	}
	if err := h.config.Domains.NoteAdopted(c.spec, false); err != nil {
		c.log.Warn("cannot note that the domain is adopted, so no other host may boot it", "error", err)
	}
}

// keepWatchingDefinitions returns when the agent stops. It never waits for the ledger or for libvirt.
func (h *Host) keepWatchingDefinitions() {
	if h.config.Modelled != nil {
		return
	}
	go h.keepCheckingImageLogs()
	go h.keepCheckingRules()
	go h.keepNotingEdits()
	domains, recording := h.config.Domains, map[libvirt.Marker]context.CancelFunc{}
	for ok := true; ok; ok = wait.For(h.ctx, leftoverInterval) {
		h.keepRecordingImages(recording)
		for _, c := range h.All() {
			h.noteIfRunning(c)
		}
		adopted := map[string]bool{}
		for _, m := range domains.Adoptions().All() {
			adopted[m.Name] = true
			_, moving := domains.Markers.Read(m.UUID)
			if moving {
				_ = domains.Adoptions().Confirm(m) // the move's marker holds the domain back instead
			}
			kept, held := moving || domains.Holds(m.Name), !domains.Adoptions().IsConfirmed(m.UUID)
			version, lent := h.VersionOf(m), domains.Adoptions().IsLent(m.UUID)
			h.definitions.edit(m.Name, func(d *definitionState) {
				d.lent = lent && !kept
				if d.Marker, d.version, d.held, d.idleRounds = m, version, held, d.idleRounds+1; kept {
					d.idleRounds = 0
				}
			})
		}
		h.definitions.mu.Lock()
		maps.DeleteFunc(h.definitions.byVM, func(name string, _ *definitionState) bool { return !adopted[name] })
		h.definitions.mu.Unlock()
	}
}

// keepRecordingImages starts or ends a goroutine for each domain that has been adopted or has left. One domain's stalled storage so holds up no other.
func (h *Host) keepRecordingImages(recording map[libvirt.Marker]context.CancelFunc) {
	adopted := h.config.Domains.Adoptions().All()
	for _, m := range adopted {
		if recording[m] == nil {
			ctx, cancel := context.WithCancel(h.ctx)
			recording[m] = cancel
			go h.config.Domains.Recorder().Keep(ctx, m)
		}
	}
	maps.DeleteFunc(recording, func(m libvirt.Marker, cancel context.CancelFunc) bool {
		hasLeft := !slices.Contains(adopted, m)
		if hasLeft {
			cancel()
		}
		return hasLeft
	})
}

// keepCheckingImageLogs has a definition saved again if its log no longer proves it, or if its images may have been put right. It returns when
// the agent stops, and may wait for shared storage.
func (h *Host) keepCheckingImageLogs() {
	for wait.For(h.ctx, logCheckInterval) {
		shares, _ := disk.ListShares() // without the list, this round may wait for one
		for _, m := range h.config.Domains.Adoptions().All() {
			if d := h.definitions.get(m.Name); d.isStale || d.log.IsSpoilt() || d.log.HasChangedImage(d.files, shares) || d.needsLog && d.log.Failure != "" && time.Since(d.savedAt) > logRetryInterval {
				h.OfferAgain(m.Name)
			}
		}
	}
}

// keepCheckingRules has a definition with snapshots saved again when `ferry allow` has changed which of
// them another host would take. It reads the ledger only on a host that has such a domain.
func (h *Host) keepCheckingRules() {
	for wait.For(h.ctx, logCheckInterval) {
		rules := sync.OnceValues(func() (domain.Config, error) { return h.config.Domains.WithFleetRules(ledger.Routine(h.ctx)) })
		for _, m := range h.config.Domains.Adoptions().All() {
			if judgedBy := h.definitions.get(m.Name).judgedBy; judgedBy != nil {
				if now, err := rules(); err == nil && !slices.Equal(now.Arrivals.Allowed, *judgedBy) {
					h.OfferAgain(m.Name)
				}
			}
		}
	}
}

// checkAdoptions asks the ledger about the adopted domains that have no copy.
func (h *Host) checkAdoptions(round int) {
	for _, m := range h.config.Domains.Adoptions().All() {
		if d := h.definitions.get(m.Name); time.Since(d.heldBackAt) > leavingTime && (d.held || d.idleRounds < recentRounds || round%stoppedDomainRounds == 0) {
			if err := h.checkAdoption(m, d.held); err != nil {
				h.config.Log.Debug("cannot yet tell whether a domain is still this host's", "vm", m.Name, "error", err)
			}
		}
	}
}

// CheckAdoption is for a domain that a controller has released, or has booted on another host.
func (h *Host) CheckAdoption(vm string) error {
	all := h.config.Domains.Adoptions().All()
	if i := slices.IndexFunc(all, func(m libvirt.Marker) bool { return m.Name == vm }); i >= 0 {
		return h.checkAdoption(all[i], !all[i].Arriving)
	}
	return nil
}

// checkAdoption forgets a domain that is no longer Ferry's on this host. Without undefine, it leaves
// alone the definition of one that an operator has taken elsewhere with virsh, until the host reboots.
func (h *Host) checkAdoption(m libvirt.Marker, undefine bool) error {
	domains := h.config.Domains
	var move fleet.Move
	look := func() (released, elsewhere bool, err error) {
		if _, moving := domains.Markers.Read(m.UUID); moving || domains.Holds(m.Name) {
			return false, false, nil
		}
		record, released, err := h.readDomain(h.ctx, m.Name, m.UUID)
		move = bootFrom(h.config.Self.Name, record.VM)
		released = released && domains.Adoptions().IsConfirmed(m.UUID)
		return released, ownerOf(record, m.UUID, h.config.Self.Name) == domain.AnotherHost, err
	}
	// A first look comes without the VM's room, so as not to hold up its boot.
	if released, elsewhere, err := look(); err != nil || !released && !elsewhere {
		return err
	}
	return h.whileAbsent(h.ctx, m.Name, func() error {
		released, elsewhere, err := look()
		if err == nil && elsewhere && undefine && !h.RunsUnmanaged(m.Name) {
			err = domains.Undefine(h.ctx, specOf(m), move)
		} else if err == nil && elsewhere {
			if err := domains.Adoptions().Lend(m.UUID); err != nil { // or its definition would start while Ferry is down
				return err
			}
			if !h.RunsUnmanaged(m.Name) { // its last writes are now another host's to know
				if _, err := domains.Recorder().Forget(m.UUID, libvirt.History{}); err != nil {
					return err
				}
			}
			if _, _, err = domains.Describe(h.ctx, specOf(m)); !errors.Is(err, domain.ErrNoDefinition) {
				return err
			}
			err = nil
		} else if err == nil && released && h.RunsUnmanaged(m.Name) {
			if err := domains.EndImageLog(h.ctx, specOf(m)); err != nil { // a release needs no libvirtd
				h.config.Log.Warn("the released domain's QEMU may log its images until it ends", "vm", m.Name, "error", err)
			}
		}
		if err != nil || !released && !elsewhere {
			return err
		}
		return domains.Adoptions().Remove(m.UUID)
	})
}

// undefineIfLeftBehind comes before a domain's move to this host. A move that is aborted puts back the
// definition that it has found, as an operator's own. One that Ferry is holding back could then be started.
func (h *Host) undefineIfLeftBehind(ctx context.Context, vm fleet.Spec) error {
	domains, self := h.config.Domains, h.config.Self.Name
	_, adopted := domains.Adoptions().Find(vm.Domain.UUID)
	if _, moving := domains.Markers.Read(vm.Domain.UUID); !adopted || moving || domains.Adoptions().IsConfirmed(vm.Domain.UUID) || h.RunsUnmanaged(vm.Name) {
		return nil
	}
	record, err := h.config.Records.Read(ctx, vm.Name)
	if err == nil && record.VM.Host == self {
		err = errors.New("the ledger gives the domain to this host")
	}
	if err == nil {
		err = domains.Undefine(ctx, vm, bootFrom(self, record.VM))
	}
	if err != nil {
		return fmt.Errorf("remove the definition that %s has left here: %w", vm.Name, err)
	}
	return nil
}

// shutDownDomain presses the power button, and cuts the power after grace unless the agent stops first.
func (c *Copy) shutDownDomain(ctx context.Context, grace time.Duration) error {
	if grace == 0 { // which also ends a guest that is suspended
		return c.Domain().CutPower(ctx)
	}
	if err := c.Domain().DropReboot(); err != nil {
		return err
	}
	if err := c.Domain().PressPowerButton(ctx); err != nil {
		return err
	}
	c.log.Info("the guest has been told to shut down", "grace", grace)
	go func() {
		select {
		case <-c.holder.Gone():
		case <-time.After(grace):
			c.log.Warn("the guest has not shut down in time, so its power is cut", "grace", grace, "error", c.Domain().CutPower(context.WithoutCancel(ctx)))
		}
	}()
	return nil
}
