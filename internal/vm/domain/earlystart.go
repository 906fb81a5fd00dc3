package domain

import (
	"cmp"
	"time"

	"github.com/tallowmere/ferry/internal/system/selinux"
	"github.com/tallowmere/ferry/internal/vm/domain/starter"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file takes most of libvirt's Finish out of an arriving guest's pause.
//
// The guest runs only once libvirt has noted that Finish has begun. Until then, a libvirt that stops or
// restarts ends QEMU even if the guest is running. From then on it answers the call before it stops, and
// the next libvirt keeps a guest that runs. See journal/domain-pause.md.

// launchWithStarter calls launch, in which libvirt starts the staged copy's QEMU.
func (k *domainKeeper) launchWithStarter(job *libvirt.Conn, n note, offer libvirt.Offer, launch func() error) error {
	// A guest that powers off for its reboot would make Finish fail. SELinux lets QEMU take no socket of Ferry's.
	// A guest that runs before libvirt has connected its agent can lose that agent for good (bug 1464).
	if offer.Origin.Stopped != "" || offer.HasGuestAgent() || offer.UsesDebugger() || offer.OwesReboot || selinux.Enforces() {
		return launch()
	}
	s, err := starter.During(launch, n.Spec.Domain.UUID, func() []string { return n.Config.Daemon.MonitorsLike(n.Spec.Name) })
	if s != nil && job.FinishOnlyAsks(n.handle()) {
		k.update(func() { k.starter = s })
	} else {
		s.Close()
	}
	return err
}

// callFinish returns the error of Finish. mayHaveRun means that the guest may have run without libvirt's knowledge.
func (k *domainKeeper) callFinish(now situation) (mayHaveRun bool, err error) {
	// A libvirt that is told to stop keeps the job's own connection, and so the QEMU, until it has answered on that.
	finish := func() error { return cmp.Or(now.arrivalJob, now.daemon).Finish(now.handle(), now.Owed.Stopped) }
	k.mu.Lock()
	s := k.starter
	k.starter = nil
	k.mu.Unlock()
	defer s.Close()
	if s == nil || now.arrivalJob == nil {
		return false, finish()
	}
	s.Ping() // a QEMU that is frozen is told nothing more, and so can still be given up
	finished := inBackground(finish)
	for began := time.Now(); len(finished) == 0; ipc.Poll(nil, min(max(time.Since(began)/32, stopInterval), retryInterval)) {
		if s.HasAnswered() && now.Config.Daemon.Arrival(now.Spec.Name) == libvirt.Finishing && k.startUnlessResumed(s) {
			err := <-finished
			return !s.HasComplained(), err // a guest that runs after a mere warning shows in libvirt's events
		}
	}
	return false, <-finished
}

func (k *domainKeeper) startUnlessResumed(s *starter.Starter) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.heardResume || k.daemon == nil {
		return false
	}
	s.Start()
	return true
}
