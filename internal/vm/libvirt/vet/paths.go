package vet

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/internal/vm/libvirt/mayuse"
)

// This file says where each kind of file may be. What libvirt writes as root, such as a log, is
// never on the guests' storage, where the other host could turn it into a link at any moment.

// The directories that libvirt and the distributions use.
var (
	programDirs  = []string{"/usr/bin", "/usr/libexec", "/usr/local/bin"}
	firmwareDirs = []string{
		"/usr/share/OVMF", "/usr/share/ovmf", "/usr/share/edk2", "/usr/share/edk2-ovmf", "/usr/share/qemu", "/usr/share/qemu-kvm",
		"/usr/share/seabios", "/usr/share/ipxe", "/usr/lib/ipxe", "/usr/share/virtio-win",
	}
	socketDirs = []string{"/var/lib/libvirt/qemu", "/var/lib/libvirt/qemu/channel/target", "/run/libvirt/qemu/channel"}
)

const (
	imageDir = "/var/lib/libvirt/images"
	nvramDir = "/var/lib/libvirt/qemu/nvram"
	logDir   = "/var/log/libvirt"
)

func outside(path, entry string, dirs ...string) error {
	return curableError{fmt.Errorf("leads to %.200q, which is outside %s", path, strings.Join(dirs, ", ")), []string{entry}}
}

// Disk fails unless a domain may have the image or the block device at a path.
func (r Rules) Disk(host Host, path string, readOnly bool) error {
	if err := (&checker{Rules: r, host: host}).image(path, readOnly); err != nil && r.Own == "" {
		reason, _ := errors.AsType[curableError](err)
		return refusal{{fmt.Errorf("the domain's disk %w", err), reason.entries}}
	}
	return nil
}

func (c *checker) image(path string, readOnly bool) error {
	if !readOnly {
		return c.guestFile(path)
	}
	err := c.readOnlyFile(path)
	if err != nil && (c.firmware(path) == nil || c.isRelativeBase(path)) {
		return nil
	}
	return err
}

// isRelativeBase accepts the name that libvirt gives to a backing file such as ../bases/a.raw. The ".." must
// leave a directory that holds guests' files and is no link, or else a stranger could choose where it leads.
func (c *checker) isRelativeBase(path string) bool {
	dir, rest, found := strings.Cut(path, "/../")
	holdsCopy := slices.ContainsFunc(c.GuestDirs, func(copied string) bool { return filepath.Dir(copied) == dir })
	if !found || !holdsCopy && c.readOnlyFile(dir) != nil {
		return false
	}
	dir = filepath.Clean(dir)
	target, errTarget := c.locate(dir)
	parent, errParent := c.locate(filepath.Dir(dir))
	path = filepath.Dir(dir) + "/" + rest
	return errTarget == nil && errParent == nil && filepath.Dir(target) == parent && (c.readOnlyFile(path) == nil || c.isRelativeBase(path))
}

func (c *checker) guestFile(path string) error { return c.within(path, mayuse.Disks, c.guestDirs()...) }
func (c *checker) firmware(path string) error {
	return c.within(path, mayuse.Firmware, firmwareDirs...)
}
func (c *checker) log(path string) error { return c.within(path, mayuse.Logs, logDir) }

func (c *checker) readOnlyFile(path string) error {
	return c.within(path, mayuse.ReadOnly, slices.Concat(c.guestDirs(), c.Places(mayuse.Disks))...)
}

func (c *checker) firmwareData(path string) error {
	if strings.Contains(path, ",") { // even a doubled one, or libvirt and QEMU would open two files
		return fmt.Errorf("names %.200q, whose comma could give QEMU another option", path)
	}
	return c.readOnlyFile(path)
}

// guestDirs leaves libvirt's own directory out if it is local, and so holds only this host's disks.
func (c *checker) guestDirs() []string {
	if c.host.IsShared(imageDir) {
		return append(slices.Clone(c.GuestDirs), imageDir)
	}
	return c.GuestDirs
}

// nvram keeps a domain from the variables of the others, which are in the same directory.
func (c *checker) nvram(path string) error {
	if isNVRAM(path, nvramDir, c.domain.child("name").text) {
		return nil
	}
	return c.guestFile(path)
}

func isNVRAM(path, dir, domain string) bool {
	return filepath.Dir(path) == dir && strings.TrimSuffix(path, filepath.Ext(path)) == filepath.Join(dir, domain+"_VARS")
}

