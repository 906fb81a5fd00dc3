package priority

import (
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/cgroup"
)

// The kernel shares the cores among scheduling groups first, and only then among each group's
// threads. A process's group is its cgroup if the CPU controller is on there, as it is under
// systemd, and otherwise its session (an autogroup). Each VM is one group, and so is the agent.

// ownWeightFile is looked up once, since that can wait for a lock that the whole machine shares.
var ownWeightFile = sync.OnceValue(cgroup.OwnWeightFile)

// FindGroup spares a later change of weight the search for this process's cgroup. Call it
// once the process is in its last cgroup, if such a change may fall into a pause.
func FindGroup() { ownWeightFile() }

// setGroupNice leaves alone a session that another process leads, and a cgroup that is not Ferry's.
func setGroupNice(nice int) {
	text := []byte(strconv.Itoa(nice))
	if session, _ := unix.Getsid(0); session == os.Getpid() {
		_ = os.WriteFile("/proc/self/autogroup", text, 0)
	}
	if path := ownWeightFile(); path != "" {
		_ = os.WriteFile(path, text, 0)
	}
}

var longWork struct {
	sync.Mutex
	callers    int
	pauseUntil time.Time
	givesWay   bool
}

// WeighAsOneVM takes back the large weight of SetLowLatency, until every caller has called the
// function that it was given. It is for long work that competes with the VMs on the host.
func WeighAsOneVM() (end func()) {
	reweigh(func() { longWork.callers++ })
	return sync.OnceFunc(func() { reweigh(func() { longWork.callers-- }) })
}

// keepWeightBriefly suspends WeighAsOneVM for a pause, which may come when the process has used up its real time.
func keepWeightBriefly() {
	reweigh(func() { longWork.pauseUntil = time.Now().Add(briefRealtime) })
	time.AfterFunc(briefRealtime, func() { reweigh(func() {}) })
}

func reweigh(change func()) {
	longWork.Lock()
	defer longWork.Unlock()
	change()
	givesWay := longWork.callers > 0 && !time.Now().Before(longWork.pauseUntil)
	if givesWay == longWork.givesWay || !lowLatency.Load() {
		return
	}
	if longWork.givesWay = givesWay; givesWay {
		setGroupNice(ordinaryNice)
	} else {
		setGroupNice(lowLatencyNice)
	}
}

// YieldFor gives this process the least weight that there is, to go through so much memory while
// no VM waits for it. If that takes long, it weighs as much as a VM again: a host with no idle
// core must not starve it.
func YieldFor(memory fleet.Bytes) {
	if os.Geteuid() != 0 {
		return // it could not take its weight back
	}
	time.AfterFunc(slowestYielding.Time(memory), func() { ResetWeight(os.Getpid()) })
	setProcessNice(os.Getpid(), leastWeightNice)
}
