package keeper

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/cgroup"
	"github.com/tallowmere/ferry/internal/system/cores"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// Config is how a host keeps its VMs.
type Config struct {
	Dir     string // holds the keepers' sockets; only the agent may enter it
	Witness string // if set, hypervisors record here when their guests ran

	// StopNotes must outlast a reboot of the host.
	StopNotes StopNotes

	// GuestDirs are the only places from which guests' files may be opened.
	GuestDirs guestfile.Dirs
}

// Launch starts a keeper and its hypervisor. A staged copy has untouched holes
// for memory; any other has booted and is running. The caller still owns tap.
// If ctx ends first, the copy is killed. So is a staged copy that is slow: see SlowLaunch.
func Launch(ctx context.Context, config Config, spec fleet.Spec, label []byte, tap *os.File, staged bool) (*Copy, error) {
	return LaunchOn(ctx, config, spec, label, tap, staged, nil)
}

// LaunchOn is Launch, but can give a staged copy the memory that Discard has left
// of an earlier one. The caller still owns that file too.
func LaunchOn(ctx context.Context, config Config, spec fleet.Spec, label []byte, tap *os.File, staged bool, memory *os.File) (*Copy, error) {
	if err := Admit(spec, config.GuestDirs); err != nil {
		return nil, err
	}
	if err := config.Stops().Remove(spec.Name); err != nil {
		return nil, fmt.Errorf("launch %s: remove the note of its last shutdown: %w", spec.Name, err)
	}
	if ctx.Err() != nil { // the storage may have taken any time
		return nil, fmt.Errorf("launch %s: %w", spec.Name, context.Cause(ctx))
	}
	socket := filepath.Join(config.Dir, rand.Text()[:10]+socketSuffix)
	c, err := launch(ctx, tap, order{
		Machine:   hypervisor.Machine{Spec: spec, Staged: staged, Memory: memory, Witness: config.Witness, Dir: config.Dir, GuestDirs: config.GuestDirs},
		Label:     label,
		Socket:    socket,
		StopNotes: config.StopNotes,
	})
	if err != nil {
		removeFiles(socket)
		return nil, fmt.Errorf("launch %s: %w", spec.Name, err)
	}
	return c, nil
}

func launch(ctx context.Context, tap *os.File, o order) (*Copy, error) {
	// The files come first, so that no keeper ever exists which the next
	// agent would not find.
	listener, err := listen(o)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	file, err := createStateFile(beside(o.Socket, stateSuffix))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	conn, err := ipc.Dial(o.Socket)
	if err != nil {
		return nil, err
	}
	files := []*os.File{tap, listener, file.File}
	if o.Machine.Memory != nil {
		files = append(files, o.Machine.Memory)
	}
	cmd := hypervisor.Self(ProcessName, o.Machine.Spec.Name)
	orders, err := spawn(ctx, cmd, o, files...)
	listener.Close()
	if err != nil {
		conn.Close()
		return nil, err
	}
	orders.Close()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	if o.Machine.Staged {
		go limitLaunch(ctx, cmd.Process, giveUp)
	}
	t, g, shared, err := awaitGreeting(ctx, cmd.Process, conn, false)
	if err != nil {
		endFailedLaunch(file, o.Machine.Spec.Name)
		return nil, err
	}
	return newCopy(t, g, shared), nil
}

// endFailedLaunch returns only once the hypervisor of a launch whose keeper has been killed is known to
// have ended. A guest outlives its keeper, and a caller takes a failed launch to have left none, so
// no time limit would be safe. Until then the launch is under way, and keeps its room and its files.
func endFailedLaunch(file stateFile, vm string) {
	for warned := false; ; warned = true {
		s, booted, err := file.read()
		if booted {
			err = s.Store.kill()
		}
		if err == nil {
			return
		} else if !warned {
			slog.Error("cannot yet end the guest of a boot that has failed, and will keep trying", "vm", vm, "error", err)
		}
		time.Sleep(successorRetryInterval)
	}
}

// spawn starts a keeper, and gives it its order once it is out of the agent's
// cgroup. So its hypervisor and the VM's memory are never in there.
func spawn(ctx context.Context, cmd *exec.Cmd, o order, files ...*os.File) (orders *ipc.Conn, err error) {
	orders, theirs, err := ipc.Pair()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	cmd.Stdin = theirs
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	cmd.SysProcAttr = &unix.SysProcAttr{Setsid: true}
	if err := cores.Start(cmd); err != nil {
		orders.Close()
		return nil, err
	}
	if err = detach(ctx, cmd.Args[1], cmd.Process.Pid); err == nil {
		err = orders.Send(o, files...)
	}
	if err != nil {
		orders.Close()
		cmd.Process.Kill()
		_ = cmd.Wait() // it was killed
		return nil, err
	}
	return orders, nil
}

