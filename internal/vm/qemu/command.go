package qemu

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Program is the QEMU that is run, from the PATH.
const Program = "qemu-system-x86_64"

// A CommandLine is a QEMU about to be started. It is not root, so it is handed
// its files open.
type CommandLine struct {
	*exec.Cmd
	err error // from the first file that could not be opened
}

// platform is the part of a command line that a host must be able to honour.
func platform(g fleet.Guest) []string {
	return []string{
		"-nodefaults", "-no-user-config", "-display", "none",
		"-sandbox", "on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny",
		"-accel", string(g.Accelerator),
		"-machine", g.Machine + ",smbus=off,sata=off,i8042=off,vmport=off,suppress-vmdesc=on",
		"-global", "ICH9-LPC.disable_s3=1",
		"-global", "apic-common.vapic=off", // it serves 32-bit Windows, and takes a millisecond to load
		"-cpu", g.CPU + ",enforce", "-smp", fmt.Sprint(g.CPUs),
	}
}

// NewCommandLine describes the guest's machine, stopped, with its console on
// standard output. The caller adds a memory backend "ram", a netdev "net" and
// a monitor.
func NewCommandLine(spec fleet.Spec) *CommandLine {
	g := spec.Guest
	c := &CommandLine{Cmd: exec.Command(Program, platform(g)...)}
	c.Add("-name", spec.Name, "-S", "-serial", "stdio", "-m", fmt.Sprint(int64(spec.Memory), "B"), "-machine", "memory-backend=ram")
	c.Add("-device", fmt.Sprintf("virtio-net-pci,netdev=net,mac=%v,rx_queue_size=1024,romfile=", spec.MAC))
	for device := range strings.FieldsSeq(g.Devices) {
		c.Add("-device", device)
	}
	if g.Kernel != "" {
		mask := net.IP(net.CIDRMask(fleet.TenantPrefix.Bits(), 32))
		c.Add("-kernel", c.open(g.Kernel), "-append", fmt.Sprintf("ip=%v:::%v::eth0:off %s", spec.IP, mask, g.Cmdline))
	}
	if g.Initrd != "" {
		c.Add("-initrd", c.open(g.Initrd))
	}
	if g.Disk != "" {
		c.addDisk(g.Disk)
	}
	return c
}

// addDisk goes through the page cache. With O_DIRECT the device would write
// into pinned pages, which tracking cannot see. Writing through means that a
// pause never waits for a backlog, and that no host keeps a confirmed write.
func (c *CommandLine) addDisk(path string) {
	c.Add("-add-fd", fmt.Sprintf("set=1,fd=%d", c.passNamed(path, os.O_RDWR)))
	format := "raw" // never guessed from the contents, which the guest controls
	if strings.HasSuffix(path, ".qcow2") {
		format = "qcow2"
	}
	c.Add("-drive", "file=/dev/fdset/1,if=virtio,auto-read-only=off,cache=writethrough,werror=report,format="+format)
}

// Add appends arguments.
func (c *CommandLine) Add(args ...string) { c.Args = append(c.Args, args...) }

// Pass gives a file away to QEMU, and returns its number there.
func (c *CommandLine) Pass(file *os.File) int {
	c.ExtraFiles = append(c.ExtraFiles, file)
	return 2 + len(c.ExtraFiles)
}

// Err returns what is wrong with the guest's files, or nil.
func (c *CommandLine) Err() error { return c.err }

func (c *CommandLine) passNamed(path string, mode int) int {
	file, err := os.OpenFile(path, mode, 0)
	if c.err == nil {
		c.err = err
	}
	return c.Pass(file)
}

func (c *CommandLine) open(path string) string {
	return fmt.Sprint("/proc/self/fd/", c.passNamed(path, os.O_RDONLY))
}
