package door

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/cgroup"
	"github.com/tallowmere/ferry/internal/system/cores"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file is the agent's part in keeping a door at libvirt's socket.

// restartLoop holds the listener, so clients queue while it replaces a door that has died. File 4 is
// the binary, which an upgrade may have removed since.
const restartLoop = `until (exec -a ` + processName + ` /proc/self/fd/4 "$@"); do sleep 0.05; done`

// Keep starts a door of this binary, and returns once that has had time to stand. An earlier door
// ends when its last client has left. Until ctx ends, Keep starts another door whenever the host
// has libvirt and none. Doors outlive the caller.
func Keep(ctx context.Context, daemon libvirt.Daemon, markers libvirt.Markers, agent Agent, log *slog.Logger) {
	var last launched
	var warned bool
	stopAnswering := func() {}
	renew := func() {
		if _, err := os.Stat(filepath.Dir(string(daemon))); daemon == "" || err != nil || last.serves() {
			return
		}
		stopAnswering()
		answering, stop := context.WithCancel(ctx)
		stopAnswering = stop
		err := cmp.Or(os.MkdirAll(string(daemon.Door()), 0o700), answerDoors(answering, daemon.Door(), agent))
		if err == nil {
			last, err = launch(daemon, markers, func(pid int) error { return detach(ctx, pid) })
		}
		if err != nil && !warned {
			log.Warn("cannot start the door at libvirt's socket", "error", err)
		}
		warned = err != nil
	}
	if renew(); last.socket != "" {
		awaitStanding(daemon)
	}
	go func() {
		for wait.For(ctx, renewalInterval) {
			renew()
		}
	}()
}

// A launched door is one that this process has started.
type launched struct {
	socket string
	ended  chan struct{} // closed once both the door and its loop have
}

// serves does not go by the socket alone, which an earlier door may keep open without accepting.
func (l launched) serves() bool {
	select {
	case <-l.ended:
		return false
	default:
	}
	conn, err := net.Dial("unix", l.socket)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// Start is for a host that is booting. It starts a door in the caller's cgroup, so that no client
// of libvirt's connects before there is one, and returns once that has had time to stand.
func Start(daemon libvirt.Daemon, markers libvirt.Markers) error {
	if err := os.MkdirAll(string(daemon.Door()), 0o700); err != nil {
		return err
	}
	_, err := launch(daemon, markers, func(int) error { return nil })
	if err == nil {
		awaitStanding(daemon)
	}
	return err
}

func awaitStanding(daemon libvirt.Daemon) {
	awaitWhile(startTimeout, func() bool { return daemon.HasSocket() && daemon.Gap() != "" })
}

// listen returns the next door's socket. That is the last door's under a new name, if any process still has it open.
func listen(files libvirt.Door) (listener *os.File, socket string, err error) {
	var last string
	var number int
	if all := files.Sockets(); len(all) > 0 {
		last = all[len(all)-1]
		_, _ = fmt.Sscanf(filepath.Base(last), libvirt.DoorSocketPrefix+"%d", &number) // as written below
		listener = inheritListener(last)
	}
	socket = files.Path(fmt.Sprintf("%s%08d", libvirt.DoorSocketPrefix, number+1))
	if listener != nil && os.Link(last, socket) == nil {
		return listener, socket, nil
	}
	listener.Close()
	fresh, err := net.ListenUnix("unix", &net.UnixAddr{Name: socket})
	if err != nil {
		return nil, "", err
	}
	defer fresh.Close()
	listener, err = fresh.File()
	fresh.SetUnlinkOnClose(err != nil)
	return listener, socket, err
}

// launch starts a door. place is given the first process before that starts any other.
func launch(daemon libvirt.Daemon, markers libvirt.Markers, place func(pid int) error) (launched, error) {
	files := daemon.Door()
	binary, err := os.Open("/proc/self/exe")
	if err != nil {
		return launched{}, err
	}
	defer binary.Close()
	log, err := os.OpenFile(files.Path("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return launched{}, err
	}
	defer log.Close()
	watched, lifeline, err := os.Pipe()
	if err != nil {
		return launched{}, err
	}
	defer lifeline.Close()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer watched.Close()
		_, _ = io.Copy(io.Discard, watched) // nothing is written
	}()
	listener, socket, err := listen(files)
	if err != nil {
		return launched{}, err
	}
	defer listener.Close()
	// The loop begins when its input ends.
	cmd := exec.Command("/bin/bash", "-c", "read; "+restartLoop, "restarter", string(daemon), string(markers), socket)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	cmd.Stderr, cmd.ExtraFiles, cmd.SysProcAttr = log, []*os.File{listener, binary, lifeline}, &unix.SysProcAttr{Setsid: true}
	detached, err := cmd.StdinPipe()
	if err == nil {
		err = cores.Start(cmd)
	}
	if err != nil {
		return launched{}, errors.Join(err, os.Remove(socket))
	}
	defer detached.Close()
	go func() { _ = cmd.Wait() }() // the next renewal finds out
	return launched{socket, ended}, place(cmd.Process.Pid)
}

func detach(ctx context.Context, pid int) error {
	return cgroup.Detach(ctx, cgroup.Group{
		Name:        fmt.Sprint(processName, "-", pid),
		Description: "Ferry's door at libvirt's socket",
		Pids:        []int{pid},
		Stop:        cgroup.Stop{Signal: unix.SIGTERM, Timeout: stopTimeout},
	})
}
