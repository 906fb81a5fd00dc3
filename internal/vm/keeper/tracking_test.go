package keeper

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

// isTracked goes by a pause, which a keeper refuses unless the guest's disk is prepared for tracking.
func (r *rig) isTracked() bool {
	err := r.Copy.Pause(time.Hour)
	must.Do(r, r.Resume(nil))
	return err == nil
}

// Bug 865.
func TestQEMUStaysTrackedUnderTheSupervisorsKeeperOnlyForItsOwnAgent(t *testing.T) {
	t.Parallel()
	r := start(t, counting(t), false)
	r.supervise()
	r.wantCounting()
	must.Do(t, r.PrepareTracking(t.Context(), time.Hour))
	func() {
		r.mu.Lock() // which freezes the agent
		defer r.mu.Unlock()
		r.loseKeeper(func() {})
	}()
	must.Do(t, r.Relabel(nil)) // which waits for the next keeper
	if r.wantCounting(); !r.isTracked() {
		t.Fatal("the disk's tracking has ended behind its move's back")
	}
	r.loseKeeper(func() { r.Close() })
	if r.restartAgent(); r.isTracked() {
		t.Error("the disk is still tracked for an agent that has died")
	}
}

// Bug 866.
func TestQEMUsKeeperHearsOfTheEndOfTrackingAfterItWasStuck(t *testing.T) {
	t.Parallel()
	r := start(t, counting(t), false)
	r.wantCounting()
	must.Do(t, r.PrepareTracking(t.Context(), time.Hour))
	r.signalKeeper(unix.SIGSTOP)
	r.awaitThat("a request is overdue", func() bool {
		_, err := r.DiskStatus()
		return errors.Is(err, ErrNoAnswer)
	})
	for range 3 {
		if err := r.EndTracking(); !errors.Is(err, ErrNoAnswer) {
			t.Errorf("a frozen keeper has said %v", err)
		}
	}
	r.signalKeeper(unix.SIGCONT)
	must.Do(t, r.Relabel([]byte("next")))
	if _, label, err := r.State(); string(label) != "next" || r.isTracked() {
		t.Errorf("the disk is still tracked, or the answers are out of step: %q, %v", label, err)
	}
}
