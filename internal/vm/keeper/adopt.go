package keeper

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// Each keeper has two files in Config.Dir: its socket, and beside it the spec of
// its VM. The spec tells an agent which VM a keeper holds when the keeper cannot.
// It is written before the socket and removed after it.
const socketSuffix, specSuffix = ".keeper", ".spec"

func specFile(socket string) string { return strings.TrimSuffix(socket, socketSuffix) + specSuffix }

func writeSpec(socket string, spec fleet.Spec) error {
	text, err := json.Marshal(spec)
	if err != nil {
		return err
	}
	return os.WriteFile(specFile(socket), text, 0o600)
}

// removeFiles may fail: the next agent finds that the keeper has ended, and tries again.
func removeFiles(socket string) {
	if err := os.Remove(socket); err == nil || errors.Is(err, os.ErrNotExist) {
		_ = os.Remove(specFile(socket))
	}
}

// An Orphan is a keeper that an earlier agent left, and that has not answered yet.
// Its copy may be behind any gate, or may have ended.
type Orphan struct {
	Socket string

	// Spec is zero if the agent that left the keeper was too old to write it down.
	Spec fleet.Spec

	stray *ipc.Server // nil if the keeper was found by its socket
}

func orphanAt(socket string) Orphan {
	o := Orphan{Socket: socket}
	if text, err := os.ReadFile(specFile(socket)); err != nil || json.Unmarshal(text, &o.Spec) != nil {
		o.Spec = fleet.Spec{}
	}
	return o
}

// Orphans lists the keepers in dir, without waiting for any of them.
func Orphans(dir string) ([]Orphan, error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, fmt.Errorf("look for keepers: %w", err)
	}
	var orphans []Orphan
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		switch filepath.Ext(path) {
		case socketSuffix:
			orphans = append(orphans, orphanAt(path))
		case specSuffix:
			socket := strings.TrimSuffix(path, specSuffix) + socketSuffix
			if _, err := os.Lstat(socket); errors.Is(err, os.ErrNotExist) {
				removeFiles(socket)
			}
		}
	}
	return orphans, nil
}

// Strays lists the keepers that hold one of these TAPs and are not among the known ones. Their
// files are in another directory than the agent's, or have been deleted.
func Strays(taps []string, known []Orphan) (strays []Orphan, err error) {
	servers, err := ipc.FindServers(processName)
	for _, server := range servers {
		holdsOne := slices.ContainsFunc(server.TAPs, func(tap string) bool { return slices.Contains(taps, tap) })
		isKnown := slices.ContainsFunc(known, func(o Orphan) bool { return filepath.Base(o.Socket) == filepath.Base(server.Path) })
		if !holdsOne || isKnown {
			server.Close()
			continue
		}
		o := orphanAt(server.Path)
		o.stray = server // whose files the collector closes
		strays = append(strays, o)
	}
	return strays, err
}

func (o Orphan) dial() (*ipc.Conn, error) {
	if o.stray != nil {
		return o.stray.Dial()
	}
	return ipc.Dial(o.Socket)
}

// Adopt takes hold of the orphan's copy, and waits for as long as the keeper is
// stuck. Whoever held the copy before is cut off, and what it had asked and the
// keeper had not yet read is never done.
//
// ErrGone means that the keeper has ended, and the copy with it. After any other
// error the copy may still exist, and Adopt may be called again.
func (o Orphan) Adopt() (*Copy, error) {
	conn, err := o.dial()
	if errors.Is(err, unix.ECONNREFUSED) || errors.Is(err, os.ErrNotExist) {
		removeFiles(o.Socket)
		return nil, ErrGone
	} else if err != nil {
		return nil, err
	}
	t, g, shared, err := receiveGreeting(conn)
	if err != nil {
		conn.Close()
	}
	if errors.Is(err, ErrGone) {
		return nil, fmt.Errorf("the keeper at %s hung up", o.Socket) // which does not prove that it has ended
	} else if err != nil {
		return nil, err
	}
	return newCopy(t, g, shared), nil
}

// Upgrade does for an adopted copy what an older agent did not do at its launch: it
// writes the spec down, and moves the copy out of the agent's cgroup.
func (o Orphan) Upgrade(ctx context.Context, c *Copy) error {
	if o.Spec.Name != "" || o.stray != nil {
		return nil
	}
	// The kernel gives the number of a pidfd's process nowhere else before Linux 6.13.
	info, err := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", ipc.Descriptor(c.keeper)))
	if err != nil {
		return err
	}
	var pid int
	_, number, _ := strings.Cut(string(info), "\nPid:")
	if _, err := fmt.Sscan(number, &pid); err != nil {
		return fmt.Errorf("find the keeper's process: %w", err)
	}
	if err := detach(ctx, c.spec.Name, pid, c.Memory().Pid); err != nil {
		return err
	}
	return writeSpec(o.Socket, c.spec)
}
