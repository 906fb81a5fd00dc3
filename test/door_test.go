package test

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// roundTheDoor begins a script whose virsh reaches libvirt's own socket, as only root can.
const roundTheDoor = "export LIBVIRT_DEFAULT_URI=qemu:///system?socket=/run/libvirt/ferry-door/libvirt-sock; "

func (h *libvirtHost) awaitDoor() {
	h.t.Helper()
	h.eventually("the door stands on "+h.name, func() bool {
		return h.succeeds("cd /run/libvirt; [ libvirt-sock -ef $(ls ferry-door/door-* | tail -1) ]")
	})
}

func (h *libvirtHost) wantRefusal(reason, script string) {
	h.t.Helper()
	if said, err := h.attempt("%s", script); err == nil || !strings.Contains(said, reason) {
		h.t.Errorf("%s: want %q, and got %v: %s", script, reason, err, said)
	}
}

// restartLibvirtWith adds lines to libvirtd.conf, and gives the daemon flags.
func (h *libvirtHost) restartLibvirtWith(config string, flags ...string) {
	h.kill(h.pids("libvirtd")...)
	h.sh("cat >>/etc/libvirt/libvirtd.conf <<'END'\n%s\nEND", config)
	h.daemon("libvirtd", append([]string{"libvirtd"}, flags...)...)
	h.sh("until virsh domcapabilities >/dev/null 2>&1; do sleep 0.1; done")
}

func TestClientsOfLibvirtDoNotNoticeTheDoor(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adoptOther("db", "<serial type='pty'/>")
	useEveryKindOfMessage := func() {
		here.awaitDoor()
		here.sh(`head -c 20M /dev/urandom >/run/bytes; mkdir -p /var/cache/pool
			virsh pool-create-as p dir --target /var/cache/pool; virsh vol-create-as p v 20M
			virsh vol-upload v /run/bytes p; virsh vol-download v /run/back p; cmp /run/bytes /run/back
			virsh vol-delete v p; virsh pool-destroy p`)
		here.sh("virsh dom-fd-associate db --name x --pass-fds 3 3</run/bytes")
		here.sh("virsh event db lifecycle >/run/event & until grep event /run/event; do virsh suspend db; virsh resume db; done")
		here.sh("virsh desc db --config --title edited")
	}
	useEveryKindOfMessage()
	here.restartLibvirtWith("")
	useEveryKindOfMessage()

	// The guest ends with its client's connection.
	tied := strings.Replace(domainXML("tied", diskXML(l.image("tied.raw", 'A'), "raw", "vda", "")), "<mac address='"+domainMAC+"'/>", "", 1)
	here.sh("cat >/run/tied.xml <<'END'\n%s\nEND", tied)
	here.daemon("client", "sh", "-c", "{ echo create /run/tied.xml --autodestroy; until [ -e /run/done ]; do sleep 0.1; done; } | virsh")
	here.awaitTicks("tied")

	here.kill(here.pids(l.bin)...)
	here.startAgent() // which brings its own door, as an upgrade does
	here.awaitDoor()
	here.kill(here.pids(l.bin, "ferry-")...)
	here.sh("virsh destroy db; virsh start db") // with no wait for the next door
	here.awaitTicks("db")
	here.awaitTicks("tied")
	here.sh("touch /run/done")
	l.eventually("the guest has ended with its client", func() bool { return here.state("tied") == "" })

	for _, door := range here.pids("ferry-door") {
		syscall.Kill(door, syscall.SIGTERM)
	}
	l.eventually("libvirt has its socket back", func() bool {
		return len(here.pids("ferry-door")) == 0 && here.succeeds("virsh domstate db")
	})
}

