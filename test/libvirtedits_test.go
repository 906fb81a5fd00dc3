package test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// In these tests, libvirt must not confirm a command whose effect Ferry then drops.

// holdChanges plays a change of db that the daemon has yet to answer. It runs a script as it ends.
func (h *libvirtHost) holdChanges(id, script string) (end func()) {
	h.sh(`setsid --fork flock --shared /run/libvirt/ferry-door/%s.changes sh -c 'touch /run/changing; while [ -e /run/changing ]; do sleep 0.05; done; %s' >/dev/null 2>&1
		until [ -e /run/changing ]; do sleep 0.05; done`, id, script)
	return func() { h.sh("rm /run/changing") }
}

// Bug 2005.
func TestABootOnAnotherHostDropsNoConfirmedEdit(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	id := here.sh("virsh domuuid db")
	l.ferry("vm", "stop", "db", "--force")
	for _, h := range l.hosts { // each start waits for the test, and fails if there is a file
		h.sh(`install /dev/stdin /etc/libvirt/hooks/qemu.d/wait <<'END'
#!/bin/sh
[ $1/$2 = db/start ] || exit 0
touch /run/starting; while [ -e /run/wait ]; do sleep 0.05; done; rm /run/starting; [ ! -e /run/refuse ]
END`)
		h.restartLibvirtWith("")
		h.awaitDoor()
	}
	type edit struct{ script, proof string }
	edits := []edit{
		{"virsh desc db --config --title round$R", "virsh desc db --config --title | grep round$R"},
		{"virsh autostart db", hasAutostart},
		{"virsh snapshot-create-as db round$R --disk-only --diskspec vda,snapshot=external,file=" + l.shared + "/round$R", "virsh dumpxml db --inactive | grep /round$R"},
	}
	define := edit{
		"sed \"s,</name>,&<description>round$R</description>,\" /run/shown.xml | virsh define /dev/stdin", "virsh desc db --config | grep round$R",
	}
	round := 0
	// editDuringBoot has a host's libvirt hear the edits while another's starts db, and returns how many it has confirmed.
	editDuringBoot := func(editor, booter *libvirtHost, edits ...edit) (confirmed int) {
		t.Helper()
		round++
		owner := l.hosts[l.vm("db").Host]
		editor.sh("cat >/run/shown.xml <<'END'\n%s\nEND", owner.sh("virsh autostart db --disable >/dev/null; virsh desc db --config '' >/dev/null; virsh dumpxml db"))
		booter.sh("touch /run/wait")
		var all sync.WaitGroup
		all.Go(func() { l.try("vm", "start", "db", "--at", booter.name) })
		booter.sh("until [ -e /run/starting ]; do sleep 0.05; done")
		succeeded := make([]bool, len(edits))
		for i, edit := range edits {
			all.Go(func() { succeeded[i] = editor.succeeds("R=%d; %s", round, edit.script) })
		}
		booter.sh("sleep 2; rm /run/wait") // time for the calls to reach the door
		all.Wait()
		owner = l.hosts[l.vm("db").Host]
		for i, edit := range edits {
			if succeeded[i] {
				confirmed++
				if !owner.succeeds("R=%d; %s", round, edit.proof) {
					t.Errorf("%s has confirmed `%s`, and %s does not have it", editor.name, edit.script, owner.name)
				}
			}
		}
		return confirmed
	}

	editDuringBoot(here, there, append(edits[:2:2], define)...)
	there.awaitTicks("db")
	l.eventually("the old host has no definition", func() bool { return here.state("db") == "" })
	l.ferry("vm", "stop", "db", "--force")

	// The edits only wait for a boot that stays at home, or that fails elsewhere.
	if confirmed := editDuringBoot(there, there, edits[:2]...); confirmed != 2 {
		t.Errorf("a boot at home has failed %d edits", 2-confirmed)
	}
	l.ferry("vm", "stop", "db", "--force")
	here.sh("touch /run/refuse")
	editDuringBoot(there, here, edits[0], edits[2])
	there.sh("virsh desc db --config --title afterwards")
	editDuringBoot(here, here, define)
	here.sh("rm /run/refuse")

	// A boot waits for an edit that has begun before it.
	end := there.holdChanges(id, roundTheDoor+"virsh desc db --config --title slow")
	var boot sync.WaitGroup
	boot.Go(func() { l.try("vm", "start", "db", "--at", here.name) })
	there.sh("until [ -e /run/libvirt/ferry-confirmed/%s.leaving ]; do sleep 0.05; done", id)
	end()
	boot.Wait()
	here.sh("virsh desc db --config --title | grep slow")

	// libvirt itself refuses a manager that goes round the door, and only until the boot has ended.
	l.eventually("the old host has no definition", func() bool { return there.state("db") == "" })
	l.ferry("vm", "stop", "db", "--force")
	here.daemon("manager", "sh", "-c", roundTheDoor+"{ echo list; sleep infinity; } | virsh")
	here.sh("until [ -s /run/libvirt/ferry-door/gap ]; do sleep 0.05; done")
	editDuringBoot(here, there, edit{roundTheDoor + edits[0].script, edits[0].proof})
	l.eventually("the old host takes definitions again", func() bool { return here.succeeds("[ ! -e /etc/libvirt/qemu/db.xml.new ]") })
	here.kill(here.pids("virsh")...)
	here, there = there, here

	// A host that returns from an evacuation takes no edit of the definition that it is about to remove.
	l.eventually("the old host has no definition", func() bool { return there.state("db") == "" })
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.Log.Mark != "" })
	here.powerOff()
	l.ferry("host", "evacuate", here.name, "--fenced")
	here.startLibvirt()
	here.sh("%s libvirt-door %s", l.bin, here.data)
	end = here.holdChanges(id, "true") // which keeps the definition there
	here.daemon("agent", here.agent...)
	l.eventually("the door names the new host", func() bool {
		said, _ := here.attempt("virsh desc db --config --title stale")
		return strings.Contains(said, "now a domain of "+there.name)
	})
	end()
	l.eventually("the old host has no definition", func() bool { return here.state("db") == "" })
}

