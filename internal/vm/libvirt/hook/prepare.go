package hook

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file decides whether libvirt may start a QEMU for one of Ferry's domains.

func (d Domain) prepare() error {
	isArriving := d.Markers.IsAdmitting(d.UUID)
	if !isArriving {
		if err := d.checkBoot(); err != nil {
			return err
		}
	}
	d.Adoptions.NoteUndefined(d.UUID, false)
	return d.Adoptions.EndImageLog(d.UUID)
}

// checkBoot applies the rules for every start but that of a live move's destination.
func (d Domain) checkBoot() error {
	if err := d.refuseIfMoving(); err != nil {
		return err
	}
	if err := d.refuseUnlessConfirmed(); err != nil {
		return err
	}
	if err := d.recorder().CheckStart(d.marker(), string(d.Definition)); err != nil {
		return fmt.Errorf("%s was not started: %w. %s", d.Name, err, d.recorder().Overrule(d.marker()))
	}
	return nil
}

// refuseIfMoving refuses a domain that was in a move when this host last knew of it.
func (d Domain) refuseIfMoving() error {
	path := d.Markers.Path(d.UUID)
	marker, err := os.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	refusal := fmt.Errorf("%s was moving, and may be running on another host. Ferry's agent ends this refusal once it knows; see `ferry vm list %[1]s`. "+
		"If you know that it runs nowhere, remove %s", d.Name, path)
	if isProbe := err == nil && marker.Size() == 0; isProbe && isAlsoTheDaemons() {
		return fmt.Errorf("%s %w", libvirt.HookIsCurrent, refusal)
	}
	return refusal
}

func isAlsoTheDaemons() bool {
	domains, errDomains := os.ReadFile(libvirt.HookPath)
	daemons, errDaemons := os.ReadFile(libvirt.DaemonHookPath)
	return errDomains == nil && errDaemons == nil && bytes.Equal(domains, daemons)
}

// refuseUnlessConfirmed refuses an adopted domain that Ferry may have booted elsewhere while this
// host was away. Only the first refusal after the host's boot waits for the agent.
func (d Domain) refuseUnlessConfirmed() error {
	isHeld := func() bool {
		_, err := os.Stat(d.Adoptions.Path(d.UUID))
		return !errors.Is(err, os.ErrNotExist) && !d.Adoptions.IsConfirmed(d.UUID)
	}
	for began := time.Now(); isHeld() && !d.Adoptions.HasDeferred() && time.Since(began) < confirmationTimeout; {
		time.Sleep(confirmationInterval)
	}
	if !isHeld() {
		return nil
	}
	errDefer := d.Adoptions.Defer(d.UUID)
	if !isHeld() { // the agent may have looked for the note just before it was written
		d.Adoptions.TakeDeferred(d.UUID)
		return nil
	}
	return errors.Join(fmt.Errorf("%s may have been booted on another host, and Ferry has yet to confirm that it is still this host's. If it is, Ferry's agent will start it; "+
		"see `ferry vm list %[1]s`. If you know that it runs nowhere, remove %s", d.Name, d.Adoptions.Path(d.UUID)), errDefer)
}
