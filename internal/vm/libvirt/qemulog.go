package libvirt

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/namespace"
)

// This file makes a running QEMU write an ImageLog.

type loggingQEMU struct {
	thisHost
	domain virt.Domain
	pid    int
}

// start makes a log at a path that is free, and has QEMU write the mark there.
func (q loggingQEMU) start(path, mark string) error {
	// QEMU has only one log. If its command line names one, as in a lab, that one has to serve.
	var err error
	if own := ownLog(q.pid); own != "" {
		err = q.user.look(func() error { return os.Symlink(own, path) })
	} else if slices.ContainsFunc(argumentsOf(q.pid), isLogOption) {
		err = errors.New("QEMU's command line has it log other things, each of which would then wait for shared storage")
	} else {
		err = q.redirect(path)
	}
	if err != nil {
		return err
	}
	if err := q.writeThrough(path); err != nil {
		return fmt.Errorf("make QEMU write %s without a cache: %w", path, err)
	}
	if err := q.trace(true); err != nil {
		return err
	}
	// QEMU logs this, and then refuses it. The daemon first finishes a snapshot that it has begun.
	order := fmt.Sprintf(`{"execute": "blockdev-add", "arguments": {"driver": "file", "node-name": "ferry-mark", "filename": %q}}`, markPrefix+mark)
	_, err = q.conn.QEMUDomainMonitorCommand(q.domain, order, 0)
	return err
}

// stop undoes start. QEMU would wait for stalled storage as it closes the log, so that step is optional.
func (q loggingQEMU) stop(name string, closeLog bool) error {
	if err := q.trace(false); err != nil || !closeLog || ownLog(q.pid) != "" || slices.ContainsFunc(argumentsOf(q.pid), isLogOption) {
		return err
	}
	if path := q.mountPoint(name); path != "" {
		_ = namespace.InsideMounts(q.pid, func() error { return unix.Unmount(path, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW) }) // start may have failed before it
	}
	return q.open(os.DevNull)
}

func (q loggingQEMU) trace(enable bool) error {
	for _, event := range switchEvents {
		order := fmt.Sprintf(`{"execute": "trace-event-set-state", "arguments": {"name": %q, "enable": %t}}`, event, enable)
		if err := q.conn.askQEMU(q.domain, order, new(struct{})); err != nil {
			return err
		}
	}
	return nil
}

func argumentsOf(pid int) []string {
	process, _ := procfs.NewProc(pid) // it may have ended
	arguments, _ := process.CmdLine()
	return arguments
}

func isLogOption(argument string) bool {
	return argument == "-d" || argument == "-trace" || argument == "--trace"
}

// ownLog is the file of QEMU's option -D, or empty. QEMU puts its process ID in place of a %d.
func ownLog(pid int) string {
	arguments := argumentsOf(pid)
	i := slices.Index(arguments, "-D")
	if i < 0 || i == len(arguments)-1 {
		return ""
	}
	_, path := findDescriptor(pid, strings.Replace(filepath.Base(arguments[i+1]), "%d", strconv.Itoa(pid), 1))
	return path
}

// findDescriptor looks for an open file by the last part of its path, and asks no storage.
func findDescriptor(pid int, name string) (number int, path string) {
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // the pattern is well formed
	for _, link := range links {
		if path, _ := os.Readlink(link); path != "" && filepath.Base(path) == name {
			number, _ = strconv.Atoi(filepath.Base(link)) // digits
			return number, path
		}
	}
	return -1, ""
}

// logDescriptor is the one through which a QEMU writes the log at a path, or -1.
func logDescriptor(pid int, path string) int {
	number, _ := findDescriptor(pid, filepath.Base(cmp.Or(ownLog(pid), path)))
	return number
}

var namespaceInStatus = regexp.MustCompile(`<namespaces>\s*<(mount)/>`)

// redirect creates the log, and has QEMU open it.
func (q loggingQEMU) redirect(path string) error {
	var log *os.File
	err := q.user.look(func() (err error) {
		log, err = os.OpenFile(path, os.O_RDONLY|os.O_CREATE|os.O_EXCL, 0o644)
		if err == nil {
			if err = log.Chown(q.user.UID, -1); err != nil {
				err = errors.Join(err, log.Close(), os.Remove(path))
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	defer log.Close()
	if inside := q.mountPoint(filepath.Base(path)); inside != "" {
		path = inside
		if err := q.mount(log, path); err != nil {
			return fmt.Errorf("show QEMU its log at %s: %w", path, err)
		}
	}
	return q.open(path)
}

// mountPoint is where QEMU is shown its log, or empty if it has no mount namespace of its own.
// libvirt's AppArmor profile lets QEMU open only its images, and the files beside its monitor.
func (q loggingQEMU) mountPoint(name string) string {
	if daemon := q.conn.daemon; daemon.findInStatus(q.domain.Name, namespaceInStatus) != "" {
		return filepath.Join(filepath.Dir(daemon.Monitor(q.domain.Name)), name)
	}
	return ""
}

// open has QEMU close its log, and open another.
func (q loggingQEMU) open(path string) error {
	const human = 1 // VIR_DOMAIN_QEMU_MONITOR_COMMAND_HMP
	said, err := q.conn.QEMUDomainMonitorCommand(q.domain, "logfile "+strconv.Quote(path), human)
	if said = strings.TrimSpace(said); said != "" {
		return fmt.Errorf("QEMU cannot open its log: %.200s", said)
	}
	return err
}

// mount binds a file to a path in QEMU's own mount namespace, which ends with QEMU.
func (q loggingQEMU) mount(file *os.File, path string) error {
	tree, err := unix.OpenTree(int(file.Fd()), "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	if err != nil {
		return os.NewSyscallError("open_tree", err)
	}
	defer unix.Close(tree)
	return namespace.InsideMounts(q.pid, func() error {
		_ = unix.Unmount(path, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW) // there may be an earlier log
		_ = unix.Mknod(path, unix.S_IFREG, 0)                        // likewise
		return os.NewSyscallError("move_mount", unix.MoveMount(tree, "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH))
	})
}

// writeThrough makes each of QEMU's entries reach storage before QEMU goes on.
func (q loggingQEMU) writeThrough(path string) error {
	process, err := unix.PidfdOpen(q.pid, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(process)
	log, err := unix.PidfdGetfd(process, logDescriptor(q.pid, path), 0)
	if err != nil {
		return os.NewSyscallError("pidfd_getfd", err)
	}
	defer unix.Close(log)
	var system unix.Statfs_t
	switch err := unix.Fstatfs(log, &system); {
	case err != nil:
		return err
	case !slices.Contains(sharedFileSystems, uint32(system.Type)):
		if ownLog(q.pid) == "" { // which may be busy
			_ = makeSynchronous(log) // not every file system can, and only a power cut empties the cache that this machine reads
		}
		return nil
	case slices.Contains([]uint32{gfs2Magic, unix.OCFS2_SUPER_MAGIC, lustreMagic}, uint32(system.Type)):
		return makeSynchronous(log) // these take direct writes only in whole blocks
	}
	_, err = unix.FcntlInt(uintptr(log), unix.F_SETFL, unix.O_DIRECT) // and no O_APPEND, which NFS refuses with it
	return err
}

// makeSynchronous is `chattr +S`.
func makeSynchronous(file int) error {
	const synchronous = 0x8 // FS_SYNC_FL
	flags, err := unix.IoctlGetUint32(file, unix.FS_IOC_GETFLAGS)
	if err != nil {
		return err
	}
	return unix.IoctlSetPointerInt(file, unix.FS_IOC_SETFLAGS, int(flags|synchronous))
}
