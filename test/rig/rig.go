// Package rig boots real hosts for tests: Debian machines with systemd, ssh, KVM and NFS.
//
// QEMU emulates each machine, down to a CPU with AMD's virtualisation extensions, so the
// rig needs no KVM itself. It shows behaviour and counts, never milliseconds: the machines'
// clocks run at about a quarter of real time, so that their CPUs seem less slow to them.
//
// The machines and a "workstation" share one network namespace, which has no way out and
// ends with the process that made it. Installing Ferry is left to the caller.
package rig

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tallowmere/ferry/internal/system/namespace"
)

const (
	// GuestCPU is the CPU model that the machines' KVM can give to a guest.
	GuestCPU = "Nehalem,-vme,-cx16"

	// Storage is the address of the machine that serves the guests' files by NFS, if it is
	// among those booted.
	Storage = "10.0.0.1"

	// Export is the directory that Storage serves, and Guests is where every other machine
	// mounts it. It holds a Debian guest with PostgreSQL, as debian.img and debian.qcow2,
	// and a small guest of BusyBox, as vmlinuz and initrd. Both guests run a shell on TCP
	// port 23. The Debian guest whose MAC address ends in NN has the address 100.64.0.NN.
	// On Storage, `rig-guest-disk NAME.img [SCRIPT]` makes another Debian guest, which runs SCRIPT as it boots.
	Export = "/srv/shared"
	Guests = "/var/lib/ferry/guests"
)

// A Rig is a network with a workstation, and the machines that have been booted on it.
type Rig struct {
	image   Image
	dir     string
	network *os.File
	kernel  string // the suffix of its files in the image

	mu       sync.Mutex
	machines map[string]*machine // by address
}

// New makes a rig that has no machines yet. It keeps their disks and consoles in dir.
func New(image Image, dir string) (*Rig, error) {
	r := &Rig{image: image, dir: dir, machines: map[string]*machine{}}
	err := namespace.Fresh(func() (err error) {
		r.network, err = os.Open(namespace.Current)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := r.makeWorkstation(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// enterScript runs its arguments on the workstation. FERRY_LAB and the others keep ferry
// from finding a cluster of the real machine.
const enterScript = `#!/bin/sh
cd '%[1]s/home'
exec nsenter --net=%[2]s env HOME="$PWD" PATH='%[1]s/bin':"$PATH" FERRY_LAB='%[1]s/no-lab' FERRY_CONFIG= XDG_CONFIG_HOME= "$@"
`

// sshScript runs the real ssh or scp, with the rig's key and none of the user's settings.
// The ciphers are those that an emulated CPU computes soonest.
const sshScript = `#!/bin/sh
exec %s -F none -i '%s' -o BatchMode=yes -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -o LogLevel=ERROR \
	-o ConnectTimeout=120 -o ServerAliveInterval=10 -o ServerAliveCountMax=18 \
	-o KexAlgorithms=curve25519-sha256 -o Ciphers=chacha20-poly1305@openssh.com "$@"
`

func (r *Rig) makeWorkstation() error {
	network := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), r.network.Fd())
	scripts := map[string]string{"enter": fmt.Sprintf(enterScript, r.dir, network)}
	for _, tool := range []string{"ssh", "scp"} {
		path, err := exec.LookPath(tool)
		if err != nil {
			return fmt.Errorf("%w; .ci/install installs what the rig needs", err)
		}
		scripts["bin/"+tool] = fmt.Sprintf(sshScript, path, r.image.file("key"))
	}
	if err := errors.Join(os.MkdirAll(r.Home(), 0o755), os.MkdirAll(filepath.Join(r.dir, "bin"), 0o755)); err != nil {
		return err
	}
	for name, text := range scripts {
		if err := writeProgram(filepath.Join(r.dir, name), text); err != nil {
			return err
		}
	}
	_, err := r.Run(context.Background(), `
		ip link set lo up
		ip link add br0 mtu 1600 up type bridge mcast_snooping 0
		ip link set br0 address 52:54:00:00:ff:fe
		ip address add 10.0.255.254/16 dev br0`)
	return err
}

// writeProgram keeps other goroutines from forking while the file is open: a child that
// inherited it would make running it fail with "text file busy".
func writeProgram(path, text string) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	return os.WriteFile(path, []byte(text), 0o755)
}

// Home is the workstation's home directory, in which its commands run.
func (r *Rig) Home() string { return filepath.Join(r.dir, "home") }

// Enter is the path of a program that runs its arguments on the workstation.
func (r *Rig) Enter() string { return filepath.Join(r.dir, "enter") }

// AddProgram puts a program of the real machine on the workstation's path.
func (r *Rig) AddProgram(path string) error {
	return os.Symlink(path, filepath.Join(r.dir, "bin", filepath.Base(path)))
}

// Command is a program on the workstation, where ssh and scp reach root on every machine.
// The program and its children are killed when ctx ends.
func (r *Rig) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, r.Enter(), args...)
	// In one session, the kernel's autogroups would give all the machines together the CPU weight of one.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = 10 * time.Second
	return cmd
}

// Run runs a shell script on the workstation, and returns its standard output. The script
// stops at the first command that fails.
func (r *Rig) Run(ctx context.Context, script string) (string, error) {
	return output(r.Command(ctx, "bash", "-euc", script), "the workstation", script)
}

// RunOn is Run for the machine at an address.
func (r *Rig) RunOn(ctx context.Context, address, script string) (string, error) {
	return output(r.Command(ctx, "ssh", "root@"+address, "set -eu\n"+script), address, script)
}

func output(cmd *exec.Cmd, where, script string) (string, error) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("run `%s` on %s: %w\n%s%s", strings.TrimSpace(script), where, err, &stderr, stdout)
	}
	return string(stdout), err
}

// Close cuts every machine's power, and gives up the network. The directory stays.
func (r *Rig) Close() error {
	for _, address := range r.Addresses() {
		r.CutPower(address)
	}
	return errors.Join(os.RemoveAll(r.Enter()), r.network.Close())
}
