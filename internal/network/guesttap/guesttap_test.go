package guesttap

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/network/guesttap/guesttaptest"
	"github.com/tallowmere/ferry/internal/system/must"
)

const (
	flows       = 16
	testTimeout = time.Minute
)

// numbered is a UDP frame of one of the flows. It has no checksums: no stack sees it.
func numbered(n int) []byte {
	frame := []byte{0: 2, 6: 2, 11: 1, 12: 8, 14: 0x45, 17: 32, 22: 64, 23: unix.IPPROTO_UDP, 26: 10, 30: 10, 33: 1, 35: byte(n % flows), 37: 7, 39: 12, 41: 0}
	return binary.BigEndian.AppendUint32(frame, uint32(n))
}

func numberOf(frame []byte) int { return int(binary.BigEndian.Uint32(frame[42:])) }

// A rig plays the forwarder, and a hypervisor that reads frames in batches, as vhost-net does.
type rig struct {
	*testing.T
	*TAP
	port *os.File
	wire int

	batch    int
	kept     map[int][][]byte // read from a queue, and not yet given to the guest
	received []int
}

func newRig(t *testing.T, queues, batch int) *rig {
	r := &rig{T: t, batch: batch, kept: map[int][][]byte{}}
	r.port, r.wire = guesttaptest.NewPort(t)
	r.TAP = must.Get(New(r.port, Options{Queues: queues, Offloads: true}))
	t.Cleanup(func() {
		r.Close()
		r.port.Close()
		unix.Close(r.wire)
	})
	return r
}

func (r *rig) send(from, to int) {
	for n := from; n < to; n++ {
		if _, err := unix.Write(r.wire, numbered(n)); err != nil {
			r.Errorf("frame %d was refused: %v", n, err)
		}
	}
}

// run gives the guest at most that many frames from one queue.
func (r *rig) run(queue, room int) {
	buffer := make([]byte, 128)
	for ; ; room-- {
		for empty := len(r.kept[queue]) == 0; empty && len(r.kept[queue]) < r.batch; {
			n := read(queue, buffer)
			if n == 0 {
				break
			}
			r.kept[queue] = append(r.kept[queue], slices.Clone(buffer[headerSize:n]))
		}
		if room == 0 || len(r.kept[queue]) == 0 {
			return
		}
		if frame := r.kept[queue][0]; !isMarker(frame) {
			r.received = append(r.received, numberOf(frame))
		}
		r.kept[queue] = r.kept[queue][1:]
	}
}

// stop drops what the hypervisor has kept, and all that it can find in its TAP.
func (r *rig) stop() {
	clear(r.kept)
	for _, queue := range r.Queues() {
		for read(queue, make([]byte, 128)) > 0 {
		}
	}
}

// runUntil runs the queues unevenly, so that one is often stuck while another is empty.
func (r *rig) runUntil(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(testTimeout); !done(); {
		if time.Now().After(deadline) {
			r.Fatalf("waited in vain until %s, with %d frames received", what, len(r.received))
		}
		r.run(r.Queues()[rand.N(len(r.Queues()))], rand.N(8))
	}
}

func (r *rig) wantOnceAndInOrder(count int) {
	r.Helper()
	r.runUntil("every frame has come", func() bool { return len(r.received) >= count })
	var last [flows]int
	for _, n := range r.received {
		if n/flows != last[n%flows] {
			r.Fatalf("frame %d came where frame %d of its flow was due", n, last[n%flows]*flows+n%flows)
		}
		last[n%flows]++
	}
}

var readers = []struct{ queues, batch int }{{1, 1}, {1, 64}, {4, 1}, {4, 64}}

