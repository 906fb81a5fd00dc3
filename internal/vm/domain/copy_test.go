package domain

import (
	"context"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A keeper of this release, with a note that names no markers, stands for one of Ferry 0.1.
func TestAnOldKeeperThatWasInAMoveAtTheUpgradeMakesNoOther(t *testing.T) {
	dir := must.Get(os.MkdirTemp("", "domain")) // a socket's path must be short
	defer os.RemoveAll(dir)
	old := must.Get(Stage(t.Context(), Config{Dir: dir}, fleet.Spec{Name: "db"}, nil))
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
