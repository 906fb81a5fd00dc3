package forwarder

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// Redirect passes the frames that the VM left unread on to its new host, in
// order, and then lets all later ones follow the route. The caller has installed
// that route, and this copy of the VM does not run. Deliver undoes it.
func (p *Port) Redirect() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stopSweeping()
	p.redirected.Store(true)

	// The port goes on queueing until it is empty, so that a frame that arrives
	// meanwhile cannot overtake those that wait.
	err := errors.Join(p.setGuest(true), p.handOver(), p.release(), p.handOver())
	p.sweeping = make(chan struct{})
	go p.sweep(p.sweeping)
	if err != nil {
		return fmt.Errorf("redirect the frames of %s: %w", p.nic.MAC, err)
	}
	return nil
}

// handOver writes the TAP's waiting frames back into it. The kernel knows them
// by their address, and sends them through the tunnel. A flood that never lets
// the TAP run dry costs order, but no more time than a full TAP does.
func (p *Port) handOver() error {
	if p.handOverForeign != nil {
		return p.handOverForeign()
	}
	if p.tap == noTAP {
		return nil
	}
	// Room for a jumbo frame, though a TAP's MTU is a tenant's.
	frame := make([]byte, 9216)
	for range tapFrames {
		n, err := unix.Preadv2(p.tap, [][]byte{frame}, -1, unix.RWF_NOWAIT)
		if err == nil {
			_, err = unix.Write(p.tap, frame[:n])
		}
		if errors.Is(err, unix.EAGAIN) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sweep hands over stragglers: frames that a CPU had already matched to the port
// when it was released. They come within microseconds, unless that CPU stalls.
func (p *Port) sweep(stop <-chan struct{}) {
	for wait := firstSweep; ; wait = min(2*wait, lastSweep) {
		select {
		case <-stop:
			return
		case <-time.After(wait):
		}
		p.mu.Lock()
		if p.sweeping == stop {
			_ = p.handOver() // Close tries once more, and reports the error
		}
		p.mu.Unlock()
	}
}

func (p *Port) stopSweeping() {
	if p.sweeping != nil {
		close(p.sweeping)
		p.sweeping = nil
	}
}
