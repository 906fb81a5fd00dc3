package qemu

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// Program is the QEMU that is run, from the PATH.
const Program = "qemu-system-x86_64"

// A CommandLine is a QEMU about to be started. It is not root, so it is handed
// its files open.
type CommandLine struct {
	*exec.Cmd
	err error // from the first file that could not be opened
}

// onlyMigratable has QEMU refuse to start, if anything in the machine would block a migration.
const onlyMigratable = "-only-migratable"

// platform is the part of a command line that a host must be able to honour.
func platform(g fleet.Guest) []string {
	return []string{
		"-nodefaults", "-no-user-config", "-display", "none",
		"-sandbox", "on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny",
		"-accel", string(g.Accelerator),
		"-machine", g.Machine + ",smbus=off,sata=off,i8042=off,vmport=off,suppress-vmdesc=on",
		"-global", "ICH9-LPC.disable_s3=1",
		"-global", "apic-common.vapic=off", // it serves 32-bit Windows, and takes a millisecond to load
		"-cpu", g.CPU + ",enforce", "-smp", processors(g),
	}
}

func processors(g fleet.Guest) string {
	if g.SpareSocket && g.NeedsSpareSocket() {
		return "1,maxcpus=2,sockets=2"
	}
	return fmt.Sprint(g.CPUs)
}

// NewCommandLine describes the guest's machine, stopped, with its console on
// standard input and output. The caller adds a memory backend "ram", a netdev "net", a
// monitor, and the disk if there is one.
func NewCommandLine(spec fleet.Spec, dirs guestfile.Dirs) *CommandLine {
	g := spec.Guest
	c := &CommandLine{Cmd: exec.Command(Program, platform(g)...)}
	c.Add("-name", spec.Name, "-S", "-serial", "stdio", "-m", fmt.Sprint(int64(spec.Memory), "B"), "-machine", "memory-backend=ram")
	c.Add("-device", netDevice(spec))
	for device := range strings.FieldsSeq(g.Devices) {
		c.Add("-device", device)
	}
	if g.Kernel != "" {
		c.Add("-kernel", c.open(dirs, g.Kernel), "-append", IPParameter(spec.NIC)+" "+g.Cmdline)
	}
	if g.Initrd != "" {
		c.Add("-initrd", c.open(dirs, g.Initrd))
	}
	return c
}

// Add appends arguments.
func (c *CommandLine) Add(args ...string) { c.Args = append(c.Args, args...) }

// Pass gives a file away to QEMU, and returns its number there.
func (c *CommandLine) Pass(file *os.File) int {
	c.ExtraFiles = append(c.ExtraFiles, file)
	return 2 + len(c.ExtraFiles)
}

// lend passes a copy of a descriptor, and returns its number in QEMU.
func (c *CommandLine) lend(fd int) int {
	duplicate, _ := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0) // QEMU will complain
	return c.Pass(os.NewFile(uintptr(duplicate), "lent"))
}

// Err returns what is wrong with the guest's files, or nil.
func (c *CommandLine) Err() error { return c.err }

// open passes a file for reading, and returns a path by which QEMU can find it.
func (c *CommandLine) open(dirs guestfile.Dirs, path string) string {
	file, err := dirs.Open(path, os.O_RDONLY)
	if c.err == nil {
		c.err = err
	}
	return fmt.Sprint("/proc/self/fd/", c.Pass(file))
}

// IPParameter gives a kernel that QEMU boots directly its address, with no need for DHCP.
func IPParameter(nic fleet.NIC) string {
	network := nic.Network.OrDefault()
	gateway := ""
	if network.Gateway.IsValid() && network.Gateway != nic.IP {
		gateway = network.Gateway.String()
	}
	return fmt.Sprintf("ip=%v::%s:%v::eth0:off", nic.IP, gateway, net.IP(net.CIDRMask(network.Subnet.Bits(), 32)))
}
