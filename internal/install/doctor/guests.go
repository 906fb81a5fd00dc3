package doctor

import (
	"fmt"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/qemu"
)

// examineGuests checks what a host needs for real guests. Its name is empty until it has joined.
func examineGuests(host string, dirs guestfile.Dirs) []Finding {
	findings := []Finding{finding("QEMU", "builds the default machine", tryQEMU())}
	if !findings[0].Warning {
		findings = append(findings, finding("KVM", "runs the default CPU, "+fleet.DefaultGuest.CPU, tryKVM()))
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
