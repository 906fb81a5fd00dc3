package forwarder

import (
	"context"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAWaitIsWorkedOutFromTwoCounters(t *testing.T) {
	const step = 10 * time.Millisecond
	for _, test := range []struct {
		name     string
		readings [][2]int64 // frames given and taken, after each step
		want     time.Duration
	}{
		{"the guest keeps up", [][2]int64{{10, 10}, {20, 20}}, 0},
		{"one frame waits", [][2]int64{{1, 0}, {1, 0}, {1, 0}, {1, 1}}, 2 * step},
		{"a quiet spell is no wait", [][2]int64{{1, 1}, {1, 1}, {1, 1}, {2, 1}, {2, 2}}, 0},
		{"the guest takes half of its frames", [][2]int64{{10, 4}, {20, 9}, {30, 14}, {40, 19}}, 2 * step},
		{"a queue that is never empty is still short", [][2]int64{{10, 9}, {20, 19}, {30, 29}}, 0},
		{"frames that were cut into segments hide no later wait", [][2]int64{{1, 45}, {1, 45}, {2, 45}, {2, 45}}, step},
		{"a frame is taken before it is counted", [][2]int64{{0, 1}, {1, 1}, {1, 1}, {1, 1}}, 0},
	} {
		now := time.Unix(1, 0)
		meter := newWaitMeter(now, 0, 0, 0)
		for _, reading := range test.readings {
			meter.observe(arrival{reading[0], now, now.Add(step)}, reading[1], now.Add(step))
			now = now.Add(step)
		}
		if meter.longest != test.want {
			t.Errorf("%s: the longest wait is %v, want %v", test.name, meter.longest, test.want)
		}
	}
}

func TestAWatchCountsOnlyItsOwnPortsDropsAndWaits(t *testing.T) {
	const stall = 50 * time.Millisecond
	a, _, _ := newHosts(t)
	hung, sender := a.boot(vm), a.boot(client)
	flood := func(frames int) {
		for n := range frames {
			sender.send(datagram(client, vm, n))
		}
	}
	flood(tapFrames + 3)
	endHung, endSender := hung.Watch(0), sender.Watch(0)
	flood(10)
	time.Sleep(stall)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if got := endHung(ended); got.Dropped != 10 || got.LongestWait < stall {
		t.Errorf("10 frames were dropped and others waited for %v, but the watch says %+v", stall, got)
	}
	if got := endSender(t.Context()); got.Dropped != 0 || got.LongestWait != 0 {
		t.Errorf("a port that was given nothing has %+v", got)
	}
}

func TestTheFirstWatchOfAnArrivalCountsWhatCameBeforeIt(t *testing.T) {
	a, b, _ := newHosts(t)
	staged, sender := b.stage(vm), a.boot(client, b)
	must.Do(t, staged.Expect(a.addr))
	announce(location.At(vm, b.addr, 2), a)
	for n := range tapFrames + 5 {
		sender.send(datagram(client, vm, n))
	}
	b.expectCount("dropped_port_full", 5)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if got := staged.Watch(0)(ctx); got.Dropped != 5 || got.LongestWait == 0 {
		t.Errorf("5 frames were dropped and the others still wait, but the watch says %+v", got)
	}
}