// socket keeps a domain from replacing another's, by asking for its name or its UUID in the file's.
func (c *checker) socket(path string) error {
	fields := "." + filepath.Base(path) + "."
	isOwn := strings.Contains(fields, "."+c.domain.child("name").text+".") || strings.Contains(fields, c.domain.child("uuid").text)
	if isOwn && path == filepath.Clean(path) && slices.Contains(socketDirs, filepath.Dir(path)) {
		return nil
	}
	if err := c.within(path, mayuse.Sockets); err != nil {
		return fmt.Errorf("is not named after the domain in %s, and %w", socketDirs[0], err)
	}
	return nil
}

func (c *checker) emulator(path string) error {
	var arch string
	if os := c.domain.child("os"); os != nil {
		arch = os.child("type").get("arch")
	}
	ours, err := c.host.Emulator(c.domain.get("type"), arch)
	if err != nil {
		return cannotCheck(err)
	}
	if path == ours || path == filepath.Clean(path) && slices.Contains(programDirs, filepath.Dir(path)) && c.isSame(path, ours) {
		return nil
	}
	if c.isUnder(path, c.Places(mayuse.Any)) && path == filepath.Clean(path) {
		return nil
	}
	return outside(path, path, ours)
}

func (c *checker) isSame(a, b string) bool {
	a, errA := c.host.Resolve(a)
	b, errB := c.host.Resolve(b)
	return errA == nil && errB == nil && a == b
}

// within fails unless a path leads into one of the directories, or to a place that the operator allows for that use.
func (c *checker) within(path string, use mayuse.Use, dirs ...string) error {
	if !filepath.IsAbs(path) || slices.Contains(strings.Split(path, "/"), "..") {
		return fmt.Errorf("names %.200q, which is not a plain, absolute path", path)
	}
	if slices.Contains(c.GuestDirs, "/") {
		return nil // the operator has confined guests to nothing
	}
	target, err := c.locate(path)
	if err != nil {
		return cannotCheck(err)
	}
	if c.isUnder(target, slices.Concat(dirs, c.Places(mayuse.Any, use))) {
		return nil
	}
	named := target
	if strings.HasPrefix(target, "/dev/") && strings.HasPrefix(path, "/dev/") {
		named = filepath.Clean(path) // which, unlike the kernel's name for a device, is the same on each host
	}
	return outside(target, c.entryFor(use, named), append(slices.Clone(dirs), "what the operator allows")...)
}

// locate says where a file is, or would be once libvirt had made it.
func (c *checker) locate(path string) (string, error) {
	target, err := c.host.Resolve(path)
	if errors.Is(err, fs.ErrNotExist) && path != "/" {
		target, err = c.locate(filepath.Dir(path))
		target = filepath.Join(target, filepath.Base(path))
	}
	return target, err
}

func (c *checker) isUnder(target string, dirs []string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool {
		dir, err := c.locate(dir)
		if err != nil {
			return false
		}
		relative, err := filepath.Rel(dir, target)
		return err == nil && filepath.IsLocal(relative)
	})
}

// What any QEMU opens by itself, on a host that has users in a directory, or Ceph.
var (
	readByQEMU    = []string{"/usr", "/proc", "/sys", "/var/lib/sss"}
	writtenByQEMU = []string{"/var/log", "/run/libvirt", "/var/lib/libvirt/qemu"}
)

// An OpenFile is one that QEMU has open and has not mapped, and so may be a part of a disk.
type OpenFile struct {
	Path          string // without symbolic links
	Reads, Writes bool
}

// Opened fails unless an arriving domain's QEMU may have a file open. That is not settled by its
// definition: the other host can swap a file for a link after the check, or name a file in an image's header.
func (r Rules) Opened(host Host, domain string, file OpenFile) error {
	c := &checker{Rules: r, host: host}
	dirs := slices.Concat(c.guestDirs(), c.Places(mayuse.Any, mayuse.Disks))
	if !file.Reads { // as no disk is opened. The other domains' keys and memory are in these directories too.
		dirs = slices.Concat(dirs, writtenByQEMU, c.Places(mayuse.Logs))
	}
	if !file.Writes && filepath.Base(file.Path) != "mem" { // QEMU reopens a disk to write, when the guest runs
		dirs = slices.Concat(dirs, readByQEMU, c.Places(mayuse.ReadOnly, mayuse.Firmware))
	}
	variables, _ := c.locate(nvramDir)
	if !c.isUnder(file.Path, dirs) && !isNVRAM(file.Path, variables, domain) {
		return fmt.Errorf("the domain's QEMU has opened %.200q, which its definition may not name; if that is right, add it with `ferry allow`", file.Path)
	}
	return nil
}
