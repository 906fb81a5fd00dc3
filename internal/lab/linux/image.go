// Package linux makes the lab's real guest, from this machine's Debian packages.
//
// The guest is the cloud kernel with an initramfs of BusyBox and Ferry itself,
// which there runs the stand-in's writer and service. To the rest of Ferry it is
// a guest like any other: a kernel, an initrd and a command line.
package linux

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/tallowmere/ferry/internal/system/initramfs"
	"github.com/tallowmere/ferry/internal/vm/qemu"
	"github.com/tallowmere/ferry/internal/vm/standin"
)

// kernelRoots are where a kernel's package may have been unpacked, or installed.
var kernelRoots = []string{"/usr/local/share/ferry/kernel", "/"}

// modules are loaded in this order. A newer kernel has some of them built in.
var modules = []string{
	"drivers/virtio/virtio_ring", "drivers/virtio/virtio", "drivers/virtio/virtio_pci_modern_dev",
	"drivers/virtio/virtio_pci_legacy_dev", "drivers/virtio/virtio_pci",
	"net/core/failover", "drivers/net/net_failover", "drivers/net/virtio_net", "drivers/block/virtio_blk",
	"drivers/acpi/button", "drivers/input/evdev",
}

// initScript takes the modules, a recipe's script, and the runtime's settings.
// The kernel passes the ip= that it does not understand as a variable. A domain has a keyboard
// besides the power button. The other CPUs start only after the drivers (see oneCPU).
// The last is kept for interrupts and the service, so that no reply waits for a writer.
const initScript = `#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /proc /sys /dev /tmp
mount -t proc proc /proc; mount -t sysfs sysfs /sys; mount -t devtmpfs devtmpfs /dev
for module in %s; do insmod $module; done
button=$(grep -l "^Power Button" /sys/class/input/event*/device/name | cut -d/ -f5)
dd if=/dev/input/$button of=/dev/null bs=24 count=1 2>/dev/null && poweroff -f &
ip link set lo up
ifconfig eth0 $(echo $ip | cut -d: -f1) netmask $(echo $ip | cut -d: -f4) up
for cpu in /sys/devices/system/cpu/cpu*/online; do echo 1 >$cpu; done
%s
last=$(($(nproc) - 1))
for irq in /proc/irq/*/smp_affinity_list; do echo $last >$irq; done 2>/dev/null
exec env %s taskset -c 0-$((last - 1)) /bin/ferry ` + Verb + ` "$workload"
`

// A Recipe says what goes into a guest.
type Recipe struct {
	Ferry    string   // the path of the ferry binary
	Programs []string // more of this machine's, which go in /bin
	Modules  []string // more of the kernel's, by their paths without ".ko", in the order of loading
	Script   string   // runs once the network is up, before the writer
}

// An Image is a guest that is ready to boot.
type Image struct {
	Kernel, Initrd string

	// Isolated turns page table isolation on. Without it the guest seldom flushes
	// its TLB, which is the harder case for tracking its writes. It also keeps the
	// timer's ticks, whose code would come before a reply's, off the network's CPU.
	// With it, fewer guests that QEMU itself had moved fell silent for good; how many fewer was not measured. It is off
	// so that tests meet that harder case. Turn it on to compare with QEMU's migration. See journal/qemu.md.
	Isolated bool

	// FlushesTLB has the guest do that often. A move then knows to which pages QEMU 7.2 can have missed
	// a write. See journal/relay.md.
	FlushesTLB bool

	// LeastCPUs gives a guest more vCPUs than its workload needs. The others are idle.
	LeastCPUs int

	tiny bool // see BuildTiny
}

// Check says what this machine lacks to make and run the guest, or returns nil.
func Check() error {
	_, _, noKernel := findKernel()
	_, noBusyBox := exec.LookPath("busybox")
	_, noQEMU := exec.LookPath(qemu.Program)
	if err := cmp.Or(noQEMU, noBusyBox, noKernel); err != nil {
		return fmt.Errorf("cannot make a Linux guest: %w\n  try: apt-get install qemu-system-x86 busybox-static linux-image-cloud-amd64, or .ci/install", err)
	}
	return nil
}

