package rig

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// memoryMiB is what a machine may use. The real machine pays only for what is touched.
	memoryMiB = 2048

	// bootTimeout is some twenty times what a boot takes on an idle core.
	bootTimeout = 5 * time.Minute

	// kernelOptions allow for a CPU that is slow, and that stands still at times.
	kernelOptions = "root=/dev/vda rw console=ttyS0 loglevel=5 net.ifnames=0 mitigations=off tsc=reliable no_timer_check " +
		"cryptomgr.notests init_on_alloc=0 audit=0 systemd.show_status=0 " + slowClock + " " + coarseTimers + " " + plainQueue + " " + quickCipher + " " + withoutCMPXCHG16B

	// With precise timers, Go's runtime looks for threads that are stuck in a system call every
	// 20µs, which is about as long as it takes to emulate that look.
	coarseTimers = "highres=off"

	// The default, fq_codel, drops packets that have waited for a few milliseconds.
	plainQueue = "sysctl.net.core.default_qdisc=pfifo_fast"

	// This makes TLS choose ChaCha20 with SSSE3, which ran at 47MB/s. AES ran at 12.
	quickCipher = "systemd.setenv=GODEBUG=cpu.aes=off,cpu.pclmulqdq=off,cpu.avx=off,cpu.avx2=off"

	// A kernel that takes its CPU's cycle counter for one of 10 GHz keeps time too slowly. Every
	// timeout is then longer, and every tick rarer. At real time, a store of three members never
	// stops holding elections.
	slowClock = "tsc_early_khz=10000000"

	// QEMU 7.2 can leave garbage in the flags after it has emulated CMPXCHG16B. If an interrupt
	// comes just then, the kernel panics, as it did once in some twenty boots.
	withoutCMPXCHG16B = "clearcpuid=cx16"
)

// A machine is one that has power.
type machine struct {
	cutPower context.CancelFunc
	off      chan struct{} // closed when its QEMU has exited
}

// UseOldKernel has the machines that boot from now on run Linux 6.1, as Debian 12 does.
func (r *Rig) UseOldKernel() { r.kernel = "-old" }

// Boot powers on machines, and returns when ssh reaches them all. An address is any in
// 10.0.0.0/16. A machine that has been booted before keeps its disk.
func (r *Rig) Boot(ctx context.Context, addresses ...string) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, address := range addresses {
		group.Go(func() error {
			m, err := r.powerOn(ctx, address)
			if err != nil {
				return err
			}
			return r.awaitBoot(ctx, address, m)
		})
	}
	return group.Wait()
}

func (r *Rig) powerOn(ctx context.Context, address string) (*machine, error) {
	ip, err := netip.ParseAddr(address)
	if err != nil || !netip.MustParsePrefix("10.0.0.0/16").Contains(ip) {
		return nil, fmt.Errorf("a machine needs an address in 10.0.0.0/16, and %q is not one", address)
	}
	octets := ip.As4()
	name := Port(address)
	if _, err := os.Stat(r.Disk(address)); err != nil {
		_, err := r.Run(ctx, fmt.Sprintf(`
			qemu-img create -q -f qcow2 -F raw -b '%s' '%s'
			ip tuntap add %s mode tap
			ip link set %[3]s mtu 1600 txqueuelen 10000 master br0 up`, r.image.file("host.img"), r.Disk(address), name))
		if err != nil {
			return nil, err
		}
	}
	console, err := os.OpenFile(r.Console(address), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer console.Close()

	options := fmt.Sprintf("%s rig.address=%s systemd.hostname=%s", kernelOptions, address, name)
	power, cutPower := context.WithCancel(context.Background())
	// With more than one CPU, QEMU 7.2's emulator crashes the kernel as nested guests come and go.
	qemu := r.Command(power, "qemu-system-x86_64", "-name", address, "-nodefaults", "-display", "none",
		"-machine", "q35,sata=off,smbus=off,i8042=off", "-accel", "tcg,tb-size=256", "-cpu", "EPYC,+svm,+npt,check=off", "-smp", "1", "-m", fmt.Sprint(memoryMiB),
		"-kernel", r.image.file("vmlinuz"+r.kernel), "-initrd", r.image.file("initrd"+r.kernel),
		"-append", options,
		"-drive", "if=virtio,cache=unsafe,file="+r.Disk(address), "-device", "virtio-rng-pci",
		"-netdev", "tap,id=net,script=no,downscript=no,ifname="+name,
		"-device", fmt.Sprintf("virtio-net-pci,netdev=net,mac=52:54:00:00:%02x:%02x", octets[2], octets[3]),
		"-serial", "stdio")
	qemu.Stdout = console
	qemu.Stderr = console
	if err := qemu.Start(); err != nil {
		cutPower()
		return nil, err
	}
	m := &machine{cutPower: cutPower, off: make(chan struct{})}
	go func() {
		_ = qemu.Wait() // the console says why
		close(m.off)
	}()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.machines[address] = m
	return m, nil
}

func (r *Rig) awaitBoot(ctx context.Context, address string, m *machine) error {
	ctx, cancel := context.WithTimeout(ctx, bootTimeout)
	defer cancel()
	ready := "systemctl -q is-active rig-network"
	if address == Storage {
		// The grace period for the locks of NFS version 3 would hold up those of version 4 too.
		ready += "; systemctl -q is-active nfs-server; echo Y >/proc/fs/lockd/nlm_end_grace"
	}
	for {
		_, err := r.RunOn(ctx, address, ready)
		if err == nil {
			return nil
		}
		select {
		case <-m.off:
			return fmt.Errorf("%s powered off as it booted; see %s", address, r.Console(address))
		case <-ctx.Done():
			return fmt.Errorf("%s did not boot; see %s: %w", address, r.Console(address), err)
		case <-time.After(time.Second):
		}
	}
}

// CutPower stops a machine at once. It closes no connection, and its page cache is lost.
func (r *Rig) CutPower(address string) {
	m := r.machine(address)
	m.cutPower()
	<-m.off
}

// Off is closed once a machine is off, as after `systemctl poweroff`.
func (r *Rig) Off(address string) <-chan struct{} { return r.machine(address).off }

func (r *Rig) machine(address string) *machine {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.machines[address]
}

// Addresses lists the machines that have been booted.
func (r *Rig) Addresses() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Sorted(maps.Keys(r.machines))
}

// Port is the workstation's interface that is a machine's port on the switch. It is also the machine's hostname.
func Port(address string) string {
	return "m" + strings.ReplaceAll(strings.TrimPrefix(address, "10.0."), ".", "-")
}

// Console is the path of what a machine has written to its serial port.
func (r *Rig) Console(address string) string { return filepath.Join(r.dir, address+".console") }

// Disk is the path of a machine's disk, which holds its changes to the image.
func (r *Rig) Disk(address string) string { return filepath.Join(r.dir, address+".qcow2") }
