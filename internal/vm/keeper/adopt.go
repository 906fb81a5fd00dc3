package keeper

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// An Orphan is a copy that an earlier agent left, and whose keeper has not answered yet.
// It may be behind any gate, or may have ended.
type Orphan struct {
	Socket string

	// Spec is zero if the keeper's files have been deleted.
	Spec fleet.Spec
}

func orphanAt(socket string) Orphan {
	o := Orphan{Socket: socket}
	if text, err := os.ReadFile(beside(socket, specSuffix)); err != nil || json.Unmarshal(text, &o.Spec) != nil {
		o.Spec = fleet.Spec{}
	}
	return o
}

// Orphans lists the copies in dir, without waiting for any of them.
func Orphans(dir string) ([]Orphan, error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, fmt.Errorf("look for keepers: %w", err)
	}
	var orphans []Orphan
	for _, file := range files { // which are sorted, so a copy's are together
		socket := beside(filepath.Join(dir, file.Name()), socketSuffix)
		isListed := len(orphans) > 0 && orphans[len(orphans)-1].Socket == socket
		if !isListed && slices.Contains([]string{socketSuffix, stateSuffix, specSuffix}, filepath.Ext(file.Name())) {
			orphans = append(orphans, orphanAt(socket))
		}
	}
	return orphans, nil
}

// Strays lists the keepers that hold one of these TAPs and are not among the known ones. Their
// files are in another directory than the agent's, or have been deleted.
func Strays(taps []string, known []Orphan) (strays []Orphan, err error) {
	servers, err := ipc.FindServers(ProcessName)
	for _, server := range servers {
		holdsOne := slices.ContainsFunc(server.TAPs, func(tap string) bool { return slices.Contains(taps, tap) })
		isKnown := slices.ContainsFunc(known, func(o Orphan) bool { return filepath.Base(o.Socket) == filepath.Base(server.Path) })
		if holdsOne && !isKnown {
			strays = append(strays, orphanAt(server.Path))
		}
		server.Close()
	}
	return strays, err
}

// dial also reaches a keeper whose socket has been deleted.
func (o Orphan) dial() (*ipc.Conn, error) {
	conn, err := ipc.Dial(o.Socket)
	if !errors.Is(err, os.ErrNotExist) {
		return conn, err
	}
	servers, unlisted := ipc.FindServers(ProcessName)
	err = cmp.Or(unlisted, err)
	for _, server := range servers {
		if server.Path == o.Socket && conn == nil {
			conn, err = server.Dial()
		}
		server.Close()
	}
	return conn, err
}

// Adopt takes hold of the orphan's copy, and waits for as long as the keeper is
// stuck. Whoever held the copy before is cut off, and what it had asked and the
// keeper had not yet read is never done. A keeper that has died is replaced.
//
// ErrGone means that the copy has ended. After any other
// error the copy may still exist, and Adopt may be called again.
func (o Orphan) Adopt() (*Copy, error) {
	t, g, shared, err := o.join(context.Background())
	switch {
	case errors.Is(err, unix.ECONNREFUSED), errors.Is(err, os.ErrNotExist):
		return o.replaceKeeper()
	case err != nil:
		return nil, err
	}
	c := newCopy(t, g, shared)
	_ = c.EndTracking() // the supervisor's keeper cannot tell that its agent is new; a stuck keeper hears this later
	return c, nil
}

// join connects to a keeper that runs, and waits for its greeting until ctx ends.
func (o Orphan) join(ctx context.Context) (t tie, g greeting, shared []*os.File, err error) {
	conn, err := o.dial()
	if err != nil {
		return t, g, nil, err
	}
	defer context.AfterFunc(ctx, conn.Shutdown)()
	if t, g, shared, err = receiveGreeting(conn); err != nil {
		conn.Close()
	}
	if errors.Is(err, ErrGone) {
		err = fmt.Errorf("the keeper at %s hung up", o.Socket) // which does not prove that it has ended
	}
	return t, g, shared, err
}

// replaceKeeper is Adopt for a copy whose socket has no keeper.
func (o Orphan) replaceKeeper() (*Copy, error) {
	var s state
	var found bool
	file, err := openStateFile(beside(o.Socket, stateSuffix))
	if err == nil {
		defer file.Close()
		s, found, err = file.read()
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	if !found {
		removeFiles(o.Socket)
		return nil, ErrGone
	}
	t, g, shared, err := tie{state: file}.startSuccessor(context.Background(), s.Order.Machine.Spec.Name, s.Store.Pid)
	if err != nil { // which is no ErrGone, since only the state file can prove that
		return nil, fmt.Errorf("the keeper at %s has died, and another has not taken over: %v", o.Socket, err)
	}
	return newCopy(t, g, shared), nil
}
