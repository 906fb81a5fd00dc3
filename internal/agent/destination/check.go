package destination

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// This file is the destination's slow work in a pause, and the undoing of it. Both
// run beside the move's goroutine, which stays free to decline the pause in time.

// startChecking begins checkLastPages. The function that it returns calls the check
// off, and waits until the check has ended.
func (m *move) startChecking(paused stream.Message) (stop func()) {
	ctx, cancel := context.WithCancel(m.ctx)
	var checking sync.WaitGroup
	checking.Go(func() {
		defer cancel()
		if err := m.checkLastPages(ctx, paused); err != nil {
			m.fail(err)
		}
	})
	return func() { cancel(); checking.Wait() }
}

// checkLastPages waits for the last pages, compares the two hosts' digests, and loads
// the device state. The digests must agree even in a pause that has been called off.
func (m *move) checkLastPages(ctx context.Context, paused stream.Message) error {
	digest, err := m.pages.Seal(paused.Passes)
	if err != nil {
		return err
	}
	if digest != paused.Digest {
		return fmt.Errorf("%w: its digest is %x, and that of the pages sent is %x", pages.ErrNotIdentical, digest, paused.Digest)
	}
	if len(paused.Devices) > 0 && ctx.Err() == nil {
		m.devicesLoaded = true
		if err := m.vm.Keeper().LoadDevices(paused.Devices); err != nil {
			return err
		}
	}
	if ctx.Err() == nil {
		m.reached(trace.Event{Phase: trace.Transferred, Digest: digest})
		m.inbox.Post(handover.Checked{})
	}
	return nil
}

// reopenCopy undoes checkLastPages after a pause that ran late.
func (m *move) reopenCopy(stopChecking func()) {
	stopChecking()
	if err := m.unloadDevices(); err != nil {
		m.fail(fmt.Errorf("the copy cannot be readied for another pause: %w", err))
		return
	}
	m.pages.Unseal(m.vm.Keeper().Memory())
	m.inbox.Post(handover.Reopened{})
}

// unloadDevices also reads the whole memory again, because the digest would not show
// what the hypervisor wrote there as it loaded the devices.
func (m *move) unloadDevices() error {
	if !m.devicesLoaded {
		return nil
	}
	m.devicesLoaded = false
	if err := m.vm.Keeper().UnloadDevices(); err != nil {
		return err
	}
	digest, err := m.pages.Reread(m.ctx, m.vm.Keeper().Memory())
	if err == nil && digest != m.pages.Digest() {
		err = errors.New("the hypervisor changed the VM's memory as it loaded the device state")
	}
	return err
}
