package test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

const dyingHost = `
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 256MiB, host_link: 100Mbit}
vms:
  - {group: gw, count: 2, at: r0h0, memory: 32MiB, dirty: {rate: 40MB/s}, policy: {max_silence: 20ms, max_slowdown: 0, spread: true}}
  - {group: web, count: 2, at: r0h0, memory: 8MiB, policy: {max_silence: 2s}}
`

func (l *lab) restartEvents() (events []string) {
	for _, event := range l.events() {
		if strings.HasPrefix(event.Kind, "restart.") {
			events = append(events, strings.TrimSpace(event.Kind+" "+event.Outcome))
		}
	}
	return events
}

func TestADrainRestartsOnlyTheVMsThatCannotMoveAndMay(t *testing.T) {
	l := newLab(t, dyingHost).up()
	l.expect(3, "drain r0h0 --dry-run", "gw-0", "max_silence")
	l.expect(2, "drain r0h0 --if-stuck restart", "--reason")
	l.expect(2, "drain r0h0 --if-stuck reboot --reason x", "block or restart")
	l.expect(0, "drain r0h0 --dry-run --if-stuck restart --reason dying", "gw-0 will be shut down and RESTARTED")
	l.expect(0, "vm policy gw web --if-stuck restart", "restart")
	l.expect(3, "drain r0h0 --if-stuck block --reason trading", "max_silence")
	l.expect(3, "move gw-0", "max_silence")
	l.expect(0, "drain r0h0 --prepare --exclude r0h1", "gw-0 will be shut down")
	if events := l.restartEvents(); len(events) > 0 {
		t.Fatalf("before any drain, the events are %q", events)
	}

	l.expect(0, "drain r0h0", "2 VMs moved live", "RESTARTED gw-0 on r1h", "RESTARTED gw-1 on r1h", "safe to power off")
	if want := slices.Repeat([]string{"restart.notice", "restart.outcome done"}, 2); !slices.Equal(l.restartEvents(), want) {
		t.Errorf("a spread group is to be restarted one VM at a time, and the events are %q", l.restartEvents())
	}
	if l.vm("gw-0").Host == l.vm("gw-1").Host {
		t.Error("the spread group shares a host")
	}
	l.wantPing(l.vm("gw-0"), "r0h1")
	l.expect(0, "undrain r0h0 --return", "2 VMs moved")
}

// The guest ignores its power button, so the restart lasts for as long as the window allows.
func TestADomainsRestartKeepsItsRoomAndOutlivesItsLeader(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""), append(onATenantsNetwork, "--max-silence", "1ms", "--if-stuck", "restart")...)
	local := filepath.Join(filepath.Dir(l.shared), "local")
	for _, h := range l.hosts {
		h.sh("mkdir -p %s %s/local; mount --bind %[2]s/local %[1]s", local, h.disk)
	}
	here.sh("cp %s %s/", l.image("local.raw", 'B'), local)
	here.adoptOther("local", diskXML(local+"/local.raw", "raw", "vda", ""))
	l.expect(0, "vm policy local --max-silence 1ms --if-stuck restart")
	l.expect(3, "drain r0h0 --deadline 20s", "its restart needs 25s")

	l.expect(0, "drain r0h0 --deadline 45s --detach --id dying")
	l.eventually("both guests have been told", func() bool {
		return l.countInLogs("r0h0*", "has been told to shut down") == 2
	})
	leader, _ := l.scrapeLeader()
	l.kill(leader)
	l.expect(3, "vm create filler --memory 970MiB --at r1h0", "the most that is free")
	l.expect(0, "attach dying", "RESTARTED db on r1h0", "RESTARTED local on r1h0")
	if ticks := there.awaitTicks("db") + there.awaitTicks("local"); !strings.Contains(ticks, "AB") {
		t.Errorf("the guests print %q", ticks)
	}
	there.sh("virsh list --autostart --name | grep local")
	l.eventually("the source has given the domains up", func() bool { return here.state("db")+here.state("local") == "" })
}

func TestARestartedGuestTakesItsLocalDiskAlong(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("qemu")).up()
	l.expect(0, "vm policy db --max-silence 1ms --if-stuck restart")
	l.expect(0, "drain r0", "RESTARTED db-0 on r1h0", "safe to power off")
	l.awaitLabel("r1h0", "live")
	l.wantPing(l.vm("db-0"), "r1h0")
}

func TestADomainThatObeysItsPowerButtonIsNotCutOff(t *testing.T) {
	l := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB}
vms: [{group: db, count: 1, at: [r0], memory: 192MiB, hypervisor: libvirt}]
`).up()
	l.expect(0, "vm policy db --max-silence 1ms --if-stuck restart")
	l.expect(0, "drain r0", "RESTARTED db-0 on r1h0", "safe to power off")
	if l.countInLogs("r0h0*", "its power is cut") > 0 {
		t.Error("the guest has not shut down cleanly")
	}
	l.wantPing(l.vm("db-0"), "r1h0")
}

// Bug 371.
func TestARestartWaitsForItsSourcesAgent(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""), "--max-silence", "1ms", "--if-stuck", "restart")
	l.expect(0, "drain r0h0 --deadline 35s --detach")
	l.eventually("the guest has been told", func() bool { return l.countInLogs("r0h0*", "has been told to shut down") > 0 })
	here.kill(here.pids(l.bin)...)
	here.sh("virsh destroy db")
	time.Sleep(70 * time.Second) // for longer than a boot outlasts other obstacles
	here.startAgent()
	there.awaitTicks("db")
}

// Bug 667.
func TestNoDomainIsShutDownForARestartIfItsDiskCannotFollow(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	image := l.localImage(here)
	here.adopt(diskXML(image, "raw", "vda", ""), "--max-silence", "1ms", "--if-stuck", "restart")
	here.sh("virsh define /dev/stdin <<'END'\n%s\nEND", domainXML("clone", diskXML(image, "raw", "vda", "<readonly/>")))
	l.expect(3, "drain r0h0 --deadline 35s --dry-run")
	if r := l.try("drain", "r0h0", "--deadline", "35s"); r.code == 0 || !strings.Contains(r.String(), "the domain clone uses") {
		t.Error("the drain said:", r)
	}
	if l.countInLogs("r0h0*", "has been told to shut down") > 0 {
		t.Fatal("the guest has been shut down in vain")
	}
	here.sh("virsh undefine clone")
	l.expect(0, "drain r0h0 --deadline 35s", "RESTARTED db on r1h0")
	there.awaitTicks("db")
}

func TestNoDomainIsShutDownForARestartIfItsDiskIsInMemory(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.sh("mkdir -p %[1]s && mount -t tmpfs none %[1]s", libvirt.ImagesDir)
	here.adopt(diskXML(l.localImage(here), "raw", "vda", ""), "--max-silence", "1ms", "--if-stuck", "restart")
	l.expect(3, "drain r0h0 --deadline 35s --dry-run")
	if r := l.try("drain", "r0h0", "--deadline", "35s"); r.code == 0 || !strings.Contains(strings.Join(strings.Fields(r.String()), " "), "only r0h0 has its disks") {
		t.Error("the drain said:", r)
	}
	if l.countInLogs("r0h0*", "has been told to shut down") > 0 {
		t.Error("the guest has been shut down in vain")
	}
}
