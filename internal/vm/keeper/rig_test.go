package keeper

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/guesttap/guesttaptest"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/standin/service"
)

const (
	testTimeout = 20 * time.Second       // for what must happen
	aWhile      = 100 * time.Millisecond // for what must not
)

// A rig is one real keeper and stand-in, with a datagram socket for a TAP. A QEMU guest gets a real one.
type rig struct {
	testing.TB
	*Copy
	config Config
	wire   int
	asked  uint64
}

func writer(memory fleet.Bytes, rate fleet.Rate) fleet.Spec {
	return fleet.Spec{
		Name:       "db-0",
		NIC:        fleet.NIC{MAC: fleet.MAC{2, 0, 0, 0, 0, 1}, IP: netip.MustParseAddr("100.64.0.1")},
		Memory:     memory,
		Hypervisor: fleet.Standin,
		Workload:   fleet.Workload{Dirty: fleet.Dirty{Rate: rate}},
	}
}

var small = writer(8*fleet.MiB, 50*fleet.MBps)

func start(t testing.TB, spec fleet.Spec, staged bool) *rig {
	t.Helper()
	r, tap := newRig(t)
	defer tap.Close()
	if spec.Hypervisor == fleet.QEMU {
		unix.Close(r.wire)
		tap, r.wire = guesttaptest.NewPort(t)
		defer tap.Close()
	}
	var err error
	r.Copy, err = Launch(t.Context(), r.config, spec, []byte("launched"), tap, staged)
	must.Do(t, err)
	return r
}

// newRig returns a rig that has no copy yet, and the TAP to launch one with.
func newRig(t testing.TB) (*rig, *os.File) {
	t.Helper()
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	must.Do(t, err)
	dir, err := os.MkdirTemp("", "keeper") // a test's name would not fit in a socket's path
	must.Do(t, err)

	r := &rig{TB: t, config: Config{Dir: dir, StopNotes: StopNotes(dir), Witness: dir, GuestDirs: guestfile.Anywhere}, wire: ends[0]}
	t.Cleanup(func() {
		if r.Copy != nil {
			r.Close()
		}
		left := adoptAll(t, dir)
		for _, c := range left {
			c.Destroy()
			<-c.Gone()
			c.Close()
		}
		unix.Close(r.wire)
		os.RemoveAll(dir)
	})
	return r, os.NewFile(uintptr(ends[1]), "tap")
}

// restartAgent adopts the copy, as the next agent would.
func (r *rig) restartAgent() {
	r.Helper()
	copies := adoptAll(r, r.config.Dir)
	if len(copies) != 1 {
		r.Fatalf("adopted %d copies; want 1", len(copies))
	}
	r.Copy = copies[0]
}

func adoptAll(t testing.TB, dir string) (copies []*Copy) {
	t.Helper()
	for _, orphan := range must.Get(Orphans(dir)) {
		c, err := orphan.Adopt()
		for deadline := time.Now().Add(testTimeout); err != nil && !errors.Is(err, ErrGone); c, err = orphan.Adopt() {
			if time.Now().After(deadline) {
				t.Fatal(err)
			}
		}
		if err == nil {
			copies = append(copies, c)
		}
	}
	return copies
}

// stopKeeper returns once the keeper is stuck.
func (r *rig) stopKeeper() {
	r.Helper()
	r.signalKeeper(unix.SIGSTOP)
	r.eventually("the keeper has stopped", func() bool {
		return unix.Waitid(unix.P_PIDFD, ipc.Descriptor(r.keeper), nil, unix.WSTOPPED, nil) == nil
	})
}

// send asks the guest to add n to a register.
func (r *rig) send(n uint64) {
	r.asked++
	frame := make([]byte, 42+service.Size)
	copy(frame, r.spec.MAC[:])
	copy(frame[12:], []byte{8, 0, 0x45, 0, 0, 28 + service.Size, 0, 0, 0, 0, 64, unix.IPPROTO_UDP})
	copy(frame[30:], r.spec.IP.AsSlice())
	binary.BigEndian.PutUint16(frame[36:], service.Port)
	service.Request{ID: r.asked, Op: service.Add, Value: n}.Put(frame[42:])
	_, err := unix.Write(r.wire, frame)
	must.Do(r, err)
}

// await returns the reply to the last request, if it comes in time.
func (r *rig) await(limit time.Duration) (service.Reply, bool) {
	var frame [128]byte
	for deadline := time.Now().Add(limit); ipc.Await(r.wire, deadline); {
		n, err := unix.Read(r.wire, frame[:])
		must.Do(r, err)
		if reply, _ := service.ParseReply(frame[42:n]); reply.ID == r.asked {
			return reply, true
		}
	}
	return service.Reply{}, false
}

func (r *rig) add(n uint64) service.Reply {
	r.Helper()
	r.send(n)
	reply, ok := r.await(testTimeout)
	if !ok {
		r.Fatal("the VM does not answer")
	}
	return reply
}

func (r *rig) dump() []byte {
	all := make([]byte, r.spec.Memory)
	must.Do(r, r.Memory().Read(0, all))
	return all
}

// wantStill checks that the VM neither answers nor writes.
func (r *rig) wantStill() {
	r.Helper()
	before := r.dump()
	if r.spec.Hypervisor == fleet.Standin { // the QEMU guests here have no driver for their NIC
		r.send(0)
	}
	if _, answered := r.await(aWhile); answered {
		r.Error("the VM answered from behind its gate")
	}
	if string(before) != string(r.dump()) {
		r.Error("memory changed behind the gate")
	}
}

// wantRunning checks that the VM answers and writes.
func (r *rig) wantRunning() {
	r.Helper()
	first := r.add(0)
	r.eventually("the VM writes", func() bool { return r.add(0).Done > first.Done })
}

func (r *rig) wantGate(want fleet.Gate, wantLabel string) {
	r.Helper()
	if gate, label, err := r.State(); gate != want || string(label) != wantLabel {
		r.Fatalf("the gate is %s with label %q, %v; want %s with %q", gate, label, err, want, wantLabel)
	}
}

func (r *rig) wantGone() {
	r.Helper()
	select {
	case <-r.Gone():
	case <-time.After(testTimeout):
		r.Fatal("the keeper is still there")
	}
}

func (r *rig) eventually(what string, holds func() bool) {
	r.Helper()
	for deadline := time.Now().Add(testTimeout); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("waited in vain until %s", what)
		}
	}
}

func (r *rig) signalKeeper(signal unix.Signal) {
	must.Do(r, unix.PidfdSendSignal(ipc.Descriptor(r.keeper), signal, nil, 0))
}

func (r *rig) socket() string { return r.files(socketSuffix) }

func (r *rig) files(suffix string) string {
	paths, _ := filepath.Glob(filepath.Join(r.config.Dir, "*"+suffix))
	return strings.Join(paths, " ")
}
