package keeper

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

const deputyName = "ferry-deputy"

// A deputy is a process that holds a keeper's will while there is no agent. Its order to inherit
// waits unread on its standard input. When the keeper dies and so hangs up, it becomes the next keeper.
type deputy struct {
	due     time.Time // when to start one; zero if there is one, or none is wanted
	started time.Time
	process *os.Process
	orders  *ipc.Conn
}

// wait is how long from now no deputy need be started.
func (d *deputy) wait(now time.Time) time.Duration {
	if d.due.IsZero() {
		return fleet.Forever
	}
	return d.due.Sub(now)
}

func (d *deputy) dismiss() {
	if d.process != nil {
		d.process.Kill()
		d.orders.Close()
	}
	*d = deputy{}
}

// hangUp is what to poll for the deputy's death.
func (d *deputy) hangUp() unix.PollFd {
	if d.process == nil {
		return ipc.Readable(-1)
	}
	return ipc.Readable(d.orders.Fd()) // a deputy writes nothing
}

// loseDeputy has another one started at once, unless this one has only just been.
func (k *keeper) loseDeputy() {
	due := k.deputy.started.Add(deputyRetryInterval)
	k.testament.close()
	k.deputy.dismiss()
	k.deputy.due = due
}

// loseAgent is for a connection that has failed. An agent that has not hung up still watches this
// keeper, and will take its death for the copy's. So no deputy may take over then.
func (k *keeper) loseAgent(cause error) {
	k.dropAgent()
	if hungUp(cause) && k.gate.state != fleet.Staged {
		k.deputy.due = time.Now() // until there is one, the guest would die with this keeper
	}
}

// appointDeputy is tried again if it fails.
func (k *keeper) appointDeputy() {
	k.deputy.due = time.Now().Add(deputyRetryInterval)
	locker, err := ipc.NewLocker()
	if err != nil {
		return
	}
	orders, theirs, err := ipc.Pair()
	if err != nil {
		locker.Close()
		return
	}
	defer theirs.Close()
	cmd := hypervisor.Self(deputyName, k.machine.Spec.Name)
	cmd.Args = append(cmd.Args, strconv.Itoa(k.driver.Memory().Pid)) // as in replaceKeeper
	cmd.Stdin = theirs
	if err = orders.Send(order{Inherit: true}, locker.File()); err == nil {
		priority.ResetThread() // or the deputy would start at real-time priority
		err = cmd.Start()
		priority.SetRealtime()
	}
	if err != nil {
		locker.Close()
		orders.Close()
		return
	}
	go reap(cmd.Process)
	k.testament.locker = locker
	k.deputy = deputy{started: time.Now(), process: cmd.Process, orders: orders}
}

// deputize is the life of a deputy. It returns only if it cannot become a keeper.
func deputize() {
	ignoreStraySignals()
	for hangUp := []unix.PollFd{{Fd: int32(unix.Stdin)}}; hangUp[0].Revents == 0; {
		ipc.Poll(hangUp, time.Hour)
	}
	_ = unix.Exec("/proc/self/exe", append([]string{processName}, os.Args[1:]...), os.Environ())
}
