//go:build !race

package handover

import (
	"strings"
	"testing"
)

// This file adds to the exploration what libvirt does by itself, as journal/libvirt.md records that.
// The keeper of package domain is modelled here, and is not run. test/hosts runs it.

// libvirt lists what can become of a job that is open on host i. Neither counts as a fault.
func (s *stepper) libvirt(i int) {
	if !s.from.hosts[i].jobOpen {
		return
	}
	// The stream is cut, the job is aborted, or the daemon is restarted. It knows nothing of the gate.
	s.step(disturbance, i, "libvirt resumes the guest", func(w *world) {
		w.hosts[i].gate = ""
		w.run(i)
	})
	s.step(0, i, "libvirt forgets the job", func(w *world) { w.hosts[i].jobOpen = false })
}

// awaitsSeal reports whether a host's keeper is holding back its answer to LetGo.
func (s *stepper) awaitsSeal(h host) bool {
	_, letsGo := h.todo[0].value().(LetGo)
	return letsGo && h.jobOpen && !s.bug.unsealed
}

func TestADomainRunsTwiceIfItIsReleasedWhileLibvirtHasItsJob(t *testing.T) {
	_, problem := explore(bounds{moves: 1, domain: true}, bug{unsealed: true})
	if !strings.Contains(problem, "two copies run") || !strings.Contains(problem, "libvirt resumes the guest") {
		t.Errorf("the exploration found %q", problem)
	}
}