func TestPausesOfAGuestThatIsBehindLoseNoFrameAndKeepTheOrder(t *testing.T) {
	for _, reader := range readers {
		t.Run(fmt.Sprintf("%+v", reader), func(t *testing.T) {
			r, sent := newRig(t, reader.queues, reader.batch), 0
			send := func(count int) {
				r.send(sent, sent+count)
				sent += count
			}
			for range 50 {
				r.Hold()
				r.runUntil("the guest has taken its frames", func() bool { return r.Drain(0) })
				send(rand.N(5))
				r.stop()
				send(rand.N(min(2*queueFrames, 8*queueFrames+len(r.received)-sent) + 1)) // often more than the TAP takes
				r.Release()
				time.Sleep(rand.N(5 * time.Millisecond)) // so that the replay may fill the TAP
				until := len(r.received) + rand.N(sent-len(r.received)+1)
				r.runUntil("the guest has run a little", func() bool { return len(r.received) >= until })
			}
			r.wantOnceAndInOrder(sent)
		})
	}
}

func TestFramesThatRaceWithAPauseComeOnceAndInOrder(t *testing.T) {
	const count = 50_000
	r := newRig(t, 4, 1)
	var received atomic.Int64
	go func() {
		for n := 0; n < count && t.Context().Err() == nil; {
			if int64(n) > received.Load()+4*queueFrames {
				time.Sleep(100 * time.Microsecond)
				continue
			}
			r.send(n, n+10)
			n += 10
		}
	}()
	for len(r.received) < count {
		r.Release()
		until := min(count, len(r.received)+rand.N(200))
		r.runUntil("the guest has run a little", func() bool { return len(r.received) >= until })
		r.Hold()
		r.runUntil("the guest has taken its frames", func() bool { return r.Drain(0) })
		r.stop()
		received.Store(int64(len(r.received)))
	}
	r.wantOnceAndInOrder(count)
}

func TestTheFramesOfADeafGuestGoBackToThePort(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	r.Release()
	r.send(0, 100)
	r.Hold()
	for !r.Drain(10 * time.Millisecond) {
	}
	r.stop()
	r.Release()
	r.wantOnceAndInOrder(100)
}

// tryToDrain makes short holds, as a keeper does, until one is ready or so many have been let go.
// The guest runs meanwhile, and rested is called between two holds.
func (r *rig) tryToDrain(holds int, run, rested func()) (ready bool) {
	const patience = 100 * time.Millisecond
	for range holds {
		for deadline := time.Now().Add(patience); ; run() {
			last := !time.Now().Before(deadline)
			if r.TryDrain(time.Millisecond, deadline) {
				return true
			} else if last {
				break
			}
		}
		rested()
	}
	return false
}

// The guest takes every frame of one queue, and none of the other.
func TestOneStuckQueueDoesNotSilenceTheOthersBeforeAPause(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	run := func() { r.run(r.Queues()[0], 100) }
	r.Release()
	r.Hold()
	sent, rests, before := 100, 0, 0
	r.send(0, sent)
	ready := r.tryToDrain(500, run, func() {
		for deadline := time.Now().Add(testTimeout); len(r.received) == before; run() {
			if time.Now().After(deadline) {
				t.Fatal("the working queue gets no frame, although the hold's time is up")
			}
		}
		rests++
		run()
		r.Hold()
		before = len(r.received)
		next := (100+rests)*flows + r.received[0]%flows // of a flow that has the working queue
		r.send(next, next+1)
		sent++
	})
	if !ready || rests == 0 {
		t.Fatalf("after %d holds that were let go, ready is %v", rests, ready)
	}
	r.stop()
	r.Release()
	r.runUntil("every frame has come", func() bool { return len(r.received) >= sent })
	slices.Sort(r.received)
	if distinct := len(slices.Compact(slices.Clone(r.received))); distinct != sent || len(r.received) != sent {
		t.Errorf("of %d frames, %d came, and %d of those differ", sent, len(r.received), distinct)
	}
}

// No hold gets ready, for longer than deafTime. A guest that was then taken for deaf would lose frames.
func TestAGuestThatIsAlwaysBehindIsNotTakenForDeaf(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.Release()
	r.send(0, queueFrames)
	for began := time.Now(); time.Since(began) < deafTime+time.Second && len(r.received) < queueFrames-1; {
		for range 5 {
			if r.TryDrain(0, time.Now().Add(time.Hour)) {
				t.Fatalf("the guest may be paused, with %d frames taken", len(r.received))
			}
			time.Sleep(10 * time.Millisecond)
		}
		r.run(r.queues[0], 1)
		r.LetGo()
	}
}

