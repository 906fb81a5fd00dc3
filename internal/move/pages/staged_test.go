package pages

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

func pageOf(b byte) []byte { return bytes.Repeat([]byte{b}, page) }

// A stagedRig stores single pages into a real staged copy.
type stagedRig struct {
	*testing.T
	region memory.Region
	sink   *MemorySink
	access Store
	memory *stagedCopy
}

func newStagedRig(t *testing.T) *stagedRig {
	return rigFor(t, launch(t, standin(4*fleet.MiB, fleet.Workload{}), true).Memory())
}

func rigFor(t *testing.T, region memory.Region) *stagedRig {
	sink := NewMemorySink(region)
	r := &stagedRig{t, region, sink, must.Get(sink.Open()), newStagedCopy(sink, testKeys)}
	t.Cleanup(r.access.Close)
	return r
}

// store leaves a failure for seal to report.
func (r *stagedRig) store(index uint32, contents byte) {
	_ = r.memory.store(&batch{index: []uint32{index}, buf: pageOf(contents)}, r.access, testKeys.Check.Hasher())
}

func (r *stagedRig) writeAsHypervisor(index int, contents byte) {
	writeAsGuest(r, r.region, index, pageOf(contents))
}

func (r *stagedRig) punchHole(index int64) {
	must.Do(r, unix.Fallocate(int(r.region.File.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, index*page, page))
}

// Stores that go wrong inside Ferry's own code are among the planted bugs of the
// lab tests. These are the things that can happen around it.
func TestSealingGivesTheMemorysTrueDigestOrFails(t *testing.T) {
	tests := []struct {
		name      string
		story     func(r *stagedRig)
		identical bool
	}{
		{"a page is resent", func(r *stagedRig) { r.store(5, 1); r.store(5, 2) }, true},
		{"a page is resent unchanged", func(r *stagedRig) { r.store(5, 1); r.store(5, 1) }, true},
		{"a page is resent as zeros", func(r *stagedRig) { r.store(5, 1); r.store(5, 0) }, true},
		{"a page is resent as zeros, and then again", func(r *stagedRig) { r.store(5, 1); r.store(5, 0); r.store(5, 2) }, true},
		{"a hole is read, which allocates it", func(r *stagedRig) { hashPage(testKeys.Check.Hasher(), 5, must.Get(r.access.Get(5))); r.store(9, 1) }, true},
		{"a page of zeros is allocated, and then sent", func(r *stagedRig) { r.writeAsHypervisor(5, 0); r.store(5, 1) }, true},
		{"a stray page is replaced by the source's", func(r *stagedRig) { r.writeAsHypervisor(5, 7); r.store(5, 1) }, true},

		{"the copy did not start empty", func(r *stagedRig) { r.writeAsHypervisor(5, 7); r.store(9, 1) }, false},
		{"the hypervisor writes into a hole", func(r *stagedRig) { r.store(9, 1); r.writeAsHypervisor(1023, 7) }, false},
		{"a stored page is freed", func(r *stagedRig) { r.store(5, 1); r.punchHole(5) }, false},
		{"the hypervisor's mapping is not where it is thought to be", func(r *stagedRig) { r.sink.region.Load().Base += page; r.store(5, 1) }, false},
		{"a misplaced page is sent again, and stored well", func(r *stagedRig) {
			r.store(6, 1)
			r.sink.region.Load().Base += page
			r.store(4, 1)
			r.sink.region.Load().Base -= page
			r.store(4, 2)
		}, false},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			r := newStagedRig(t)
			test.story(r)
			sealed, err := r.memory.seal()
			if !test.identical {
				if !errors.Is(err, ErrNotIdentical) {
					t.Fatalf("sealing gave the error %v", err)
				}
				return
			}
			must.Do(t, err)
			if whole := must.Get(Digest(t.Context(), r.region, testKeys.Check, usualChannels)); sealed != whole {
				t.Errorf("the memory has digest %x, and sealing gave %x", whole, sealed)
			}
		})
	}
}

func TestADestroyedCopyIsNotReportedAsDamaged(t *testing.T) {
	vm := launch(t, standin(4*fleet.MiB, fleet.Workload{}), true)
	r := rigFor(t, vm.Memory())
	staged := r.memory
	must.Do(t, staged.store(&batch{index: []uint32{5}, buf: pageOf(1)}, r.access, testKeys.Check.Hasher()))
	must.Do(t, vm.Destroy())
	<-vm.Gone()
	if _, err := staged.seal(); err == nil || errors.Is(err, ErrNotIdentical) {
		t.Errorf("sealing gave the error %v", err)
	}
}

// The source learns the reason whether it is waiting for an acknowledgement or
// writing to a connection that the destination has closed.
func TestTheSourceLearnsWhyTheDestinationHungUp(t *testing.T) {
	for name, size := range map[string]fleet.Bytes{"waiting": 4 * fleet.MiB, "writing": 128 * fleet.MiB} {
		t.Run(name, func(t *testing.T) {
			p := join(t, standin(size, fleet.Workload{}))
			p.receiver.staged.failure.Store(&ErrNotIdentical)
			err := p.sender.Cold(t.Context(), func() {})
			if err == nil {
				err = p.sender.WaitAcked(0)
			}
			if !errors.As(err, new(*PeerError)) || !strings.Contains(err.Error(), ErrNotIdentical.Error()) {
				t.Errorf("the source's error is %v", err)
			}
		})
	}
}
