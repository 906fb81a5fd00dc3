package agent

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/agent/rehearsal"
	"github.com/tallowmere/ferry/internal/agent/software"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/uptime"
)

// findBoot returns the boot of the host with that run directory.
//
// A shutdown stops the agent and ferry-shutdown.service, and a crash stops neither. Only a boot's first agent
// can tell which it was, so it leaves the answer for the later ones.
func findBoot(run, data string, afterStop bool, log *slog.Logger) software.Boot {
	boot := software.ThisBoot()
	if at, inLab := rehearsal.PoweredOn(run); inLab {
		boot = software.Boot{ID: fmt.Sprint(at.UnixNano()), At: at}
	}
	path := filepath.Join(run, "unclean-boot")
	note, _ := os.ReadFile(path) // which a boot's first agent does not find
	var id string
	if _, err := fmt.Sscanln(string(note), &id, &boot.Unclean); err == nil && id == boot.ID {
		return boot
	}
	boot.Unclean = takeCrashedBoots(data, log) || !afterStop
	if err := os.WriteFile(path, fmt.Appendln(nil, boot.ID, boot.Unclean), 0o600); err != nil {
		log.Warn("cannot note for the next agent whether this boot has followed a crash", "error", err)
	}
	return boot
}

// takeCrashedBoots reports whether ferry-shutdown.service has left the note of an earlier boot, and removes each such note.
func takeCrashedBoots(data string, log *slog.Logger) (found bool) {
	dir := filepath.Join(data, "boots")
	notes, _ := os.ReadDir(dir) // a host without that unit has none
	for _, note := range notes {
		if note.Name() == strings.ReplaceAll(uptime.Boot(), "-", "") {
			continue
		}
		found = true
		if err := os.Remove(filepath.Join(dir, note.Name())); err != nil {
			log.Warn("cannot remove the note of a crash, so the next boot will count as one too", "error", err)
		}
	}
	return found
}

// addSoftware says in a status what the host runs.
func (a *api) addSoftware(status *agentv1.StatusResponse) {
	status.Software, status.WithoutLibvirt = software.Describe(a.boot), true
	if _, isReal := a.kernel.(realKernel); isReal {
		status.Software.Qemu = software.InstalledQEMU()
		status.WithoutLibvirt = a.domains.Daemon != "" && a.domains.Daemon.IsAbsent()
	}
}

// withSoftware adds to the description of a copy what runs it, and whether its guest is booting.
func withSoftware(described *agentv1.Copy, vm *localvm.Copy) *agentv1.Copy {
	described.OldKeeper = vm.Keeper() != nil && vm.Keeper().HasOldKeeper()
	if vm.Spec().Hypervisor.Abilities().Machine {
		described.Qemu, described.QemuReplaced = software.QEMUOf(vm.HypervisorPid())
		bootedHere := fleet.Gate(described.Gate) == fleet.Running && described.Move == "" && described.Lineage == 0
		described.Booting = bootedHere && vm.Spec().Group != "" && software.IsBooting(vm.HypervisorPid())
	}
	return described
}