// The guest has more frames waiting than it could take within any one hold.
func TestAGuestThatIsFarBehindCatchesUpBehindAHold(t *testing.T) {
	r := newRig(t, 1, 1)
	r.Release()
	if r.CatchUp(0) {
		t.Fatal("a guest with no frames is behind")
	}
	const count = 2 * queueFrames
	r.send(0, count)
	r.runUntil("the guest has caught up", func() bool { return !r.CatchUp(0) })
	if got := len(r.received); got < queueFrames-1 || got > queueFrames+replayBurst {
		t.Errorf("the guest took %d frames, and its TAP holds %d", got, queueFrames)
	}
	r.runUntil("the guest has taken its frames", func() bool { return r.Drain(0) })
	r.stop()
	r.Release()
	r.wantOnceAndInOrder(count)
}

// Its caller times only a hold that it has been told of, and would never let another go.
func TestCatchingUpBeginsNoHoldThatItDoesNotReport(t *testing.T) {
	r := newRig(t, 1, 1)
	r.Release()
	for r.state.flow.Load()&holding != 0 {
		time.Sleep(time.Millisecond)
	}
	r.send(0, 1)
	var guest sync.WaitGroup
	guest.Go(func() {
		for r.state.flow.Load()&holding == 0 {
			time.Sleep(time.Millisecond)
		}
		r.run(r.Queues()[0], 1)
	})
	if !r.CatchUp(testTimeout / 1000) {
		t.Error("the guest has caught up, and nobody knows that its frames are held")
	}
	r.Hold()
	guest.Wait()
}

func TestAGuestsWaitCountsOnlyIfItThenAnswersPromptly(t *testing.T) {
	r := newRig(t, 1, 1)
	r.Release()
	answer := func(after time.Duration) {
		r.send(0, 1)
		r.run(r.queues[0], 1)
		time.Sleep(after)
		must.Get(unix.Write(r.queues[0], append(make([]byte, headerSize), numbered(0)...)))
	}
	began := time.Now()
	r.TimeAnswers()
	answer(30 * time.Millisecond)
	for range promptAnswersNeeded {
		answer(promptAnswer)
	}
	if got := r.LongestWait(); got != 0 {
		t.Errorf("a guest that only answers slowly was timed at %v", got)
	}
	for r.LongestWait() == 0 && time.Since(began) < testTimeout {
		answer(0)
	}
	if got := r.LongestWait(); got < 30*time.Millisecond || got > time.Since(began) {
		t.Errorf("the longest wait was %v", got)
	}
	if sent := r.LastSent(); sent.IsZero() || sent.After(time.Now()) {
		t.Errorf("the guest last sent at %v", sent)
	}
}

// A move takes along only what is in the port. A frame that the replay still held would be lost.
func TestAGuestThatLeavesDuringAReplayHasEveryOtherFrameInItsPort(t *testing.T) {
	const count = 2 * queueFrames
	for _, guest := range []string{"slow", "deaf"} {
		t.Run(guest, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 1)
			r.Hold()
			r.send(0, count)
			r.Release()
			for began := time.Now(); !r.hasRefusedFrame(); {
				if time.Since(began) > testTimeout {
					t.Fatal("the replay never filled the guest's TAP")
				}
				time.Sleep(time.Millisecond)
			}
			r.Hold()
			for !r.Drain(0) {
				if guest == "slow" {
					r.run(r.queues[0], 8)
				} else {
					time.Sleep(time.Millisecond)
				}
			}
			r.stop()

			buffer := make([]byte, 128)
			r.runUntil("every frame is in the guest or the port", func() bool {
				for read(r.TAP.port, buffer) > 0 {
					r.received = append(r.received, numberOf(buffer))
				}
				return len(r.received) >= count
			})
			slices.Sort(r.received)
			if distinct := len(slices.Compact(slices.Clone(r.received))); distinct != count || len(r.received) != count {
				t.Errorf("of %d frames, %d came, and %d of those differ", count, len(r.received), distinct)
			}
		})
	}
}

func (r *rig) hasRefusedFrame() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.replay.refused != nil
}
