// Package reread hashes the source's whole copy of a VM's memory after a move, in a separate
// process.
//
// That takes seconds on several cores, and no VM waits for it, so it should give way to the host's
// VMs and to the agent's other moves. The kernel shares the cores among groups of processes, so the
// work can give way only from outside the agent's process.
package reread

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/system/cgroup"
	"github.com/tallowmere/ferry/internal/system/cputime"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

const (
	processName = "ferry-reread"

	// detachTimeout bounds the wait for systemd. It is a guess.
	detachTimeout = 2 * time.Second
)

type order struct {
	Size    fleet.Bytes
	Key     keyed.Key
	Threads int
}

type answer struct {
	Digest uint64
	CPU    time.Duration
	Error  string
}

// Digest is pages.DigestRegion, and also returns the other process's CPU time. If that process fails,
// the caller's does the work.
func Digest(ctx context.Context, log *slog.Logger, vm string, region memory.Region, key keyed.Key, threads int) (digest uint64, cpu time.Duration, err error) {
	a, err := delegate(ctx, vm, region.File, order{region.Size, key, threads})
	if err == nil || ctx.Err() != nil {
		return a.Digest, a.CPU, errors.Join(err, ctx.Err())
	}
	log.Warn("cannot check the VM's memory in another process, so the agent does it", "error", err)
	digest, err = pages.DigestRegion(ctx, region, key, threads)
	return digest, 0, err
}

func delegate(ctx context.Context, vm string, file *os.File, o order) (a answer, err error) {
	conn, theirs, err := ipc.Pair()
	if err != nil {
		return a, err
	}
	defer conn.Close()
	cmd := hypervisor.Self(processName, vm)
	cmd.Stdin = theirs
	cmd.SysProcAttr = &unix.SysProcAttr{Setsid: true}
	err = cmd.Start()
	theirs.Close()
	if err != nil {
		return a, err
	}
	defer func() {
		cmd.Process.Kill()
		go cmd.Process.Wait() // which may take long, at its weight
	}()
	defer context.AfterFunc(ctx, conn.Shutdown)()

	detaching, cancel := context.WithTimeout(ctx, detachTimeout)
	defer cancel()
	group := cgroup.Group{
		Name: fmt.Sprint(processName, "-", cmd.Process.Pid), Description: "Ferry's check of " + vm, Pids: []int{cmd.Process.Pid},
		Stop: cgroup.Stop{Signal: unix.SIGKILL, Timeout: detachTimeout},
	}
	if err := cgroup.Detach(detaching, group); err != nil {
		return a, err
	}
	if err := conn.Send(o, file); err != nil {
		return a, err
	}
	if _, err := conn.Receive(&a); err != nil {
		return a, err
	}
	if a.Error != "" {
		return a, errors.New(a.Error)
	}
	return a, nil
}

// Any program that can call Digest can be its other process, as with a keeper.
func init() {
	if os.Args[0] == processName {
		serve(ipc.New(os.Stdin))
		unix.Exit(0)
	}
}

func serve(agent *ipc.Conn) {
	var o order
	files, err := agent.Receive(&o)
	if err != nil || len(files) != 1 {
		return
	}
	go func() {
		_, _ = agent.Receive(new(order)) // returns when the agent has gone
		unix.Exit(0)
	}()
	priority.YieldFor(o.Size)
	var a answer
	a.Digest, err = pages.DigestRegion(context.Background(), memory.Region{File: files[0], Size: o.Size}, o.Key, o.Threads)
	if err != nil {
		a.Error = err.Error()
	}
	a.CPU = cputime.OfProcess()
	_ = agent.Send(a) // the agent may have gone
}
