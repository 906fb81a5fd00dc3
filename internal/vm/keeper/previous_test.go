package keeper

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// `make test-upgrade` tries real keepers of the previous release.
func TestOnlyAKeeperWithNeitherStateNorWillIsTooOldForAMove(t *testing.T) {
	for _, test := range []struct {
		greeting      greeting
		files         int
		tooOld, lives bool
	}{
		{greeting{Spec: small}, 4, true, false},
		{greeting{Spec: small, HasLocker: true}, 5, false, true},
	} {
		ours, theirs, err := ipc.Pair()
		must.Do(t, err)
		defer theirs.Close()
		will := must.Get(ipc.NewDescriptorStore())
		must.Do(t, will.Put("will", nil))
		self := os.NewFile(uintptr(must.Get(unix.PidfdOpen(os.Getpid(), unix.PIDFD_NONBLOCK))), "keeper")
		must.Do(t, ipc.New(theirs).Send(test.greeting, []*os.File{self, self, self, self, will.File()}[:test.files]...))

		held, g, shared, err := receiveGreeting(ours)
		must.Do(t, err)
		c := newCopy(held, g, shared)
		defer c.Close()
		if !c.HasOldKeeper() {
			t.Errorf("with %d files, the keeper is not known to be old", test.files)
		}
		if err := c.CheckVersion(); test.tooOld != (err != nil && strings.Contains(err.Error(), "ferry vm reboot db-0")) || held.outlivesKeeper() != test.lives {
			t.Errorf("with %d files, the keeper's version gives %v, and its guest outlives it: %t", test.files, err, held.outlivesKeeper())
		}
	}
}
