package machine

import (
	"cmp"
	"errors"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/lab/drive"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/pki"
)

// This file is a node's disk. That is a plain directory, which a power cut leaves whole, unless the
// scenario gives each node a drive. The methods of node need n.mu.

func (n *node) disk() string      { return n.machine.layout.DiskDir(n.Node) }
func (n *node) savedDisk() string { return n.disk() + ".began" }
func (n *node) image() string     { return n.disk() + ".image" }
func (n *node) hasDrive() bool    { return n.machine.layout.Scenario.Fleet.Drives }

func (n *node) mountDrive() (err error) {
	s := n.machine.layout.Scenario
	if !n.hasDrive() {
		return n.makeLocalDisks(true) // as a benchmark has, which cuts no power
	}
	if _, err := os.Stat(n.image()); err != nil {
		if err := drive.Format(n.image(), leastDriveSize+s.LocalDiskBytes()); err != nil {
			return err
		}
	}
	isFirstBoot := n.cuts == nil
	if isFirstBoot {
		name := fnv.New64a()
		name.Write([]byte(n.Name))
		n.cuts = rand.New(rand.NewPCG(s.Seed, name.Sum64()))
	}
	if n.drive, err = drive.Mount(n.image(), n.disk(), sandbox.Self(drive.Verb, n.Name), n.cuts.Uint64()); err != nil {
		return err
	}
	return n.makeLocalDisks(isFirstBoot)
}

func (n *node) hasLocalDisks() bool {
	return n.Role == pki.Host && (n.drive != nil || !n.hasDrive() && n.machine.layout.Scenario.LocalDiskBytes() > 0)
}

func (n *node) makeLocalDisks(isFirstBoot bool) error {
	if !n.hasLocalDisks() {
		return nil
	}
	own := filepath.Join(n.disk(), layout.LocalDisksOnDrive)
	err := os.MkdirAll(own, 0o755)
	for _, vm := range n.machine.layout.Scenario.VMs() {
		if isFirstBoot && vm.Host == n.Name && vm.Group.LocalDisk {
			err = cmp.Or(err, n.machine.makeGuestDisk(filepath.Join(own, filepath.Base(n.machine.layout.GuestDisk(vm))), vm))
		}
	}
	return err
}

func (n *node) cutDrive() error {
	if n.drive == nil {
		return nil
	}
	defer func() { n.drive = nil }()
	return n.drive.CutPower()
}

// withLocalDisks has a command find the host's own disks at the path that every host uses for those.
func (n *node) withLocalDisks(cmd *exec.Cmd) {
	if !n.hasLocalDisks() {
		return
	}
	sandbox.RunThrough("/bin/sh", cmd)
	cmd.Args = slices.Insert(cmd.Args, 1, "-euc", `mount -n --bind "$1" "$2"; shift 2; exec "$@"`, "sh",
		filepath.Join(n.disk(), layout.LocalDisksOnDrive), n.machine.layout.LocalDisksDir())
	cmd.SysProcAttr = cmp.Or(cmd.SysProcAttr, new(unix.SysProcAttr))
	cmd.SysProcAttr.Unshareflags = unix.CLONE_NEWNS
}

// makeGuestDisk fills the second half of the disk with random bytes, and syncs it.
func (m *Local) makeGuestDisk(path string, vm scenario.VM) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	var seed [32]byte
	copy(seed[:], vm.Name)
	half := int64(vm.Group.DiskSize / 2)
	_, err = io.CopyN(io.NewOffsetWriter(file, half), rand.NewChaCha8(seed), half)
	return errors.Join(err, file.Sync(), file.Close())
}

func (n *node) saveDisk() error {
	if n.drive != nil {
		return n.drive.Save(n.savedDisk())
	}
	return copyTree(n.savedDisk(), n.disk())
}

// spoilDisk does to the disk what a fault does, if anything.
func (n *node) spoilDisk(kind scenario.FaultKind) error {
	if kind != scenario.Wipe && kind != scenario.Rewind {
		return nil
	}
	if err := cmp.Or(os.RemoveAll(n.disk()), os.RemoveAll(n.image())); err != nil || kind == scenario.Wipe {
		return err
	}
	if n.hasDrive() {
		return drive.Copy(n.image(), n.savedDisk())
	}
	return copyTree(n.disk(), n.savedDisk())
}
