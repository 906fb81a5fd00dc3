package keeper

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestNoStraySignalEndsAKeeper(t *testing.T) {
	r := start(t, small, false)
	for _, signal := range []unix.Signal{unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGABRT, unix.SIGUSR1, unix.SIGUSR2, unix.SIGALRM, unix.SIGPIPE} {
		r.signalKeeper(signal)
		r.wantGate(fleet.Running, "launched")
	}
	r.wantRunning()
}

func oomScore(pid int) string {
	return strings.TrimSpace(string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid)))))
}

func TestTheOOMKillerTakesAStagedQEMUFirstAndNoKeeper(t *testing.T) {
	// A container may withhold the right to shield a process, even from root.
	ordinary := strconv.Itoa(ordinaryOOMScore())
	shielded := ordinary
	if must.Get(must.Get(procfs.Self()).NewStatus()).CapEff&(1<<unix.CAP_SYS_RESOURCE) != 0 {
		shielded = "-1000"
	}
	spec := counting(t)
	source, destination := start(t, spec, false), start(t, spec, true)
	want := func(when string, r *rig, score string) {
		t.Helper()
		hypervisor := r.Memory().Pid
		keeper := must.Get(must.Get(procfs.NewProc(hypervisor)).Stat()).PPID
		if oomScore(hypervisor) != score || oomScore(keeper) != shielded {
			t.Errorf("%s, the hypervisor has the score %s, and its keeper %s", when, oomScore(hypervisor), oomScore(keeper))
		}
	}
	want("once booted", source, ordinary)
	want("once staged", destination, "1000")
	must.Do(t, destination.UnloadDevices())
	want("after a pause that was called off", destination, "1000")
	source.wantCounting()
	must.Do(t, destination.LoadDevices(handOver(source, destination)))
	must.Do(t, destination.Resume(nil))
	want("once resumed", destination, ordinary)
}
