package domain

import (
	"encoding/binary"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// These tests play libvirt, for orders of events that no lab can aim at.

// These are the numbers of calls in libvirt's protocol.
const (
	callResume    = 28
	callSuspend   = 34
	callGetState  = 212
	callSubscribe = 316
)

// playLibvirt answers each call with the words that answer returns, and then zeros.
func playLibvirt(t *testing.T, answer func(call uint32) []uint32) libvirt.Daemon {
	dir := must.Get(os.MkdirTemp("", "libvirt")) // the path of a socket must be short
	t.Cleanup(func() { os.RemoveAll(dir) })
	listener := must.Get(net.Listen("unix", filepath.Join(dir, "sock")))
	t.Cleanup(func() { listener.Close() })
	serve := func(conn net.Conn) {
		defer conn.Close()
		var header [7]uint32 // its length, program, version, call, type, serial and status
		for binary.Read(conn, binary.BigEndian, &header) == nil {
			io.CopyN(io.Discard, conn, int64(header[0])-7*4)
			reply := slices.Concat(header[:], answer(header[3]), make([]uint32, 16))
			reply[0], reply[4] = uint32(4*len(reply)), 1
			binary.Write(conn, binary.BigEndian, reply)
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	return libvirt.Daemon(listener.Addr().String())
}

// The job ends just before the suspend that was to end it, so libvirt takes that for an operator's.
func TestASuspendThatHastensAnAbortLeavesNoGuestPaused(t *testing.T) {
	var paused atomic.Bool
	socket := playLibvirt(t, func(call uint32) []uint32 {
		switch {
		case call == callSuspend || call == callResume:
			paused.Store(call == callSuspend)
		case call == callGetState && paused.Load():
			return []uint32{uint32(virt.DomainPaused), uint32(virt.DomainPausedUser)}
		case call == callGetState:
			return []uint32{uint32(virt.DomainRunning)}
		}
		return nil
	})
	daemon := must.Get(socket.Dial(t.Context()))
	k := newKeeper(t, note{Config: Config{Daemon: socket}, Spec: fleet.Spec{Name: "db"}, Gate: fleet.Running, Owed: owed{Abort: true}})
	k.qemu, k.hangUpJob, k.abortBegan = -1, func() {}, time.Now().Add(-suspendAfter)
	if must.Do(t, k.hastenAbort(situation{note: k.note, daemon: daemon})); !paused.Load() {
		t.Fatal("the keeper has not suspended the guest")
	}
	must.Do(t, k.pay(situation{note: must.Get(k.files.read()), daemon: daemon}))
	if paused.Load() {
		t.Errorf("the guest stays paused, and the keeper owes %+v", k.note.Owed)
	}
}

// libvirtd crashes if a connection closes while a subscription begins, as it does when the keeper's process exits.
func TestAKeeperEndsOnlyOnceLibvirtHasAnsweredItsSubscription(t *testing.T) {
	asked := make(chan struct{})
	socket := playLibvirt(t, func(call uint32) []uint32 {
		if call == callSubscribe {
			close(asked)
			<-t.Context().Done()
		}
		return nil
	})
	k := newKeeper(t, note{Config: Config{Daemon: socket}, Spec: fleet.Spec{Name: "db"}, Gate: fleet.Staged})
	hangUp := k.followDaemon()
	<-asked
	began := time.Now()
	hangUp()
	if waited := time.Since(began); waited < time.Second {
		t.Errorf("the keeper was ready to exit after %v", waited)
	}
}
