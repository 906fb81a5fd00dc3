package domain

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

func TestMovesWaitForARebootButNotForEver(t *testing.T) {
	var w rebootWait
	now := time.Now()
	for _, step := range []struct {
		what    string
		after   time.Duration
		pending bool
		want    time.Duration
	}{
		{"no reboot is pending", 0, false, 0},
		{"one is ordered", time.Second, true, rebootGrace},
		{"the guest is shutting down", time.Second, true, rebootGrace - time.Second},
		{"it has rebooted", time.Second, false, 0},
		{"another is ordered", time.Second, true, rebootGrace},
		{"the guest has ignored it", rebootGrace, true, 0},
		{"that attempt has failed", time.Minute, true, 0},
		{"a reboot is pending much later", rebootMemory, true, rebootGrace},
	} {
		now = now.Add(step.after)
		if left := w.left(step.pending, now); left != step.want {
			t.Errorf("%s: a move waits %v, want %v", step.what, left, step.want)
		}
	}
}

func TestACarriedRebootLapsesOnlyWhereAShutdownCouldGoUnheard(t *testing.T) {
	const withAgent = "<target type='virtio' name='org.qemu.guest_agent.0'/>"
	arrived := time.Now()
	for _, test := range []struct {
		offer libvirt.Offer
		after time.Duration
		want  bool
	}{
		{libvirt.Offer{}, 0, false},
		{libvirt.Offer{Running: withAgent}, 0, false},
		{libvirt.Offer{OwesReboot: true}, 1000 * time.Hour, true},
		{libvirt.Offer{OwesReboot: true, Running: withAgent}, rebootMemory - time.Second, true},
		{libvirt.Offer{OwesReboot: true, Running: withAgent}, rebootMemory, false},
	} {
		if got := rebootIn(test.offer, arrived).isPending(arrived.Add(test.after)); got != test.want {
			t.Errorf("%v after the arrival of %+v, a reboot is pending: %v", test.after, test.offer, got)
		}
	}
}

func TestAGuestHasTwoMinutesToObeyAReboot(t *testing.T) {
	var w rebootWait
	ordered := time.Now()
	w.left(true, ordered)
	if w.left(true, ordered.Add(2*time.Minute-time.Second)) == 0 {
		t.Error("a guest is moved with its reboot pending before its two minutes are over")
	}
	if w.left(true, ordered.Add(2*time.Minute)) != 0 {
		t.Error("a guest that ignores its power button holds its drain up for over two minutes")
	}
}
