package agent

import (
	"fmt"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/agent/rehearsal"
	"github.com/tallowmere/ferry/internal/agent/software"
)

// findBoot returns the boot of the host with that run directory.
func findBoot(run string) software.Boot {
	if at, inLab := rehearsal.PoweredOn(run); inLab {
		return software.Boot{ID: fmt.Sprint(at.UnixNano()), At: at}
	}
	return software.ThisBoot()
}

// addSoftware says in a status what the host runs.
func (a *api) addSoftware(status *agentv1.StatusResponse) {
	status.Software, status.WithoutLibvirt = software.Describe(a.boot), true
	if _, isReal := a.kernel.(realKernel); isReal {
		status.Software.Qemu = software.InstalledQEMU()
		status.WithoutLibvirt = a.domains.Daemon != "" && a.domains.Daemon.IsAbsent()
	}
}

// withQEMU adds to the description of a copy the QEMU that runs it, if one does.
func withQEMU(described *agentv1.Copy, vm *localvm.Copy) *agentv1.Copy {
	if vm.Spec().Hypervisor.Abilities().Machine {
		described.Qemu, described.QemuReplaced = software.QEMUOf(vm.HypervisorPid())
	}
	return described
}