// Bugs 641 and 694. No log on shared storage helps either domain.
func TestNoChangeIsMadeThatNothingCanRecord(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adoptOther("reader", diskXML(l.image("reader.raw", 'A'), "raw", "vda", "<readonly/>"))
	l.awaitDefinition("reader", func(libvirt.Portable) bool { return true })
	here.adoptOnOldShare()
	here.start("foreign", domainXML("foreign", diskXML(l.image("foreign.raw", 'A'), "raw", "vda", "")))
	here.kill(here.pids(l.bin, "ferry-")...)

	here.sh("virsh desc foreign --config edited; virsh autostart foreign; virsh destroy foreign; virsh undefine foreign")
	here.sh("virsh dumpxml reader; virsh domstats; virsh suspend reader; virsh resume reader; virsh destroy reader; virsh start reader")
	const reason = "Ferry cannot record a change"
	for _, command := range []string{"desc reader --config edited", "autostart reader --disable", "undefine reader", "dumpxml reader | virsh define /dev/stdin"} {
		here.wantRefusal(reason, "virsh "+command)
	}
	here.sh("virsh suspend db; chattr -R +i %s/old", here.behind)
	mend := func() { here.sh("chattr -R -i %s/old", here.behind) }
	t.Cleanup(mend)
	here.wantRefusal(reason, fmt.Sprintf("virsh blockcopy db vda %s/rescued.raw --transient-job --wait --pivot", l.shared))
	here.wantRefusal(reason, "virsh qemu-monitor-command db --hmp snapshot_blkdev x y")

	here.startAgent()
	here.sh("virsh blockcopy db vda %s/rescued.raw --transient-job --wait --pivot; virsh resume db; virsh desc reader --config --title edited", l.shared)
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return strings.Contains(p.Definition, "rescued.raw") })
	l.awaitDefinition("reader", func(p libvirt.Portable) bool { return strings.Contains(p.Definition, "edited") })
	here.powerOff()
	l.try("host", "evacuate", "r0h0", "--fenced")
	there.sh("virsh desc reader --title | grep edited")
}

// Bugs 641 and 694. No controller runs to save the definitions, and the logs are put back as storage
// would leave them that fails each write.
func TestAnIntentOutlivesItsHost(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	for _, name := range []string{"edited", "switched", "unchanged"} {
		here.adoptOther(name, "")
		l.awaitDefinition(name, func(p libvirt.Portable) bool { return p.Log.Mark != "" })
	}
	here.sh("virsh autostart unchanged --disable")
	l.awaitDefinition("unchanged", func(p libvirt.Portable) bool { return !p.Autostart.Always })
	controllers := []*stoppedDaemon{l.kill("controller0"), l.kill("controller1")}
	here.sh("mkdir /var/cache/logs; cp %s/.ferry-* /var/cache/logs", l.shared)
	here.sh("virsh desc edited --config --title new; virsh snapshot-create-as switched --disk-only --no-metadata --diskspec vda,file=%s/overlay", l.shared)
	here.wantRefusal("error", "virsh blockjob unchanged vda --abort")
	here.powerOff()
	here.sh("rm -f %s/.ferry-*; cp /var/cache/logs/.ferry-* %[1]s", l.shared)
	for _, controller := range controllers {
		controller.start()
	}

	l.eventuallySays("host evacuate r0h0 --fenced", "would lose its last edit")
	there.awaitTicks("unchanged")
	l.expect(0, "vm start edited --fenced --lose-state")
	l.expect(3, "vm start switched --fenced --lose-state", "may lack the image with its last writes")
}

func TestAHostWithAWayRoundItsDoorDrainsButProvesNothing(t *testing.T) {
	for name, way := range map[string]struct{ config, flag, reason string }{
		"TCP":    {"listen_tls = 0\nlisten_tcp = 1\nlisten_addr = \"127.0.0.1\"", "--listen", "listens for TCP"},
		"polkit": {"", "--config=/run/finer.conf", "access_drivers"},
	} {
		t.Run(name, func(t *testing.T) {
			l, here, there := newLibvirtLab(t)
			// The daemon reads its file before that names polkit, which does not run here.
			here.sh("cp /etc/libvirt/libvirtd.conf /run/finer.conf")
			here.restartLibvirtWith(way.config, way.flag)
			here.sh(`echo 'access_drivers = ["polkit"]' >>/run/finer.conf`)
			here.doctorWith(string(libvirt.DefaultDaemon))
			if said, _ := here.attempt("%s doctor --dir %s/ferry", l.bin, here.disk); !strings.Contains(said, way.reason) {
				t.Errorf("the doctor says:\n%s", said)
			}
			here.adoptOther("db", "")
			l.expect(0, "move db --to r1h0")
			here.adoptOther("stranded", "")
			l.awaitDefinition("stranded", func(p libvirt.Portable) bool { return p.Gap != "" })
			here.powerOff()
			l.expect(1, "host evacuate r0h0 --fenced", way.reason)
			l.expect(0, "vm start stranded --fenced --new-disk")
			there.awaitTicks("stranded")
		})
	}
}

