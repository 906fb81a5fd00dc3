// Package door lets Ferry hear of a change to an adopted domain before libvirt makes it.
//
// The door is a process that takes the place of libvirt's read-write socket, and relays every
// connection. It holds back a call that may change an adopted domain until a host that boots the
// domain after this one's death is sure to learn of it. All other calls pass at once, whether or not
// the agent and the store are up. Ferry's own processes connect behind the door, so no move depends on it.
//
// See journal/door.md.
package door

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/oom"
)

const processName = "ferry-door"

// A door and its restart loop have these files. The loop reads the binary from the one between them.
const listenerFile, lifelineFile = 3, 5

// The binary becomes a door if it is run as `ferry-door DAEMON MARKERS SOCKET`.
func init() {
	if len(os.Args) != 4 || os.Args[0] != processName {
		return
	}
	if err := run(libvirt.Daemon(os.Args[1]), libvirt.Markers(os.Args[2]), os.Args[3]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// A door is one process's view of its host.
type door struct {
	daemon    libvirt.Daemon
	files     libvirt.Door
	adoptions libvirt.Adoptions
	images    libvirt.Recorder
	socket    string // its own
}

// run returns once a newer door has replaced this one, or SIGTERM has come, and the last client has left.
func run(daemon libvirt.Daemon, markers libvirt.Markers, socket string) error {
	_ = os.WriteFile("/proc/self/comm", []byte(processName), 0) // only for ps
	_ = oom.SetScore(os.Getpid(), oom.NeverKilled)              // it takes CAP_SYS_RESOURCE
	unix.CloseOnExec(lifelineFile)
	inherited := os.NewFile(listenerFile, "listener")
	listener, err := net.FileListener(inherited)
	if err := errors.Join(err, inherited.Close()); err != nil {
		return err
	}
	adoptions := libvirt.AdoptionsOf(daemon, markers)
	d := &door{daemon, daemon.Door(), adoptions, libvirt.Recorder{Daemon: daemon, Markers: markers, Adoptions: adoptions}, socket}
	ctx, _ := signal.NotifyContext(context.Background(), unix.SIGTERM)
	standing, retire := context.WithCancel(context.Background())
	go func() {
		defer retire()
		d.stand(ctx)
	}()
	d.serve(standing, listener.(*net.UnixListener))
	return nil
}

// serve accepts clients until standing has ended and no more come, and then waits for them to leave. They
// may never stop coming if the next door has the same listener.
func (d *door) serve(standing context.Context, listener *net.UnixListener) {
	var clients sync.WaitGroup
	defer clients.Wait()
	for stood := time.Now(); time.Since(stood) < stopTimeout || standing.Err() == nil; {
		isLastRound := standing.Err() != nil
		if !isLastRound {
			stood = time.Now()
		}
		_ = listener.SetDeadline(time.Now().Add(lookInterval)) // it is open
		switch client, err := listener.AcceptUnix(); {
		case err == nil:
			clients.Go(func() { d.relay(client) })
		case !os.IsTimeout(err):
			slog.Warn("cannot accept a client", "error", err)
			wait.For(context.Background(), lookInterval)
		case isLastRound:
			return
		}
	}
}
