// Package libvirtd gives a lab's host a libvirt daemon of its own, and defines the lab's Linux guest there.
//
// The daemon has the host's network namespace, and a mount namespace in which it sees none of this
// machine's own libvirt. It must be started inside the lab's sandbox, which ends it.
package libvirtd

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/google/uuid"
	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/qemu"
)

// Bridge is the one that every guest's interface is on. The daemon makes it if its host has none.
const Bridge = "tenant"

// Check says what this machine lacks to run a daemon, or returns nil.
func Check() error {
	_, noDaemon := exec.LookPath("libvirtd")
	_, noVirsh := exec.LookPath("virsh")
	if err := cmp.Or(noDaemon, noVirsh); err != nil {
		return fmt.Errorf("cannot run libvirt: %w\n  try: apt-get install --no-install-recommends libvirt-daemon libvirt-clients, which starts no service", err)
	}
	return nil
}

// A Daemon is that of the host with this name.
type Daemon string

func (d Daemon) dir() string { return filepath.Join(sandbox.RunDir, "libvirt", string(d)) }

// Socket is where the daemon listens, if it has been started.
func (d Daemon) Socket() string { return filepath.Join(d.dir(), "libvirt-sock") }

// URI names the daemon to virsh.
func (d Daemon) URI() string { return "qemu+unix:///system?socket=" + d.Socket() }

// script takes the host's name, the daemon's directory, the sandbox's, a UUID, the bridge and the hook. QEMU runs as
// root, but Debian's libvirt does not start unless its usual user exists. Each migration looks the host's name up.
const script = `
hostname $1
mount -t sysfs sysfs /sys
for dir in /var/lib /var/log /var/cache /etc/libvirt; do mount -t tmpfs tmpfs $dir; done
mkdir /var/lib/lab; mount --bind $3 /var/lib/lab
mount -t tmpfs tmpfs /run
mkdir -p $3 /run/libvirt; mount --bind /var/lib/lab $3; mount --bind $2 /run/libvirt

{ cat /etc/passwd; echo libvirt-qemu:x:64055:64055::/:/bin/false; } >/run/passwd
{ cat /etc/group; echo libvirt-qemu:x:64055:; } >/run/group
echo "127.0.0.1 localhost
192.0.2.1 $1" >/run/hosts
for file in passwd group hosts; do mount --bind /run/$file /etc/$file; done
printf 'auth_unix_rw = "none"\nhost_uuid = "%s"\n' $4 >/etc/libvirt/libvirtd.conf
printf '%s\n' 'user = "root"' 'group = "root"' 'security_driver = "none"' 'dynamic_ownership = 0' 'remember_owner = 0' \
	'cgroup_controllers = []' 'namespaces = []' 'stdio_handler = "file"' >/etc/libvirt/qemu.conf
[ -z "$6" ] || printf %s "$6" | ` + libvirt.InstallHook + `

ip link show $5 >/dev/null 2>&1 || ip link add $5 up type bridge
exec libvirtd`

// OwnSysfs is a shell's commands for a mount namespace of a host's own. They make /sys show that
// host's network devices, and keep the cgroups, which a domain's keeper needs.
const OwnSysfs = "mount --rbind /sys/fs/cgroup /var/cache; mount -t sysfs sysfs /sys; mount --move /var/cache /sys/fs/cgroup"

// TrackSmallGuests is a shell's commands for tests, in a mount namespace with a /run of its own. They give each
// domain of 32 MiB 8 KiB more, which libvirt would round off. QEMU 7.2 misses an emulated guest's writes in a migration only if its
// memory is a multiple of 256 KiB: for any other size it goes page by page, and resets the guest's TLB as it should.
const TrackSmallGuests = `
mkdir /run/usr; mount --bind /usr /run/usr
install /dev/stdin /run/qemu <<'END'
#!/bin/bash
for arg; do
	[ "$last $arg" = "-m 32" ] && arg=32776k
	last=${arg/#size=32768k/size=32776k}
	args+=("${last/\"size\":33554432/\"size\":33562624}")
done
exec -a "$0" /run/usr/bin/qemu-system-x86_64 "${args[@]}"
END
mount --bind /run/qemu /usr/bin/qemu-system-x86_64
`

