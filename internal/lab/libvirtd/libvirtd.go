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

// A Host is what a daemon needs of its host.
type Host struct {
	Disk    string // a directory that outlasts a power cut
	Hook    string // the text of Ferry's hook, if it is to have one
	Witness string // the directory of a Witness, if there is one
}

// Start is Launch, and returns once the daemon can run guests.
func (d Daemon) Start(ctx context.Context, host Host, start func(*exec.Cmd) error) error {
	await, err := d.Launch(host, start)
	if err != nil {
		return err
	}
	return await(ctx)
}

// Launch starts the daemon of a host that has just booted, and await returns once it can run guests.
// start must start a command in the host's network namespace.
func (d Daemon) Launch(host Host, start func(*exec.Cmd) error) (await func(context.Context) error, err error) {
	if err := cmp.Or(os.RemoveAll(d.dir()), os.MkdirAll(d.dir(), 0o755), os.MkdirAll(tlsDir, 0o700)); err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(d.dir(), "log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	id := uuid.NewSHA1(uuid.NameSpaceDNS, []byte(d)).String()
	qemuConf := fmt.Sprintf("%s\nmigrate_tls_x509_cert_dir = %q", AsRoot, tlsDir)
	cmd := exec.Command("unshare", "--mount", "--uts", "sh", "-euc", daemonScript, "sh", string(d), host.Disk, sandbox.RunDir, id, qemuConf, host.Hook, host.Witness)
	cmd.Stdout, cmd.Stderr = log, log
	if err := start(cmd); err != nil {
		return nil, fmt.Errorf("start the libvirt of %s: %w", d, err)
	}
	running, exited := context.WithCancel(context.Background())
	go func() {
		_ = cmd.Wait() // its log says why
		exited()
	}()
	return func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(running, cancel)()
		if err := wait.Until(ctx, func() error { return d.Virsh(ctx, "domcapabilities") }); err != nil {
			said, _ := os.ReadFile(log.Name())
			return fmt.Errorf("start the libvirt of %s: %w\n%s", d, err, said)
		}
		return nil
	}, nil
}

// Share shows a directory at another path, on a file system that libvirt takes for shared storage. It goes by the name.
func Share(dir, at string) error {
	if err := os.MkdirAll(at, 0o755); err != nil {
		return err
	}
	if out, err := exec.Command("bindfs", "-o", "subtype=glusterfs,attr_timeout=0,entry_timeout=0", dir, at).CombinedOutput(); err != nil {
		return fmt.Errorf("share the domains' disks with bindfs: %w: %s", err, out)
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
	if g.Disk != "" {
		domain.Devices.Disks = []libvirtxml.DomainDisk{{
			Driver: &libvirtxml.DomainDiskDriver{Name: "qemu", Type: "raw", Cache: "none"},
			Source: &libvirtxml.DomainDiskSource{File: &libvirtxml.DomainDiskSourceFile{File: g.Disk}},
			Target: &libvirtxml.DomainDiskTarget{Dev: "vda", Bus: "virtio"},
		}}
	}
	text, err := domain.Marshal()
	path := filepath.Join(d.dir(), spec.Name+".xml")
	if err := cmp.Or(err, os.WriteFile(path, []byte(text), 0o644)); err != nil {
		return err
	}
	return cmp.Or(d.Virsh(ctx, "define", path), d.Virsh(ctx, "start", spec.Name))
}