func TestTheDoorGivesNobodyAccessAndTakesNone(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adoptOther("db", "")
	const (
		member   = "setpriv --reuid 2 --regid 2 --groups 64055 env HOME=/ XDG_CACHE_HOME=/run/none virsh -c qemu:///system "
		stranger = "setpriv --reuid 1 --regid 1 --clear-groups env HOME=/ XDG_CACHE_HOME=/run/none virsh -c qemu:///system "
	)
	here.restartLibvirtWith("unix_sock_group = \"libvirt-qemu\"\nunix_sock_rw_perms = \"0770\"")
	here.awaitDoor()
	here.sh(member + "desc db --config edited")
	here.wantRefusal("Permission denied", stranger+"list")
	here.wantRefusal("Permission denied", roundTheDoor+strings.Replace(member, "-c qemu:///system", "list", 1))

	// As on Debian: anybody may connect, and polkit decides. Its rule goes by the client's own process.
	here.sh(`cd /run; mkdir -p dbus rules; sed -i /_rw/d /etc/libvirt/libvirtd.conf
		mount --bind rules /etc/polkit-1/rules.d; mkdir actions; mount --bind actions /usr/share/polkit-1/actions
		echo '<policyconfig><action id="org.libvirt.unix.manage"><defaults><allow_any>no</allow_any></defaults></action></policyconfig>' >actions/libvirt.policy
		echo 'polkit.addRule(function(action, subject) { if (subject.user == "bin" && polkit.spawn(["cat", "/proc/" + subject.pid + "/comm"]) == "virsh\\n") return polkit.Result.YES })' >rules/libvirt.rules
		dbus-daemon --system --nopidfile >/dev/null 2>&1`)
	here.daemon("polkitd", "/usr/lib/polkit-1/polkitd")
	here.restartLibvirtWith("auth_unix_rw = \"polkit\"\nunix_sock_rw_perms = \"0777\"")
	here.awaitDoor()
	l.eventually("polkit admits the member", func() bool { return here.succeeds(member + "list") })
	here.sh(member + "desc db --config edited again")
	here.wantRefusal("authentication failed", stranger+"destroy db")
	here.awaitTicks("db")
}

// Bug 108.
func TestADestroyThatEndsOnlyTheOldCopyIsNotConfirmed(t *testing.T) {
	_, here, there := newLibvirtLab(t)
	here.adopt(diskXML(here.image("db.raw", 'A'), "raw", "vda", ""), "--max-silence", "2m")
	if said := here.destroyAt(trace.Committed); !strings.Contains(said, "Ferry has moved db to r1h0") {
		t.Errorf("virsh has said %q", said)
	}
	there.awaitTicks("db")
}

// Bug 1400.
func TestVirshStartsNoSecondCopyOnAnotherHost(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	disk := diskXML(l.image("db.raw", 'A'), "raw", "vda", "<readonly/>") // so that no lock stops a second copy
	here.adopt(disk)
	here.sh("virsh save db %s/memory; virsh restore %[1]s/memory", l.shared)
	l.eventuallySays("vm list db", "running")
	there.sh("cat >/run/db.xml <<'END'\n%s\nEND\nvirsh define /run/db.xml", domainXML("db", disk))
	wantRefusals := func(reason string) {
		t.Helper()
		var starts sync.WaitGroup
		for _, start := range []string{"create /run/db.xml", "start db", "restore " + l.shared + "/memory"} {
			starts.Go(func() { there.wantRefusal(reason, "virsh "+start) })
		}
		if starts.Wait(); len(there.pids(qemuProgram)) > 0 {
			t.Fatal("a second copy runs")
		}
	}
	wantRefusals("running on r0h0")

	here.sh("virsh destroy db")
	l.eventuallySays("vm list db", "stopped")
	here.kill(here.pids(l.bin)...)
	here.sh("virsh start db")
	wantRefusals("r0h0 does not answer")

	here.startAgent()
	l.eventually("Ferry knows that db runs", func() bool { return l.vm("db").State == "running" && len(here.pids(keeperProgram)) > 0 })
	here.kill(here.pids(qemuProgram)...)
	l.eventuallySays("vm list db", "lost")
	there.sh("virsh start db")
	l.expect(3, "vm start db", "r1h0")
	there.sh("virsh destroy db")
	l.eventually("db starts on its own host", func() bool { return here.succeeds("virsh start db || virsh list --name | grep -x db") })

	here.sh("virsh destroy db")
	there.sh("virsh start db")
	here.wantNoCopy("libvirt runs db on r1h0", "virsh start db")
	l.expect(0, "vm adopt db --at r1h0 --max-silence 10s")
	there.awaitTicks("db")
}