func findKernel() (kernel, moduleDir string, err error) {
	for _, root := range kernelRoots {
		if found, _ := filepath.Glob(filepath.Join(root, "boot/vmlinuz-*-cloud-amd64")); len(found) > 0 {
			kernel = slices.Max(found)
			version := strings.TrimPrefix(filepath.Base(kernel), "vmlinuz-")
			moduleDir = filepath.Join(root, "lib/modules", version, "kernel")
			if _, err := os.Stat(moduleDir); err != nil { // newer packages keep them under /usr
				moduleDir = filepath.Join(root, "usr/lib/modules", version, "kernel")
			}
			return kernel, moduleDir, nil
		}
	}
	return "", "", fmt.Errorf("no boot/vmlinuz-*-cloud-amd64 is under %s", strings.Join(kernelRoots, " or "))
}

// Build writes the guest's initrd to path.
func (r Recipe) Build(path string) (Image, error) {
	return build(path, slices.Concat(modules, r.Modules), func(a *initramfs.Archive, modules string) {
		a.AddProgram("/bin/ferry", r.Ferry)
		for _, program := range r.Programs {
			a.AddProgram("/bin/"+program, program)
		}
		a.Add("/init", fmt.Appendf(nil, initScript, modules, r.Script, strings.Join(standin.RuntimeSettings, " ")))
	})
}

// BuildForLab builds a lab's guest in dir: Linux with this very program, or the tiny guest.
func BuildForLab(dir string, tiny bool) (Image, error) {
	if tiny {
		return BuildTiny(filepath.Join(dir, "kernel"))
	}
	return Recipe{Ferry: fmt.Sprintf("/proc/%d/exe", os.Getpid())}.Build(filepath.Join(dir, "initrd"))
}

// diskBootScript takes the modules.
const diskBootScript = `#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /dev /root
mount -t devtmpfs devtmpfs /dev
for module in %s; do insmod $module; done
ip link set lo up
ifconfig eth0 $(echo $ip | cut -d: -f1) netmask $(echo $ip | cut -d: -f4) up
until mount -t ext4 /dev/vda /root; do sleep 1; done
exec switch_root /root /init
`

// BuildDiskBoot writes an initrd to path that brings the network up, and runs the /init of the guest's disk.
func BuildDiskBoot(path string) (Image, error) {
	return build(path, modules, func(a *initramfs.Archive, modules string) { a.Add("/init", fmt.Appendf(nil, diskBootScript, modules)) })
}

// build writes an initrd of BusyBox, the modules, and whatever fill adds.
func build(path string, modules []string, fill func(a *initramfs.Archive, modules string)) (Image, error) {
	if err := Check(); err != nil {
		return Image{}, err
	}
	kernel, moduleDir, _ := findKernel()
	var a initramfs.Archive
	var present []string
	for _, module := range modules {
		found, _ := filepath.Glob(filepath.Join(moduleDir, module+".ko*"))
		for _, file := range found {
			name := "/lib/" + filepath.Base(file)
			present = append(present, name)
			a.AddFile(name, file)
		}
	}
	a.AddProgram("/bin/busybox", "busybox")
	fill(&a, strings.Join(present, " "))

	initrd, err := a.Finish()
	if err == nil {
		initrd, err = compress(initrd)
	}
	if err == nil {
		err = os.WriteFile(path, initrd, 0o644)
	}
	if err == nil {
		err = os.Chmod(path, 0o644) // whatever the umask: QEMU is not root
	}
	if err != nil {
		return Image{}, fmt.Errorf("make the Linux guest: %w", err)
	}
	return Image{Kernel: kernel, Initrd: path}, nil
}

// compress makes room in the guest, which holds its initrd both packed and unpacked as it boots.
// The kernel also needs memory for the window.
func compress(initrd []byte) ([]byte, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	return encoder.EncodeAll(initrd, nil), nil
}
