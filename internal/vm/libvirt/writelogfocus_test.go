package libvirt

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 773.
func TestAFocusedLogOfQEMUShrinksWithoutAFullReading(t *testing.T) {
	checkFocusShrinks(t)
}

func TestAFocusedLogOfQEMUShrinksDespiteLazyCounts(t *testing.T) {
	checkFocusShrinks(t, "discard -q 100M 2M", "write -q 100M 64k")
}

func checkFocusShrinks(t *testing.T, earlierRequests ...string) {
	q := startBareQEMU(t)
	q.shell("qemu-img create -f qcow2 -o cluster_size=4k,lazy_refcounts=on,preallocation=metadata image 1G")
	q.open("qcow2")
	for _, request := range earlierRequests {
		q.request("%s", request)
	}
	q.beginCopy("image")
	round := func() int {
		blocks := q.take()
		q.copyBlocks(blocks)
		return len(blocks[0])
	}
	must.Do(t, q.Focus(0))
	all, idle := round(), round()
	for n := range 30 {
		q.request("write -q %dM 4k", 33*n)
	}
	round()
	must.Do(t, q.Refocus(0))
	if first, second := round(), round(); first > all/4 || second > idle {
		t.Errorf("the rounds list %d and %d blocks; all tables take %d, and an idle guest %d", first, second, all, idle)
	}
	q.wantTrueCopy()
}

func TestAFocusedLogOfQEMULosesNoTableAsItShrinks(t *testing.T) {
	for seed, options := range []string{"compat=1.1", "compat=0.10", "lazy_refcounts=on", "preallocation=metadata", "lazy_refcounts=on,preallocation=metadata"} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			q, random := startBareQEMU(t), rand.New(rand.NewPCG(uint64(seed), 0))
			q.shell("qemu-img create -f qcow2 -o cluster_size=512," + options + " image 16M")
			q.open("qcow2")
			q.beginCopy("image")
			work := func() {
				for range random.IntN(4) {
					verb := []string{"write -q -P 7", "write -q -P 9", "write -q -z", "discard -q"}[random.IntN(4)]
					q.request("%s %dk %dk", verb, 128*random.IntN(120), 4<<random.IntN(7))
				}
			}
			for range 30 {
				work()
				for range random.IntN(3) {
					must.Do(t, q.Refocus(0))
				}
				blocks := q.take()
				work()
				q.copyBlocks(blocks)
			}
			q.wantTrueCopy()
		})
	}
}