// Start returns once the daemon can run guests. The hook may be empty. start must start a command in the host's network namespace.
func (d Daemon) Start(ctx context.Context, hook string, start func(*exec.Cmd) error) error {
	if err := os.MkdirAll(d.dir(), 0o755); err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(d.dir(), "log"))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command("unshare", "--mount", "--uts", "sh", "-euc", script, "sh", string(d), d.dir(), sandbox.RunDir, uuid.NewString(), Bridge, hook)
	cmd.Stdout = log
	cmd.Stderr = log
	if err := start(cmd); err != nil {
		return fmt.Errorf("start the libvirt of %s: %w", d, err)
	}
	ctx, exited := context.WithCancel(ctx)
	go func() {
		_ = cmd.Wait() // its log says why
		exited()
	}()
	if err := wait.Until(ctx, func() error { return d.Virsh(ctx, "domcapabilities") }); err != nil {
		said, _ := os.ReadFile(log.Name())
		return fmt.Errorf("start the libvirt of %s: %w\n%s", d, err, said)
	}
	return nil
}

// Virsh runs one command of virsh's.
func (d Daemon) Virsh(ctx context.Context, args ...string) error {
	out, err := exec.CommandContext(ctx, "virsh", append([]string{"--connect", d.URI()}, args...)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("virsh %s on %s: %w: %s", args[0], d, err, strings.TrimSpace(string(out)))
	}
	return nil
}

// Boot defines and starts a guest, with as nearly as libvirt allows the machine that Ferry would give it.
func (d Daemon) Boot(ctx context.Context, spec fleet.Spec) error {
	g := spec.Guest
	domain := libvirtxml.Domain{
		Type: map[fleet.Accelerator]string{fleet.KVM: "kvm", fleet.TCG: "qemu"}[qemu.Accelerator()], Name: spec.Name,
		Memory: &libvirtxml.DomainMemory{Value: uint(spec.Memory / fleet.KiB), Unit: "KiB"},
		VCPU:   &libvirtxml.DomainVCPU{Value: uint(g.CPUs)},
		OS: &libvirtxml.DomainOS{
			Type:   &libvirtxml.DomainOSType{Type: "hvm", Machine: g.Machine},
			Kernel: g.Kernel, Initrd: g.Initrd, Cmdline: qemu.IPParameter(spec.NIC) + " " + g.Cmdline,
		},
		Features: &libvirtxml.DomainFeatureList{ACPI: &libvirtxml.DomainFeature{}, VMPort: &libvirtxml.DomainFeatureState{State: "off"}},
		CPU:      &libvirtxml.DomainCPU{Mode: "custom", Check: "none", Model: &libvirtxml.DomainCPUModel{Value: g.CPU}},
		Devices: &libvirtxml.DomainDeviceList{
			Controllers: []libvirtxml.DomainController{{Type: "usb", Model: "none"}},
			MemBalloon:  &libvirtxml.DomainMemBalloon{Model: "none"},
			Serials:     []libvirtxml.DomainSerial{{Source: &libvirtxml.DomainChardevSource{Null: &libvirtxml.DomainChardevSourceNull{}}}},
			Interfaces: []libvirtxml.DomainInterface{{
				MAC:     &libvirtxml.DomainInterfaceMAC{Address: spec.MAC.String()},
				Source:  &libvirtxml.DomainInterfaceSource{Bridge: &libvirtxml.DomainInterfaceSourceBridge{Bridge: Bridge}},
				Model:   &libvirtxml.DomainInterfaceModel{Type: "virtio"},
				Driver:  &libvirtxml.DomainInterfaceDriver{RXQueueSize: 1024},
				ROM:     &libvirtxml.DomainROM{Enabled: "no"},
				Address: &libvirtxml.DomainAddress{PCI: &libvirtxml.DomainAddressPCI{Bus: new(uint(0)), Slot: new(uint(2))}},
			}},
		},
	}
	text, err := domain.Marshal()
	path := filepath.Join(d.dir(), spec.Name+".xml")
	if err := cmp.Or(err, os.WriteFile(path, []byte(text), 0o644)); err != nil {
		return err
	}
	return cmp.Or(d.Virsh(ctx, "define", path), d.Virsh(ctx, "start", spec.Name))
}
