package doctor

import (
	"debug/elf"
	"fmt"
	"os/exec"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/notes/probe"
	"github.com/tallowmere/ferry/internal/vm/qemu"
)

// examineGuests checks what a host needs for real guests. Its name is empty until it has joined.
func examineGuests(host string, dirs guestfile.Dirs) []Finding {
	findings := []Finding{finding("QEMU", "builds the default machine", tryQEMU())}
	if !findings[0].Warning {
		findings = append(findings, finding("KVM", "runs the default CPU, "+fleet.DefaultGuest.CPU, tryKVM()))
		findings = append(findings, finding("disk notes", "a probe can see which pages hold blocks of a guest's disks", tryProbe()))
	}
	for _, dir := range dirs {
		findings = append(findings, examineStorage(host, dir)...)
	}
	return findings
}

func tryQEMU() error {
	if err := admitDefaultGuest(fleet.TCG); err != nil {
		return warnf("%w", err)
	}
	return checkIsBinary(qemu.Program)
}

// checkIsBinary warns of a wrapper. A keeper takes the first program that runs for the one that has the guest's memory.
func checkIsBinary(program string) error {
	path, err := exec.LookPath(program)
	if err != nil {
		return err
	}
	binary, err := elf.Open(path)
	if err != nil {
		return warnf("%s is not QEMU itself, so Ferry's own guests will fail; make it a link to QEMU's binary", path)
	}
	return binary.Close()
}

func tryProbe() error {
	path, err := exec.LookPath(qemu.Program)
	if err == nil {
		err = probe.Try(path)
	}
	if err != nil {
		return warnf("moves from this host will send the pages that a destination could read from the guest's disks: %w", err)
	}
	return nil
}

func tryKVM() error {
	if qemu.Accelerator() != fleet.KVM {
		return warnf("guests will be emulated, and slow; KVM needs virtualisation enabled in the firmware, the module kvm_intel or kvm_amd, and /dev/kvm open to its group")
	}
	if err := admitDefaultGuest(fleet.KVM); err != nil {
		return warnf("%w; give guests another --cpu", err)
	}
	return nil
}

// admitDefaultGuest asks what an agent asks before it takes a guest.
func admitDefaultGuest(accelerator fleet.Accelerator) error {
	spec := fleet.Spec{Name: fmt.Sprintf("a %s guest", accelerator), Hypervisor: fleet.QEMU, Guest: fleet.DefaultGuest}
	spec.Guest.Accelerator = accelerator
	return qemu.Admit(spec, nil)
}
