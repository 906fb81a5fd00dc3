package domain

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/cgroup"
)

// A freezer is the file of a cgroup that stops QEMU's main thread, whatever signals it gets. SIGKILL
// still ends it. The empty freezer does nothing.
//
// Where libvirt has given that thread no cgroup of version 2, the keeper makes one for each move. That
// lies within the cgroup that QEMU was in, so all limits and accounts still apply. It has the shape of
// libvirt's: a cgroup for the process, and in it one for threads, named emulator.
type freezer string

// ownCgroupPrefix begins the names of the cgroups that keepers make.
const ownCgroupPrefix = "ferry-moving-"

// emulatorCgroup is libvirt's name for the cgroup of QEMU's main thread.
const emulatorCgroup = "emulator"

func freezerOf(qemu process) freezer {
	dir, err := cgroup.DirOf(qemu.Pid)
	if err != nil {
		return ""
	}
	return freezerIn(dir)
}

// freezerIn takes only a keeper's cgroup, or the one that libvirt makes for some threads of a domain.
// Any other may hold libvirtd and the keeper too, as that of a container with the same name would.
func freezerIn(dir string) freezer {
	f := freezer(filepath.Join(dir, "cgroup.freeze"))
	kind, _ := os.ReadFile(filepath.Join(dir, "cgroup.type")) // the machine's own has none
	if f.isOwn() || filepath.Base(dir) == emulatorCgroup && string(kind) == "threaded\n" {
		return f
	}
	return ""
}

func (f freezer) dir() string { return filepath.Dir(string(f)) }
func (f freezer) isOwn() bool { return f.ownDir() != "" }

// ownDir returns the cgroup that a keeper has made for the freezer, if one has.
func (f freezer) ownDir() string {
	dir := strings.TrimSuffix(f.dir(), "/"+emulatorCgroup)
	if !strings.HasPrefix(filepath.Base(dir), ownCgroupPrefix) {
		return ""
	}
	return dir
}

// freezableCgroup returns the cgroup of a QEMU, if a keeper could freeze that or make another in it.
func freezableCgroup(pid int) (dir string, err error) {
	if dir, err = cgroup.DirOf(pid); err == nil {
		err = os.NewSyscallError("write to "+dir, unix.Access(dir, unix.W_OK))
	}
	if err != nil {
		return "", fmt.Errorf("no cgroup could keep the domain's old copy from running after a move: %w", err)
	}
	return dir, nil
}

// provideFreezer returns QEMU's freezer, and makes one if it has none. The kernel can take tens of
// milliseconds for that, so it must not be done in a pause.
func provideFreezer(qemu process) (freezer, error) {
	parent, err := freezableCgroup(qemu.Pid)
	if err != nil || freezerIn(parent) != "" {
		return freezerIn(parent), err
	}
	removeAbandonedCgroups(parent)
	dir, err := os.MkdirTemp(parent, ownCgroupPrefix)
	if err != nil {
		return "", fmt.Errorf("make a cgroup for the domain's QEMU: %w", err)
	}
	emulator := filepath.Join(dir, emulatorCgroup)
	err = os.Mkdir(emulator, 0o700)
	if err == nil {
		err = os.WriteFile(filepath.Join(emulator, "cgroup.type"), []byte("threaded"), 0)
	}
	if err == nil {
		err = moveToCgroup(qemu, emulator)
	}
	if err != nil {
		return "", errors.Join(fmt.Errorf("give the domain's QEMU a cgroup: %w", err), removeOwnCgroup(dir))
	}
	return freezerIn(emulator), nil
}

// removeOwnCgroup fails if the cgroup has a process.
func removeOwnCgroup(dir string) error {
	_ = os.Remove(filepath.Join(dir, emulatorCgroup)) // if this stays, so does its parent
	return os.Remove(dir)
}

// spare takes some threads out of the freezer, into the cgroup of their process. unspare puts them back.
func (f freezer) spare(threads []int) error   { return f.moveThreads(threads, "..") }
func (f freezer) unspare(threads []int) error { return f.moveThreads(threads, ".") }

func (f freezer) moveThreads(threads []int, to string) error {
	if filepath.Base(f.dir()) != emulatorCgroup {
		return errors.New("the domain has no cgroup for threads")
	}
	for _, thread := range threads {
		err := os.WriteFile(filepath.Join(f.dir(), to, "cgroup.threads"), []byte(strconv.Itoa(thread)), 0)
		if err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}

func moveToCgroup(qemu process, dir string) error {
	return os.WriteFile(filepath.Join(dir, "cgroup.procs"), []byte(strconv.Itoa(qemu.Pid)), 0)
}

// removeAbandonedCgroups is for those whose QEMU has ended while it had no keeper.
func removeAbandonedCgroups(parent string) {
	children, _ := os.ReadDir(parent) // the next move tries again
	for _, child := range children {
		if made, err := child.Info(); err == nil && strings.HasPrefix(child.Name(), ownCgroupPrefix) && time.Since(made.ModTime()) > time.Minute {
			_ = removeOwnCgroup(filepath.Join(parent, child.Name())) // it may be in use
		}
	}
}

// remove undoes provideFreezer. The process is zero if it has ended.
func (f freezer) remove(qemu process) error {
	if !f.isOwn() {
		return f.set(false) // libvirt may leave its cgroup behind, and use it again
	}
	if qemu != (process{}) {
		if err := moveToCgroup(qemu, filepath.Dir(f.ownDir())); err != nil {
			return err
		}
	}
	return removeOwnCgroup(f.ownDir())
}

func (f freezer) isFrozen() bool {
	state, _ := os.ReadFile(string(f)) // the cgroup goes with its QEMU
	return string(state) == "1\n"
}

func (f freezer) set(frozen bool) error {
	if f == "" || f.isFrozen() == frozen {
		return nil
	}
	state := "0"
	if frozen {
		state = "1"
	}
	if err := os.WriteFile(string(f), []byte(state), 0); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// removeFreezer is for a guest that stays here, or whose QEMU has ended.
func (k *domainKeeper) removeFreezer() {
	k.mu.Lock()
	f, qemu := k.freezer, k.note.QEMU
	if k.qemuGone {
		qemu = process{}
	}
	if f.isOwn() {
		k.freezer = ""
	}
	k.mu.Unlock()
	_ = f.remove(qemu) // a cgroup that stays does no harm, and the next move uses it
}
