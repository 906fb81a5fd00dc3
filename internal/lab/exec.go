package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/testbed"
)

// execSocket is where a lab that is up takes requests. A port lasts for as long as
// the connection that asked for it.
const execSocket = sandbox.RunDir + "/exec"

// A request is for a port, unless it names nodes whose power is to be set.
type request struct {
	Tenant, Host string

	Nodes        []string
	On, ShutDown bool
}

type portReply struct {
	Netns string // as the sandbox sees it
	Error string
}

// stayUp boots the fleet, leaves it to the operator, and lends ports.
func stayUp(ctx context.Context, bed *testbed.Testbed, box *sandbox.Inside) error {
	if err := bed.Boot(ctx); err != nil {
		return err
	}
	if err := bed.AwaitGuests(ctx); err != nil {
		return err
	}
	if err := bed.UseStorage(ctx); err != nil {
		return err
	}
	listener, err := net.Listen("unix", execSocket)
	if err != nil {
		return err
	}
	log, err := bed.Local.OpenLog("lab")
	if err != nil {
		return err
	}
	if err := box.Detach(log); err != nil {
		return err
	}
	// From here a daemon that dies ends nothing: the operator may have killed it.
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go serve(context.WithoutCancel(ctx), bed, conn)
	}
}

func serve(ctx context.Context, bed *testbed.Testbed, conn net.Conn) {
	defer conn.Close()
	var request request
	if json.NewDecoder(conn).Decode(&request) != nil {
		return
	}
	reply := func(r portReply) { _ = json.NewEncoder(conn).Encode(r) } // the borrower may have gone
	if len(request.Nodes) > 0 {
		var outcome portReply
		if err := setPower(bed, request.Nodes, request.On, request.ShutDown); err != nil {
			outcome.Error = err.Error()
		}
		reply(outcome)
		return
	}
	opening, cancel := context.WithTimeout(ctx, portTimeout)
	defer cancel()
	p, err := bed.OpenPort(opening, request.Tenant, request.Host)
	if err != nil {
		reply(portReply{Error: err.Error()})
		return
	}
	awaitReturnRoute(opening, bed, p)
	reply(portReply{Netns: bed.Local.PortPath(p.Host.Name, p.Spec.Name)})

	_, _ = io.Copy(io.Discard, conn) // until the connection ends, however it does
	closing, cancel := context.WithTimeout(ctx, portTimeout)
	defer cancel()
	if err := bed.ClosePort(closing, p); err != nil {
		slog.Warn("a port was left open", "port", p.Spec.Name, "error", err)
	}
}

// awaitReturnRoute gives the hosts a moment to learn of a new port, so that the
// answers to its very first packets find their way.
func awaitReturnRoute(ctx context.Context, bed *testbed.Testbed, p *testbed.Port) {
	ctx, cancel := context.WithTimeout(ctx, portRouteTimeout)
	defer cancel()
	if entry, err := bed.Ledger.VM(ctx, p.Spec.Name); err == nil {
		_ = bed.Local.AwaitKernelRoutes(ctx, []fleet.VM{entry.VM}) // a host whose agent is dead never will
	}
}

// Exec replaces this process by a program on the tenant's network at a host of
// the lab in dir. It returns only if it fails.
func Exec(dir, tenant, host string, argv []string) error {
	program, err := exec.LookPath(argv[0])
	if err != nil {
		return err
	}
	box, conn, err := reach(dir)
	if err != nil {
		return err
	}
	defer conn.Close()
	netns, err := ask(conn, request{Tenant: tenant, Host: host})
	if err != nil {
		return err
	}

	// The program inherits the connection, so the port goes when it has ended.
	held, err := conn.File()
	if err != nil {
		return err
	}
	defer held.Close()
	if _, err := unix.FcntlInt(held.Fd(), unix.F_SETFD, 0); err != nil {
		return err
	}
	ns, err := os.Open(box.Path(netns))
	if err != nil {
		return err
	}
	defer ns.Close()
	runtime.LockOSThread()
	if err := unix.Setns(int(ns.Fd()), unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("enter the tenant's network: %w", err)
	}
	return fmt.Errorf("run %s: %w", program, unix.Exec(program, argv, os.Environ()))
}

func reach(dir string) (*sandbox.Sandbox, *net.UnixConn, error) {
	box, err := sandbox.Find(dir)
	if err != nil {
		return nil, nil, err
	} else if box == nil {
		return nil, nil, fmt.Errorf("no lab is up in %s\n  try: ferry lab up FILE", dir)
	}
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: box.Path(execSocket)})
	if err != nil {
		return nil, nil, fmt.Errorf("reach the lab in %s: %w (is it still starting, or playing a scenario?)", dir, err)
	}
	return box, conn, nil
}

func ask(conn net.Conn, request request) (netns string, err error) {
	var reply portReply
	if err = json.NewEncoder(conn).Encode(request); err == nil {
		err = json.NewDecoder(conn).Decode(&reply)
	}
	if err != nil {
		return "", fmt.Errorf("ask the lab: %w", err)
	}
	if reply.Error != "" {
		return "", errors.New(reply.Error)
	}
	return reply.Netns, nil
}
