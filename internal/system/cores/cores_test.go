package cores

import (
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/priority"
)

func TestWhichCoresAreLeftToGuests(t *testing.T) {
	six := []int{0, 1, 2, 3, 4, 5}
	for _, test := range []struct {
		name        string
		all, pinned []int
		load        map[int]float64
		want        []int
	}{
		{"quiet guests", six, nil, nil, nil},
		{"a busy guest and a pinned one", six, []int{1, 1}, map[int]float64{4: 0.5}, []int{1, 4}},
		{"busy guests everywhere get half", six, nil, map[int]float64{0: 0.4, 1: 0.9, 2: 0.4, 3: 1, 4: 0.4, 5: 0.8}, []int{3, 1, 5}},
		{"pinned guests everywhere leave the two quietest", six, slices.Clone(six), map[int]float64{5: 1}, []int{5, 0, 1, 2}},
		{"two cores are shared", []int{0, 1}, []int{0}, map[int]float64{1: 1}, nil},
		{"a core that is not the agent's costs it nothing", []int{0, 1}, []int{7}, nil, []int{7}},
	} {
		if got := choose(test.all, test.pinned, test.load); !slices.Equal(got, test.want) {
			t.Errorf("%s: got %v, want %v", test.name, got, test.want)
		}
	}
}

func start(t *testing.T, script string) (pid int) {
	cmd := exec.Command("sh", "-c", script)
	must.Do(t, Start(cmd))
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return cmd.Process.Pid
}

func TestABusyThreadIsFoundOnItsCoreAndAPinnedOneByItsAffinity(t *testing.T) {
	core := Of(0)[:1]
	for script, isBusy := range map[string]bool{"while :; do :; done": true, "exec sleep 1000": false} {
		pid, load := start(t, script), map[int]float64{}
		Pin(pid, core)
		var g guest
		g.look(pid, 8, load)
		// However loaded the machine is, the guest is made to seem to have had a whole core.
		const interval = 100 * time.Millisecond
		for isBusy && processTime(pid)-g.ran < 10*interval {
			time.Sleep(interval)
		}
		g.at = time.Now().Add(-interval)
		g.listedAt = g.at
		g.look(pid, 8, load)
		if load[core[0]] > 0 != isBusy || !slices.Equal(g.pinned, core) {
			t.Errorf("%q on core %v has the load %v, and is pinned to %v", script, core, load, g.pinned)
		}
	}
}

func TestAConfinedProcessStartsFreeChildren(t *testing.T) {
	all := Of(0)
	expect := func(want []int) {
		priority.EachThread(os.Getpid(), func(id int) {
			if got := Of(id); got != nil && !slices.Equal(got, want) {
				t.Errorf("thread %d may run on %v, want %v", id, got, want)
			}
		})
	}
	Avoid(all[1:])
	if got := Of(start(t, "exec sleep 1000")); !slices.Equal(got, all) {
		t.Errorf("the child may run on %v, want %v", got, all)
	}
	expect(all[:1])
	Avoid(nil)
	expect(all)
}