// awaitGreeting is receiveGreeting for a keeper that has just been spawned. It kills one that fails, or is too late.
//
// A successor that has greeted is tied to even then, and is replaced in turn. A previousKeeper's
// successor may have changed its disk's path since, which only its own will says.
func awaitGreeting(ctx context.Context, keeper *os.Process, conn *ipc.Conn, isSuccessor bool) (t tie, g greeting, shared []*os.File, err error) {
	spare := context.AfterFunc(ctx, func() { keeper.Kill() })
	t, g, shared, err = receiveGreeting(conn)
	if !spare() && (err != nil || !isSuccessor) {
		err = context.Cause(ctx)
	}
	if err != nil {
		keeper.Kill()
		keeper.Wait()
		t.conn = conn
		t.Close()
		ipc.CloseAll(shared)
		return tie{}, g, nil, err
	}
	go reap(keeper)
	return t, g, shared, nil
}

// neededByGuests are the systemd units that must last until a host's guests have shut down,
// and the ledger has been told.
var neededByGuests = []string{"ferry-agent.service", "ferry-store.service", "network-online.target", "network.target", "remote-fs.target", "local-fs.target"}

// detach moves a copy's processes, of which the keeper is the first, out of the
// agent's cgroup.
func detach(ctx context.Context, vm string, pids ...int) error {
	err := cgroup.Detach(ctx, cgroup.Group{
		Name:        fmt.Sprintf("ferry-vm-%.40s-%d", vm, pids[0]),
		Description: "Ferry VM " + vm,
		Pids:        pids,
		Stop:        cgroup.Stop{Signal: hostShutdownSignal, Timeout: hostShutdownGrace + hostShutdownMargin, Before: neededByGuests},
	})
	if err != nil {
		return fmt.Errorf("move the keeper out of the agent's cgroup: %w", err)
	}
	return nil
}

// reap collects a keeper when it ends, without holding a thread until then.
func reap(keeper *os.Process) {
	if fd, err := unix.PidfdOpen(keeper.Pid, unix.PIDFD_NONBLOCK); err == nil {
		handle := os.NewFile(uintptr(fd), "keeper")
		awaitExit(handle)
		handle.Close()
	}
	keeper.Wait()
}

// receiveGreeting waits for the keeper to present its copy, and returns the memfd, the userfaultfd and
// the TAP as shared.
func receiveGreeting(conn *ipc.Conn) (t tie, g greeting, shared []*os.File, err error) {
	files, err := conn.Receive(&g)
	switch {
	case errors.Is(err, io.EOF):
		err = ErrGone
	case err == nil && g.Error != "":
		err = fmt.Errorf("%s; %w", g.Error, ErrGone)
	case err == nil && len(files) < 4, err == nil && (g.Agent != 0 || g.HasLocker) && len(files) < 5:
		err = fmt.Errorf("only %d of the keeper's files arrived (raise the agent's limit on open files)", len(files))
	}
	if err != nil {
		ipc.CloseAll(files)
		return tie{}, g, nil, err
	}
	t = tie{conn: conn, keeper: files[3], agent: g.Agent}
	switch {
	case g.Agent != 0:
		t.state = stateFile{files[4]}
	case g.HasLocker:
		t.previous = newPreviousKeeper(t.keeper, files[4])
	default:
		t.previous = new(previousKeeper)
	}
	return t, g, files[:3], nil
}

func newCopy(t tie, g greeting, shared []*os.File) *Copy {
	c := &Copy{spec: g.Spec, tap: shared[2], gone: make(chan struct{}), old: t.previous != nil, tooOld: g.Agent == 0 && !g.HasLocker}
	c.open, c.letGo = context.WithCancel(context.Background())
	c.memory.Store(&memory.Region{File: shared[0], Faults: shared[1], Pid: g.Pid, Base: g.Base, Size: g.Spec.Memory, HugePages: g.HugePages, KVM: g.Spec.Guest.Accelerator == fleet.KVM})
	c.tieTo(t)
	return c
}

// awaitExit waits for the process of a non-blocking pidfd to end. It returns
// false if the pidfd is closed first.
func awaitExit(handle *os.File) bool {
	raw, err := handle.SyscallConn()
	return err == nil && raw.Read(func(fd uintptr) bool { return ipc.Await(int(fd), time.Now()) }) == nil
}