// Bugs 2008 and 2028. libvirt gives up on a silent client after four seconds.
func TestATiedDomainAndAMountedSocketOutlastTheirDoor(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.restartLibvirtWith("keepalive_interval = 1\nkeepalive_count = 3")
	here.awaitDoor()
	tie := func(name, way string) (client int) {
		text := strings.Replace(domainXML(name, diskXML(l.image(name+".raw", 'A'), "raw", "vda", "")), "<mac address='"+domainMAC+"'/>", "", 1)
		here.sh("cat >/run/%s.xml <<'END'\n%s\nEND", name, text)
		here.daemon(name, "bash", "-c", fmt.Sprintf("%s{ echo create /run/%s.xml --autodestroy; sleep infinity; } | exec -a client-%[2]s virsh", way, name))
		here.awaitTicks(name)
		return here.pids("client-" + name)[0]
	}
	awaitEnd := func(name string) {
		t.Helper()
		l.eventually(name+" has ended", func() bool { return !strings.Contains(here.sh("virsh list --name"), name) })
	}
	tied, witness := tie("tied", ""), tie("witness", roundTheDoor)

	l.freeze(tie("silent", "")) // while the door lives, nothing speaks for a client
	awaitEnd("silent")

	here.kill(here.pids("ferry-door")...)
	l.freeze(witness) // whose end shows that libvirt has had its time
	awaitEnd("witness")
	here.awaitTicks("tied")
	here.kill(tied)
	awaitEnd("tied")

	// A container has mounted the socket. One client keeps the first door alive, which must not hide that the last has died.
	const contained = "timeout 50 virsh -c qemu:///system?socket=/run/mounted list"
	here.sh("touch /run/mounted; mount --bind /run/libvirt/libvirt-sock /run/mounted")
	for _, isBusy := range []bool{false, true} {
		if isBusy {
			tie("lingering", "")
		}
		first := here.pids("ferry-door", "/bin/bash")
		here.kill(here.pids(l.bin)...)
		here.startAgent()
		here.awaitDoor()
		isFirst := func(pid int) bool { return slices.Contains(first, pid) }
		if isBusy {
			here.kill(slices.DeleteFunc(here.pids("ferry-door", "/bin/bash"), isFirst)...)
			l.eventually("the agent has started another door", func() bool { return len(here.pids("ferry-door")) == 2 })
		} else {
			l.eventually("the first door has ended", func() bool { return !slices.ContainsFunc(here.pids("ferry-door", "/bin/bash"), isFirst) })
		}
		here.sh(contained)
	}
}

