package test

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// In these tests a guest obeys `virsh reboot` only after it has moved.

// awaitReboot has an obedient guest power off, and fails the test unless it then boots on this host.
func (h *libvirtHost) awaitReboot(image string) {
	h.t.Helper()
	h.sh("printf P | dd of=%s bs=1 seek=1024 conv=notrunc", image)
	h.eventually("the guest has rebooted on "+h.name, func() bool { return strings.Contains(h.ticks("db"), "R") && h.vm("db").State == "running" })
}

func TestNoMoveLosesTheRebootOfAGuestThatShutsDownSlowly(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	image := l.obedientImage("db.raw", powerOff)
	here.adopt(diskXML(image, "raw", "vda", ""))
	here.sh("virsh reboot db --mode acpi")
	l.ferry("drain", "r0", "--deadline", "5m") // which first waits for two minutes
	there.awaitReboot(image)
}

// adoptWithCarriedReboot spares a test those minutes, by writing the note that such a move leaves. It returns an obedient image.
func (h *libvirtHost) adoptWithCarriedReboot(devices ...string) (image string) {
	image = h.obedientImage("db.raw", powerOff)
	h.adopt(diskXML(image, "raw", "vda", "") + strings.Join(devices, ""))
	h.kill(h.pids("ferry-domain-keeper", h.bin)...)
	h.sh(`sed -i 's/^{/{"reboot": {"pending": true},/' %s/run/%s/domains/*.note`, sandbox.RunDir, h.name)
	h.startAgent()
	return image
}

func TestARebootFollowsItsGuestThroughManyMoves(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	image := here.adoptWithCarriedReboot()
	l.ferry("move", "db", "--to", there.name)
	l.ferry("move", "db", "--to", here.name)
	here.awaitReboot(image)
}

// The guest has no agent, so the test writes into libvirt's file what that would. A reboot lapses
// only on a host where a shutdown can go round the door.
func TestACarriedRebootLapsesOnlyOnceAGuestAgentRuns(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	there.restartLibvirtWith("listen_tls = 0\nlisten_tcp = 1\nlisten_addr = \"127.0.0.1\"", "--listen")
	here.adoptWithCarriedReboot(`<channel type='unix'><target type='virtio' name='org.qemu.guest_agent.0'/></channel>`)
	l.ferry("move", "db", "--to", there.name)
	noteHas := func(text string) bool {
		return there.succeeds("grep -F '%s' %s/run/%s/domains/*.note", text, sandbox.RunDir, there.name)
	}
	if !noteHas(`"reboot":{"pending":true}`) {
		t.Fatal("the reboot would lapse, although the guest runs no agent")
	}
	l.eventually("the keeper knows of the agent", func() bool {
		there.sh("sed -i s/disconnected/connected/ /run/libvirt/qemu/db.xml")
		return noteHas(`"lapses"`)
	})
}

func TestAShutdownOverrulesARebootFromBeforeAMove(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	image := here.adoptWithCarriedReboot()
	l.ferry("move", "db", "--to", there.name)
	there.sh("virsh shutdown db; printf P | dd of=%s bs=1 seek=1024 conv=notrunc", image)
	l.eventually("the domain is stopped", func() bool { return l.vm("db").State == "stopped" })
	if state := there.state("db"); !strings.HasPrefix(state, "shut off") {
		t.Error("the domain has been shut down, and is", state)
	}
}

func TestAGuestThatPowersOffBeforeItsMoveHasSettledIsRebooted(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	image := here.adoptWithCarriedReboot()
	l.at(trace.Resumed, func() {
		there.sh("printf P | dd of=%s bs=1 seek=1024 conv=notrunc; until virsh domstate db | grep 'shut off'; do sleep 0.05; done", image)
	})
	l.try("move", "db", "--to", there.name)
	l.eventually("the guest has rebooted", func() bool { return strings.Contains(there.ticks("db"), "R") && l.vm("db").State == "running" })
}
