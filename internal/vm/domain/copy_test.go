package domain

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/keeper"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

// A keeper of this release, with a note that names no markers, stands for an older one.
func TestAnOldKeeperThatWasInAMoveAtTheUpgradeMakesNoOther(t *testing.T) {
	dir := must.Get(os.MkdirTemp("", "domain")) // a socket's path must be short
	defer os.RemoveAll(dir)
	old := must.Get(Stage(t.Context(), Config{Dir: dir}, fleet.Spec{Name: "db"}, nil, nil))
	old.Close()
	c := &Copy{config: Config{Dir: dir, Markers: "moving"}, spec: old.spec, files: old.files, session: old.session, gone: make(chan struct{})}
	c.ctx, c.close = context.WithCancel(t.Context())
	keeper := func() int {
		conn := must.Get(c.dial())
		defer conn.Close()
		return int(must.Get(unix.GetsockoptUcred(conn.Fd(), unix.SOL_SOCKET, unix.SO_PEERCRED)).Pid)
	}
	conn, _, err := c.hold()
	must.Do(t, err)
	go c.watch(conn)
	first := keeper()
	defer func() {
		last := keeper()
		c.Close()
		unix.Kill(last, unix.SIGKILL)
	}()

	must.Do(t, c.Settle(nil))
	for until := time.Now().Add(time.Minute); keeper() == first; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(until) {
			t.Fatal("the old keeper still has the domain")
		}
	}
	if markers := must.Get(c.files.read()).Config.Markers; markers != c.config.Markers {
		t.Errorf("the keeper's markers are %q", markers)
	}
}

// An agent asks each keeper for its state every few seconds, and the calls that it gives up stay queued on the socket.
func TestAKeeperThatHasLongBeenStuckIsStillGivenUpAndReplaced(t *testing.T) {
	t.Parallel()
	dir := must.Get(os.MkdirTemp("", "domain"))
	defer os.RemoveAll(dir)
	c := must.Get(Stage(t.Context(), Config{Dir: dir}, fleet.Spec{Name: "db"}, nil, nil))
	keeperPid := func() int {
		conn := must.Get(c.dial())
		defer conn.Close()
		return int(must.Get(unix.GetsockoptUcred(conn.Fd(), unix.SOL_SOCKET, unix.SO_PEERCRED)).Pid)
	}
	frozen := must.Get(unix.PidfdOpen(keeperPid(), 0))
	defer unix.Close(frozen)
	must.Do(t, unix.PidfdSendSignal(frozen, unix.SIGSTOP, nil, 0))
	rescue := time.AfterFunc(time.Minute, func() { _ = unix.PidfdSendSignal(frozen, unix.SIGCONT, nil, 0) })

	for range 100 { // the first few may come before the keeper has stopped
		if _, err := c.call(request{Op: opState}, time.Millisecond); err != nil && !errors.Is(err, keeper.ErrNoAnswer) {
			t.Error(err)
		}
	}
	if err := c.Commit(nil, false); err != nil {
		t.Error(err)
	}
	if !rescue.Stop() {
		t.Error("the calls waited until the keeper was thawed")
	}
	last := keeperPid()
	c.Close()
	unix.Kill(last, unix.SIGKILL)
}

func TestAHostWithoutLibvirtIsRuledOutButNotOneWhoseLibvirtIsDown(t *testing.T) {
	dir := must.Get(os.MkdirTemp("", "domain"))
	defer os.RemoveAll(dir)
	c := must.Get(Stage(t.Context(), Config{Dir: dir, Daemon: libvirt.Daemon(dir + "/sock")}, fleet.Spec{Name: "db"}, nil, nil))
	defer c.Close()
	if _, err := c.Receive(vet.Rules{}, libvirt.Offer{}); !fleet.IsIncompatible(err) {
		t.Errorf("a host without libvirt would be tried again: %v", err)
	}
	must.Do(t, os.Mkdir(dir+"/qemu", 0o700))
	if _, err := c.Receive(vet.Rules{}, libvirt.Offer{}); err == nil || fleet.IsIncompatible(err) {
		t.Errorf("a host whose libvirt is down would not be tried again: %v", err)
	}
	must.Do(t, c.Discard())
	<-c.Gone()
}