// Bugs 2038 and 2120.
func TestNoDomainOutlastsAConfirmedDestroyOrDeletion(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	l.at(trace.Pausing, func() { there.wantRefusal("the guest may run on", "virsh destroy db") })
	l.ferry("move", "db", "--to", there.name)
	there.awaitTicks("db")

	there.sh("virsh undefine db")
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.Transient && p.Log.Mark != "" })
	destroy := func() {
		there.sh("virsh destroy db")
		l.eventuallySays("vm list db", "stopped")
	}
	destroy()
	l.expect(3, "vm start db", "has been undefined")
	l.expect(3, "vm start db --at "+here.name, "has been undefined")

	// From its next boot on, the domain is an ordinary transient one.
	l.expect(0, "vm start db --new-disk --at "+there.name)
	l.awaitDefinition("db", func(p libvirt.Portable) bool {
		return there.succeeds("grep mark-%s '%s'", p.Log.Mark, p.Log.Path)
	})
	destroy()
	l.expect(0, "vm start db")
}

// Bug 2017.
func TestNoGuestFallsIntoThePortOfAnotherDomain(t *testing.T) {
	l, here, there := newLabWithOpenVSwitch(t)
	const plain, unplugged, linux = "52:54:00:00:00:61", "52:54:00:00:00:62", "52:54:00:00:00:63"
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "") + ethernetXML(plain, "tap1") + ethernetXML(unplugged, "tap2") + ethernetXML(linux, "tap3"))
	here.sh("ovs-vsctl add-port br-int tap1; ip link set tap3 master tenant")
	leave := func(h *libvirtHost, port string) { h.sh("ovs-vsctl add-port br-int %s 2>/dev/null", port) }
	for _, tap := range []string{"tap1", "tap2", "tap3"} {
		leave(there, tap+" tag=9")
		there.awaitRefusal("ovs-vsctl del-port " + tap)
		there.sh("ovs-vsctl del-port %s", tap)
	}

	// A plain port is replaced.
	leave(there, "tap1")
	leave(there, "tap3")
	l.ferry("move", "db", "--to", there.name)
	if ports := there.sh("ovs-vsctl list-ports br-int | grep tap; ls /sys/class/net/tenant/brif | grep tap"); ports != "tap1\ntap3" {
		t.Errorf("br-int and tenant have the ports %q", ports)
	}

	// A boot may use a port that an operator has set up on each host, unless that is labelled as another guest's.
	l.eventually("the old copy has ended, with its TAPs", func() bool {
		return here.state("db") == "" && !here.succeeds("ls /sys/class/net | grep tap[123]")
	})
	l.ferry("vm", "stop", "db", "--force")
	here.sh("ovs-vsctl set port tap1 tag=9")
	l.expect(3, "vm start db --at "+here.name, "ovs-vsctl del-port tap1")
	there.sh("ovs-vsctl set port tap1 tag=5")
	here.sh(`ovs-vsctl set interface tap1 external_ids:attached-mac='"%s"'`, domainMAC)
	l.expect(3, "vm start db --at "+here.name, "ovs-vsctl del-port tap1")
	here.sh("ovs-vsctl clear interface tap1 external_ids")
	l.expect(0, "vm start db --at "+here.name)
}

// Bug 2165. A change that is under way keeps the source from going on, once it holds the domain.
func TestNoSnapshotComesBackThatWasDeletedAsItsDiskLeft(t *testing.T) {
	const path = libvirt.ImagesDir + "/db.qcow2"
	l, here, there := newLabWithDrives(t)
	here.sh("qemu-img convert -O qcow2 %s %s", l.image("db.raw", 'A'), path)
	here.adopt(diskXML(path, "qcow2", "vda", ""))
	l.ferry("vm", "stop", "db", "--force")
	here.sh("for name in kept early late; do virsh snapshot-create-as db $name; done")

	end := here.holdChanges(here.sh("virsh domuuid db"), roundTheDoor+"virsh snapshot-delete db early --metadata; echo $? >/run/early")
	l.ferry("drain", here.name, "--id", "drain", "--detach")
	here.sh("until [ -d /etc/libvirt/qemu/db.xml.new ]; do sleep 0.02; done; sleep 1") // time to read the records, if it did not wait
	isLateDeleted := here.succeeds("virsh snapshot-delete db late --metadata")
	end()
	l.ferry("attach", "drain")
	here.sh("until [ -s /run/early ]; do sleep 0.05; done; grep -x 0 /run/early")
	want := map[bool]string{true: "kept", false: "kept\nlate"}[isLateDeleted]
	if got := there.sh("virsh snapshot-list db --name"); got != want {
		t.Errorf("the destination has the snapshots %q, and the source has confirmed %q", got, want)
	}
}
