// Package drive is a file system whose power can be cut. It then loses any write that was not synced.
//
// It is ext4 on a loop device, whose backing file is served over FUSE by a process that plays the
// drive's write cache. So a cut takes what the page cache held, and part of what the cache did.
//
// Nothing outlasts the mount namespace and the process that called Mount, however they end. The FUSE
// mount has no path, the loop device clears itself, and the server ends when its standard input does.
// The caller must have a mount namespace of its own.
package drive

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Verb is the hidden verb that must call Serve.
const Verb = "lab-drive"

const fuseDevice, loopControl = "/dev/fuse", "/dev/loop-control"

// Check says what this machine lacks to make a drive, or returns nil.
func Check() error {
	_, noFUSE := os.Stat(fuseDevice)
	_, noLoop := os.Stat(loopControl)
	_, noMkfs := exec.LookPath("mkfs.ext4")
	if err := cmp.Or(noFUSE, noLoop, noMkfs); err != nil {
		return fmt.Errorf("cannot give the hosts drives: %w\n  try: modprobe -a fuse loop, and apt-get install e2fsprogs", err)
	}
	return nil
}

// Format makes the sparse image of an empty drive, in place of any other.
func Format(image string, size fleet.Bytes) error {
	if err := cmp.Or(os.RemoveAll(image), os.WriteFile(image, nil, 0o600), os.Truncate(image, int64(size))); err != nil {
		return err
	}
	mkfs := exec.Command("mkfs.ext4", "-q", "-b", strconv.Itoa(blockSize), "-m", "0", "-E", "nodiscard,lazy_journal_init", image)
	if out, err := mkfs.CombinedOutput(); err != nil {
		return fmt.Errorf("format the drive %s: %w: %s", image, err, out)
	}
	return nil
}

// A Drive has power, from Mount until CutPower. It is not safe for concurrent use.
type Drive struct {
	image   string
	dir     string
	server  *exec.Cmd
	orders  io.WriteCloser
	answers *json.Decoder
}

// Mount powers a drive on, and mounts it at dir. The server is a command that calls Serve. The seed
// chooses which unsynced writes will survive the next cut.
func Mount(image, dir string, server *exec.Cmd, seed uint64) (*Drive, error) {
	d := &Drive{image: image, dir: dir, server: server}
	if err := d.mount(image, seed); err != nil {
		d.endServer()
		return nil, fmt.Errorf("mount the drive %s: %w", image, err)
	}
	return d, nil
}

func (d *Drive) mount(image string, seed uint64) error {
	root, err := d.startServer(image)
	if err != nil {
		return err
	}
	defer unix.Close(root)
	if _, err := d.ask(order{Seed: &seed}); err != nil {
		return err
	}
	backing, err := unix.Openat(root, fileName, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open the served file", err)
	}
	defer unix.Close(backing)
	device, err := attachLoop(backing)
	if err != nil {
		return err
	}
	defer device.Close()
	if err := os.MkdirAll(d.dir, 0o755); err != nil {
		return err
	}
	// ext4 would otherwise sync by itself every five seconds, and whenever a rename replaces a file.
	return os.NewSyscallError("mount", unix.Mount(device.Name(), d.dir, "ext4", unix.MS_NOATIME, "commit=3600,noauto_da_alloc,noinit_itable,errors=continue"))
}

// startServer returns the root of the file system that the server serves.
func (d *Drive) startServer(image string) (root int, err error) {
	file, err := os.OpenFile(image, os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	fd, err := unix.Open(fuseDevice, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, os.NewSyscallError("open "+fuseDevice, err)
	}
	// Only the server may keep this open. Its death then fails every request, so nobody can hang.
	connection := os.NewFile(uintptr(fd), fuseDevice)
	defer connection.Close()
	if root, err = mountDetached(fd); err != nil {
		return 0, err
	}

	// The server must not be the last to hold the ext4 mount: it would wait for itself as it died.
	d.server.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Unshareflags: unix.CLONE_NEWNS}
	d.server.ExtraFiles, d.server.Dir = []*os.File{connection, file}, "/"
	orders, errIn := d.server.StdinPipe()
	answers, errOut := d.server.StdoutPipe()
	if err := cmp.Or(errIn, errOut, d.server.Start()); err != nil {
		unix.Close(root)
		return 0, err
	}
	d.orders, d.answers = orders, json.NewDecoder(answers)
	return root, nil
}

