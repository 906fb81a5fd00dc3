package test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

// measureDisk is a guest's script. At each order it finds its disk afresh, as a reboot would, and says how large that is.
const measureDisk = `
driver=/sys/bus/virtio/drivers/virtio_blk
device=$(ls $driver | grep virtio)
echo booted
while read order; do
	echo $device >$driver/unbind
	echo $device >$driver/bind
	echo "$(($(cat /sys/block/vda/size) / 2048)) MiB $order."
done`

// A guest that was shown the new part would get errors from it, at the latest in its next move.
func TestAGuestIsShownAGrownImageOnlyByACopyThatCanServeIt(t *testing.T) {
	g := newDiskGuest(t, "raw", measureDisk, 0o600)
	wantSize := func(vm *keeper.Copy, mib int, when string) {
		t.Helper()
		must.Get(vm.Console(0, []byte(when+"\n")))
		g.awaitWord(vm, "MiB "+when+".")
		if said := g.console(vm); !strings.Contains(said, fmt.Sprintf("%d MiB %s.", mib, when)) {
			t.Fatalf("the disk should have %d MiB %s, and the guest says:\n%s", mib, when, said)
		}
	}
	vm := g.launch(g.image, false)
	g.awaitWord(vm, "booted")
	must.Do(t, vm.PrepareTracking(t.Context(), time.Hour))
	must.Do(t, os.Truncate(g.image, int64(64*fleet.MiB)))
	must.Do(t, vm.EndTracking())
	g.awaitDirect(vm)
	wantSize(vm, 32, "after an aborted move")
	if !isDirect(vm) {
		t.Error("QEMU has not kept the image open")
	}
	wantSize(g.move(vm, g.image), 64, "after a move")
}
