package domain

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// GatherStrays finds the keepers whose notes are in another directory, or have been deleted, and
// puts their notes where Orphans looks. After an error, a domain may be Ferry's although it has no note.
func (c Config) GatherStrays() error {
	unmanaged := c.Unmanaged()
	if c.Dir == "" || len(unmanaged) == 0 {
		return nil
	}
	keepers, err := ipc.FindServers(processName)
	for _, stray := range keepers {
		defer stray.Close()
		if len(stray.Args) != 3 {
			continue
		}
		name := stray.Args[1]
		if c.Holds(name) || !slices.ContainsFunc(unmanaged, func(d libvirt.Active) bool { return d.Name == name }) {
			continue
		}
		if failure := c.gather(stray, files(stray.Args[2])); failure != nil {
			err = errors.Join(err, fmt.Errorf("the keeper of the domain %s has no note in %s: %w", name, c.Dir, failure))
		}
	}
	return err
}

// gather ends a keeper once its note is written. That does the guest no harm, and Adopt starts another.
func (c Config) gather(stray *ipc.Server, theirs files) error {
	if err := errors.Join(os.MkdirAll(c.Dir, 0o700), os.MkdirAll(filepath.Dir(string(theirs)), 0o700)); err != nil {
		return err
	}
	if _, err := theirs.read(); err != nil {
		if err := makeWriteNote(stray); err != nil {
			return err
		}
	}
	if !stray.Kill() {
		return errors.New("its process does not end")
	}
	n, err := theirs.read()
	if errors.Is(err, os.ErrNotExist) {
		return nil // the copy has ended meanwhile
	}
	if err != nil {
		return err
	}
	n.Config.Dir = c.Dir
	ours := c.filesOf(n.Spec.Name)
	if err := ours.write(n); err != nil {
		return err
	}
	if !sameFile(ours.note(), theirs.note()) {
		return os.Remove(theirs.note())
	}
	return nil
}

// makeWriteNote greets a keeper as a new agent, which it notes down before it answers.
func makeWriteNote(stray *ipc.Server) error {
	conn, err := stray.Dial()
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := conn.Send(request{Op: opHold}); err != nil {
		return err
	}
	if !ipc.AwaitFor(conn.Fd(), replyTimeout) {
		return errors.New("it does not answer")
	}
	var r reply
	if _, err := conn.Receive(&r); err != nil {
		return err
	}
	return r.err()
}

func sameFile(a, b string) bool {
	first, errA := os.Stat(a)
	second, errB := os.Stat(b)
	return errA == nil && errB == nil && os.SameFile(first, second)
}