func mountDetached(connection int) (root int, err error) {
	config, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, os.NewSyscallError("fsopen", err)
	}
	defer unix.Close(config)
	for key, value := range map[string]string{"fd": strconv.Itoa(connection), "rootmode": "40000", "user_id": "0", "group_id": "0"} {
		err = cmp.Or(err, unix.FsconfigSetString(config, key, value))
	}
	if err := cmp.Or(err, unix.FsconfigCreate(config)); err != nil {
		return 0, os.NewSyscallError("fsconfig", err)
	}
	root, err = unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, 0)
	return root, os.NewSyscallError("fsmount", err)
}

// attachLoop takes a free loop device, which is free again once it is closed and unmounted.
func attachLoop(backing int) (*os.File, error) {
	control, err := os.Open(loopControl)
	if err != nil {
		return nil, err
	}
	defer control.Close()
	for {
		number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return nil, os.NewSyscallError("find a free loop device", err)
		}
		device, err := os.OpenFile(fmt.Sprint("/dev/loop", number), os.O_RDWR, 0)
		if err != nil {
			return nil, err
		}
		err = unix.IoctlLoopConfigure(int(device.Fd()), &unix.LoopConfig{Fd: uint32(backing), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}})
		if err == nil {
			return device, nil
		}
		device.Close()
		if err != unix.EBUSY { // or else another process was first
			return nil, os.NewSyscallError("configure "+device.Name(), err)
		}
	}
}

// FailAfter has the power fail after so many more writes and syncs have reached the drive. Every
// request fails from then on. The caller must still call CutPower.
func (d *Drive) FailAfter(requests int) error {
	_, err := d.ask(order{FailAfter: &requests})
	return err
}

// SlowSyncs has each sync take that long.
func (d *Drive) SlowSyncs(takes time.Duration) error {
	_, err := d.ask(order{SyncTakes: &takes})
	return err
}

// Save syncs the file system, and copies the image as it is at one instant.
func (d *Drive) Save(to string) error {
	dir, err := os.Open(d.dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := unix.Syncfs(int(dir.Fd())); err != nil {
		return os.NewSyscallError("syncfs", err)
	}
	_, errHold := d.ask(order{Hold: true})
	errCopy := Copy(to, d.image)
	_, err = d.Status()
	return errors.Join(errHold, errCopy, err)
}

// Copy copies an image that nothing is writing, and keeps its holes.
func Copy(to, image string) error {
	if out, err := exec.Command("cp", "--sparse=always", image, to).CombinedOutput(); err != nil {
		return fmt.Errorf("copy the drive %s: %w: %s", image, err, out)
	}
	return nil
}

// Status reports on the drive.
func (d *Drive) Status() (Status, error) { return d.ask(order{}) }

// CutPower returns once the image holds all that survives. It does not wait for open files.
func (d *Drive) CutPower() error {
	err := d.FailAfter(0)
	d.endServer()
	// Removing the directory also unmounts it in the namespaces that have a copy of the mount.
	if err := errors.Join(err, unix.Unmount(d.dir, unix.MNT_DETACH), os.Remove(d.dir)); err != nil {
		return fmt.Errorf("cut the power of the drive at %s: %w", d.dir, err)
	}
	return nil
}

func (d *Drive) endServer() {
	if d.orders != nil {
		d.orders.Close()
		_ = d.server.Wait() // its last answer was all that mattered
	}
}

func (d *Drive) ask(o order) (status Status, err error) {
	if err := json.NewEncoder(d.orders).Encode(o); err != nil {
		return status, fmt.Errorf("the drive's server has gone: %w", err)
	}
	if err := d.answers.Decode(&status); err != nil {
		return status, fmt.Errorf("the drive's server has gone: %w", err)
	}
	if status.Error != "" {
		return status, errors.New(status.Error)
	}
	return status, nil
}
