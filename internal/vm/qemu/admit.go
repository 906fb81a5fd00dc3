package qemu

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// trackable lists the devices that a guest may add. They reach its memory only
// through QEMU's own mapping. Others write by DMA (vfio), from another process
// (vhost-user), or by discarding pages (balloon), and tracking would miss it.
var trackable = []string{"i6300esb", "pvpanic", "virtio-keyboard-pci", "virtio-rng-pci"}

var (
	untrackable = regexp.MustCompile(`^(vfio|vhost|ivshmem|virtio-(balloon|mem|pmem))`)

	// An alias such as q35 means different machines to different QEMUs. Distributions have
	// versions of their own, such as pc-q35-rhel9.6.0.
	exactMachine = regexp.MustCompile(`^pc-q35-[\w.-]+$`)

	hardwareVirtualisation = regexp.MustCompile(`\b(vmx|svm)\b`)
)

// Admit says why this host cannot run a guest, or returns nil.
func Admit(spec fleet.Spec, dirs guestfile.Dirs) error {
	if err := errors.Join(Check(spec), checkHost(spec.Guest, dirs)); err != nil {
		return fmt.Errorf("%s cannot run here: %w", spec.Name, err)
	}
	return nil
}

// Check says why a guest could never be moved, without looking at the host.
func Check(spec fleet.Spec) error {
	g := spec.Guest
	for device := range strings.FieldsSeq(g.Devices) {
		switch kind, _, _ := strings.Cut(device, ","); {
		case untrackable.MatchString(kind):
			return fmt.Errorf("writes by the device %s cannot be tracked; those of %s can", kind, strings.Join(trackable, ", "))
		case !slices.Contains(trackable, kind) || strings.Contains(device, "driver="):
			return fmt.Errorf("a guest cannot add the device %s: it has one NIC and at most one disk already, and may add only %s; "+
				"for other devices, have libvirt run the guest, and adopt it", device, strings.Join(trackable, ", "))
		case strings.Contains(device, "romfile"): // the only option of those devices that names a file
			return fmt.Errorf("the device %s may not have a romfile, which QEMU would read from anywhere on the host", device)
		}
	}
	switch model, _, _ := strings.Cut(g.CPU, ","); {
	case !exactMachine.MatchString(g.Machine):
		return fmt.Errorf("the machine type must be a q35 with its version, such as %s, and not %q", fleet.DefaultGuest.Machine, g.Machine)
	case model == "host" || model == "max":
		return fmt.Errorf("the CPU %q differs from host to host; name a model, such as %s", model, fleet.DefaultGuest.CPU)
	case g.Accelerator == fleet.KVM && g.CheckCPUFlags() != nil: // an emulated guest that has such a flag is safe to move
		return g.CheckCPUFlags()
	case g.NetQueues < 0 || g.NetQueues > fleet.MaxNetQueues:
		return fmt.Errorf("a guest's NIC may have at most %d pairs of queues, and not %d", fleet.MaxNetQueues, g.NetQueues)
	case spec.Memory%fleet.MiB != 0:
		return errors.New("a guest's memory must be a whole number of MiB")
	}
	return nil
}

func checkHost(g fleet.Guest, dirs guestfile.Dirs) error {
	if g.Disk != "" {
		if err := disk.Check(dirs, g.Disk, g.DiskID); err != nil {
			return err
		}
	}
	for _, path := range []string{g.Kernel, g.Initrd} {
		if path == "" {
			continue
		}
		if err := disk.AwaitStorage(path, func() error { return checkBootFile(dirs, path) }); err != nil {
			return err
		}
	}
	if g.Accelerator == fleet.KVM && Accelerator() != fleet.KVM {
		return fmt.Errorf("the guest runs under KVM, which needs a CPU with vmx or svm, and %s open to its group", kvmDevice)
	}
	return probePlatform(g)
}

// checkBootFile says why QEMU could not be given a kernel or an initrd.
func checkBootFile(dirs guestfile.Dirs, path string) error {
	file, err := dirs.Open(path, os.O_RDONLY)
	if errors.As(err, new(*os.PathError)) {
		return fmt.Errorf("%w (the file must be at that path on every host)", err)
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil && info.Mode()&0o004 == 0 {
		return fmt.Errorf("QEMU does not run as root, and cannot read %s; try chmod o+r", path)
	}
	return err
}

const kvmDevice = "/dev/kvm"

// Accelerator is the best that this host has. A /dev/kvm alone proves nothing:
// inside some VMs it emulates an ordinary guest, far slower than QEMU does.
func Accelerator() fleet.Accelerator {
	cpus, _ := os.ReadFile("/proc/cpuinfo")
	if _, ok := kvmGroup(); ok && hardwareVirtualisation.Match(cpus) {
		return fleet.KVM
	}
	return fleet.TCG
}

// kvmGroup is the group that lets a QEMU which is not root use KVM.
func kvmGroup() (id uint32, ok bool) {
	var device unix.Stat_t
	err := unix.Stat(kvmDevice, &device)
	return device.Gid, err == nil && device.Mode&0o060 == 0o060
}
