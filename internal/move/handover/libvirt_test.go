//go:build !race

package handover

import (
	"strings"
	"testing"
)

// This file adds to the exploration what libvirt does by itself, as journal/libvirt.md records that.
// The keeper of package domain is modelled here, and is not run. The labs of test/libvirtfaults_test.go run it.

// A job is what libvirt can do to a source that it has paused.
type job uint8

const (
	noJob     job = iota
	jobOpen       // commands wait, and libvirt may resume the guest at any time
	jobSealed     // QEMU's process is stopped, so nothing reaches the guest, whatever becomes of libvirt and its job
	jobClosed     // libvirt will not resume the guest, and obeys the commands that have been waiting
)

// libvirt lists what can become of the job on host i. None of it counts as a fault.
func (s *stepper) libvirt(i int) {
	switch s.from.hosts[i].job {
	case jobOpen:
		// The stream is cut, the job is aborted, or the daemon is restarted. It knows nothing of the gate.
		s.step(disturbance, i, "libvirt resumes the guest", func(w *world) {
			w.hosts[i].gate = ""
			w.run(i)
		})
		if s.bug.closesJob {
			s.step(0, i, "the keeper closes the job", func(w *world) { w.hosts[i].job = jobClosed })
		} else {
			s.step(0, i, "the keeper stops QEMU", func(w *world) { w.hosts[i].job = jobSealed })
		}
	case jobClosed:
		s.step(disturbance, i, "libvirt obeys a command that has been waiting", func(w *world) {
			w.fail("%s changes a copy that it has sent", hostNames[i])
		})
	}
}

// awaitsSeal reports whether a host's keeper is holding back its answer to LetGo.
func (s *stepper) awaitsSeal(h host) bool {
	_, letsGo := h.todo[0].value().(LetGo)
	return letsGo && h.job == jobOpen && !s.bug.unsealed
}

func TestADomainRunsTwiceIfItIsReleasedWhileLibvirtHasItsJob(t *testing.T) {
	_, problem := explore(bounds{moves: 1, domain: true}, bug{unsealed: true})
	if !strings.Contains(problem, "two copies run") || !strings.Contains(problem, "libvirt resumes the guest") {
		t.Errorf("the exploration found %q", problem)
	}
}

func TestADomainIsChangedAfterItWasSentIfItsJobIsClosed(t *testing.T) {
	if _, problem := explore(bounds{moves: 1, domain: true}, bug{closesJob: true}); !strings.Contains(problem, "changes a copy that it has sent") {
		t.Errorf("the exploration found %q", problem)
	}
}