// Bug 1402. No controller runs to save the definition, or no agent to record the edit.
func TestATransientDomainBootsWithNoDiskThatWasDetached(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	for _, name := range []string{"heard", "unheard"} {
		here.adoptOther(name, diskXML(l.image(name+".raw", 'A'), "raw", "vda", "")+
			"<controller type='scsi' model='virtio-scsi'/><disk type='file'><source file='"+l.image(name+".data", 'B')+"'/><target dev='sda' bus='scsi'/></disk>")
		here.sh("virsh undefine %s", name)
		l.awaitDefinition(name, func(p libvirt.Portable) bool { return p.Transient && p.Log.Mark != "" })
	}
	controllers := []*stoppedDaemon{l.kill("controller0"), l.kill("controller1")}
	here.sh("virsh 'detach-disk heard sda; destroy heard'")
	here.kill(here.pids(l.bin)...)
	here.sh("virsh 'detach-disk unheard sda; destroy unheard'")
	for _, controller := range controllers {
		controller.start()
	}
	here.startAgent()
	for _, name := range []string{"heard", "unheard"} {
		l.eventuallySays("vm list "+name, "stopped")
		l.expect(3, "vm start "+name, "would lose its last edit", "--lose-state")
		l.expect(0, "vm start "+name+" --lose-state")
	}
}

// Bug 1403.
func TestTheDoorRefusesNoEditThatItNeedNot(t *testing.T) {
	l, here, _ := newLabWithDrives(t)
	here.sh("cp %s %s/local.raw", l.image("local.raw", 'A'), libvirt.ImagesDir)
	here.adoptOther("local", diskXML(libvirt.ImagesDir+"/local.raw", "raw", "vda", ""))
	here.adoptOther("reader", diskXML(l.image("reader.raw", 'A'), "raw", "vda", "<readonly/>"))
	l.awaitDefinition("reader", func(libvirt.Portable) bool { return true })
	l.eventually("the host knows that the ledger has the definition", func() bool {
		return here.succeeds("find /etc/libvirt /run/libvirt -name '*.stays' | grep .")
	})

	here.kill(here.pids(l.bin)...)
	var edit sync.WaitGroup
	edit.Go(func() { here.sh("touch /run/editing; virsh desc reader --config --title edited") })
	here.sh("until [ -e /run/editing ]; do sleep 0.01; done; sleep 0.2")
	here.startAgent()
	edit.Wait()

	here.sh("virsh autostart local --disable; virsh autostart reader --disable")
	here.cutPower()
	here.startLibvirt()
	here.sh("%s libvirt-door %s", l.bin, here.data)
	here.awaitDoor()
	here.sh("virsh desc local --config --title edited")
}

// The host boots as under systemd: libvirt's socket, then ferry-door.service, a client, and at last the agent.
func TestAClientThatComesBeforeTheAgentPassesTheDoor(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	isProven := func(p libvirt.Portable) bool { return p.Gap == "" }
	for _, firstDoor := range []string{"true", l.bin + " libvirt-door " + here.data} {
		here.powerOff()
		here.startLibvirt()
		here.sh("%s", firstDoor)
		here.daemon("client", "sh", "-c", "{ echo list; sleep infinity; } | virsh >/run/libvirt/said")
		here.sh("until grep State /run/libvirt/said; do sleep 0.05; done")
		here.startAgent()
		name := fmt.Sprint("db", len(firstDoor))
		here.adoptOther(name, "")
		l.awaitDefinition(name, func(p libvirt.Portable) bool { return isProven(p) == (firstDoor != "true") })
		here.kill(here.pids("virsh")...)
		l.awaitDefinition(name, isProven)
		here.sh("virsh autostart %s --disable", name)
	}
}

// Bug 1382. A host's shutdown saves its domains so, after its agent has stopped.
func TestNoEvacuationDropsMemoryThatWasSavedWhileTheAgentWasDown(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adoptOther("db", "")
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.Log.Mark != "" })
	here.kill(here.pids(l.bin)...)
	here.sh("virsh managedsave db")
	here.powerOff()
	l.eventuallySays("host evacuate r0h0 --fenced", "--lose-state")
}

// Bug 1386. The definition is saved before the agent has looked at the domain's adoption.
func TestADomainWithLocalDisksCanBeEditedWhileItsAgentIsDown(t *testing.T) {
	const image = "/var/lib/libvirt/images/db.raw"
	l, here, _ := newLibvirtLab(t)
	here.sh("mkdir -p $(dirname %s); cp %s %[1]s", image, l.image("db.raw", 'A'))
	here.adopt(diskXML(image, "raw", "vda", ""))
	l.eventually("the door has been told", func() bool {
		return here.succeeds("find /etc/libvirt /run/libvirt -name $(virsh domuuid db).stays | grep .")
	})
	here.kill(here.pids(l.bin)...)
	here.sh("virsh desc db --config edited")
}
