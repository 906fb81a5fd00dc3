// Package guest is the throwaway guest of `ferry trial`: the host's own kernel, with Ferry as
// its only process.
//
// The guest keeps rewriting its memory and its disk, and checks each page before it does. It
// also watches its clock, and times its writes. Every reply to a client says what it has
// found. Judging that is left to package trial.
package guest

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/initramfs"
)

const (
	// Verb is the hidden verb that must call Init.
	Verb = "trial-guest"

	// Memory holds a distribution's kernel, the initrd both packed and unpacked, and checkedMemory.
	Memory = 384 * fleet.MiB

	// queuedReplies is ten seconds of them.
	queuedReplies = 10_000

	program    = "/ferry"
	modulesDir = "/modules"
)

// The guest and its client have a tenant of their own.
var (
	IP     = netip.MustParseAddr("100.64.0.2")
	Client = fleet.NIC{IP: netip.MustParseAddr("100.64.0.1"), MAC: fleet.MAC{2, 0, 0, 0, 0, 1}}
)

// Make writes the guest's kernel, initrd and disk into dir, and returns what QEMU must boot.
// The guest will write its memory at the given rate.
func Make(dir string, rate fleet.Rate) (fleet.Guest, error) {
	g := fleet.DefaultGuest
	g.Kernel = filepath.Join(dir, "vmlinuz")
	g.Initrd = filepath.Join(dir, "initrd")
	g.Disk = filepath.Join(dir, "disk.img")
	g.Cmdline = fmt.Sprintf("console=ttyS0 quiet no_timer_check rootfstype=ramfs rdinit=%s -- %s %.0f", program, Verb, float64(rate))

	kernel, err := runningKernel()
	if err != nil {
		return g, err
	}
	initrd, err := makeInitrd()
	if err != nil {
		return g, err
	}
	return g, errors.Join(writeReadable(g.Kernel, kernel), writeReadable(g.Initrd, initrd), os.WriteFile(g.Disk, make([]byte, diskSize), 0o600))
}

// writeReadable ignores the umask, because QEMU is not root.
func writeReadable(path string, contents []byte) error {
	if err := os.WriteFile(path, contents, 0o644); err != nil {
		return err
	}
	return os.Chmod(path, 0o644)
}

func runningKernel() ([]byte, error) {
	release, err := os.ReadFile("/proc/sys/kernel/osrelease")
	if err != nil {
		return nil, err
	}
	kernel, err := os.ReadFile("/boot/vmlinuz-" + strings.TrimSpace(string(release)))
	if err != nil {
		return nil, fmt.Errorf("%w; the guest boots this host's running kernel, so put it there, or reboot into a kernel that is installed", err)
	}
	return kernel, nil
}

func makeInitrd() ([]byte, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	steps, err := exec.Command("modprobe", "--show-depends", "--all", "virtio_pci", "virtio_net", "virtio_blk").CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("find this kernel's virtio drivers with modprobe: %w: %s", err, steps)
	}
	var archive initramfs.Archive
	archive.AddProgram(program, self)
	for i, step := range strings.Split(string(steps), "\n") {
		if fields := strings.Fields(step); len(fields) > 1 && fields[0] == "insmod" {
			archive.AddFile(fmt.Sprintf("%s/%03d-%s", modulesDir, i, filepath.Base(fields[1])), fields[1])
		}
	}
	return archive.Finish()
}

// Init is the guest's first process. It returns only if something is wrong.
func Init(rate fleet.Rate) error {
	if err := unix.Mount("dev", "/dev", "devtmpfs", 0, ""); err != nil {
		return fmt.Errorf("mount /dev: %w", err)
	}
	modules, _ := filepath.Glob(modulesDir + "/*") // none if the drivers are built in
	for _, module := range modules {
		if err := loadModule(module); err != nil && !errors.Is(err, unix.EEXIST) {
			return fmt.Errorf("load %s: %w", module, err)
		}
	}
	if err := configureNetwork(); err != nil {
		return fmt.Errorf("configure eth0: %w", err)
	}
	return run(rate)
}

func loadModule(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	flags := 0
	if !strings.HasSuffix(path, ".ko") {
		flags = unix.MODULE_INIT_COMPRESSED_FILE
	}
	return unix.FinitModule(int(file.Fd()), "", flags)
}

func configureNetwork() error {
	link, err := netlink.LinkByName("eth0")
	if err != nil {
		return err
	}
	address := &net.IPNet{IP: IP.AsSlice(), Mask: net.CIDRMask(fleet.TenantPrefix.Bits(), 32)}
	// A guest that is short of CPU must not drop its own replies, which would be blamed on its move.
	// It would if it gave up on ARP, or if they waited in the default queue, fq_codel.
	fifo := &netlink.GenericQdisc{QdiscType: "pfifo", QdiscAttrs: netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Parent: netlink.HANDLE_ROOT}}
	if err := errors.Join(netlink.LinkSetTxQLen(link, queuedReplies), netlink.QdiscReplace(fifo)); err != nil {
		return err
	}
	client := &netlink.Neigh{LinkIndex: link.Attrs().Index, State: netlink.NUD_PERMANENT, IP: Client.IP.AsSlice(), HardwareAddr: Client.MAC[:]}
	return errors.Join(netlink.AddrReplace(link, &netlink.Addr{IPNet: address}), netlink.LinkSetUp(link), netlink.NeighSet(client))
}
