package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/move/trace"
)

// The test in this file gives each command that changes a domain, on each host of its move, at each phase.

// A virshCommand is made of scripts. In them $D is the domain, and $F begins the path of each of its files.
type virshCommand struct {
	name   string
	before string // runs on the source before the move
	script string
	proof  string // succeeds on the domain's host, sooner or later, if the script has succeeded
	revive string // makes the guest run again, if the script has stopped it
}

const (
	slowly         = " --bandwidth 1 --bytes"
	hurry          = "if virsh dumpxml $D | grep $F.mid; then virsh blockjob $D vda --bandwidth 0; fi; "
	lacksItsMiddle = "! qemu-img info -U $F.top | grep $F.mid"
	defineEdited   = "virsh dumpxml --migratable $D | sed 's#</name>#&<title>edited</title>#' | virsh define /dev/stdin"
)

var virshCommands = []virshCommand{
	{name: "blockpull", script: "virsh blockpull $D vda" + slowly, proof: hurry + lacksItsMiddle},
	{name: "blockcommit", script: "virsh blockcommit $D vda --top $F.mid" + slowly, proof: hurry + lacksItsMiddle},
	{name: "blockcopy", script: "virsh blockcopy $D vda $F.copy --shallow --transient-job", proof: "virsh dumpxml $D | grep '<mirror'"},
	{name: "blockresize", script: "virsh blockresize $D vda 8M", proof: "virsh domblkinfo $D vda | grep 'Capacity: *8388608'"},
	{name: "blkdeviotune", script: "virsh blkdeviotune $D vda --total-iops-sec 7777 --live", proof: "virsh blkdeviotune $D vda | grep 7777"},
	{name: "snapshot", script: "virsh snapshot-create-as $D monday --disk-only --diskspec vda,file=$F.new", proof: "virsh snapshot-info $D monday; virsh domblklist $D | grep $F.new"},
	{name: "internal snapshot", script: "virsh snapshot-create-as $D monday --no-metadata", proof: "qemu-img snapshot -U -l $F.top | grep monday"},
	{name: "checkpoint", script: "virsh checkpoint-create-as $D monday", proof: "virsh checkpoint-info $D monday"},
	{name: "attach-disk", script: "truncate -s 1M $F.more; virsh attach-disk $D $F.more vdb --live", proof: "virsh domblklist $D | grep $F.more"},
	{name: "detach-interface", script: "virsh detach-interface $D bridge --config", proof: "! virsh dumpxml --inactive $D | grep '<interface'"},
	{name: "domif-setlink", script: "virsh domif-setlink $D " + domainMAC + " down", proof: "virsh domif-getlink $D " + domainMAC + " | grep down"},
	{name: "setmaxmem", script: "virsh setmaxmem $D 64M --config", proof: "virsh dumpxml --inactive $D | grep '>65536<'"},
	{name: "desc", script: "virsh desc $D --live --config edited", proof: "virsh desc $D --live | grep edited; virsh desc $D --config | grep edited"},
	{name: "set-lifecycle-action", script: "virsh set-lifecycle-action $D crash restart --live", proof: "virsh dumpxml $D | grep '<on_crash>restart'"},
	{name: "autostart", script: "virsh autostart $D", proof: "virsh list --autostart --name | grep -x $D"},
	{name: "define", script: defineEdited, proof: "virsh dumpxml --inactive $D | grep edited"},
	// A source whose copy has ended keeps this definition, as it would keep one that came after the move.
	{name: "define a transient domain", before: "virsh undefine $D; virsh destroy $D; virsh create /run/domain.xml", script: defineEdited, proof: "grep edited $HOSTS/*/etc/qemu/$D.xml"},
	{name: "undefine", script: "virsh undefine $D", proof: "virsh list --transient --name | grep -x $D"},
	{name: "dump", script: "virsh dump $D $F.dump", proof: "test -s $F.dump"},
	{name: "reset", script: "virsh reset $D"},
	{name: "resume", script: "virsh resume $D"},
	{name: "suspend", script: "virsh suspend $D", proof: "virsh domstate $D | grep paused", revive: "virsh resume $D"},
	{name: "managedsave", script: "virsh managedsave $D", proof: "virsh dominfo $D | grep 'Managed save: *yes'", revive: "virsh start $D"},
	{name: "save", script: "virsh save $D $F.saved", proof: "test -s $F.saved", revive: "virsh restore $F.saved"},
	// This may end only the copy that is not the guest's.
	{name: "destroy", script: "virsh destroy $D", revive: "virsh domstate $D | grep running || virsh start $D"},
}

// startingQEMU is between the source's Begin and its Perform, where no agent reports a phase.
const startingQEMU trace.Phase = "starting"

// holdStarts installs a hook of libvirt's that holds a move there, at one of its operations, once /run/hold exists.
func (h *libvirtHost) holdStarts(operation string) {
	h.sh(`install /dev/stdin /etc/libvirt/hooks/qemu.d/hold <<'END'
#!/bin/sh
[ $2 = %s ] && mv /run/hold /run/held 2>/dev/null || exit 0
while [ -e /run/held ]; do sleep 0.02; done
END`, operation)
}

type commandCase struct {
	virshCommand
	side  string
	phase trace.Phase
}

func (c commandCase) String() string {
	return fmt.Sprintf("%s on the %s at %s", c.name, c.side, c.phase)
}

// tellingCases have each lost a guest or a change. The gate runs only these.
var tellingCases = []string{
	"blockpull on the source at starting",
	"define a transient domain on the source at transferred",
	"define a transient domain on the source at resumed",
	"define on the destination at starting",
	"blockresize on the destination at copying",
	"managedsave on the destination at transferred",
	"suspend on the destination at committed",
	"suspend on the source at paused",
	"suspend on the source at committed",
}

func TestNoCommandInAMoveLosesTheGuestOrAChange(t *testing.T) {
	t.Parallel()
	var telling []commandCase
	for _, side := range []string{"source", "destination"} {
		for _, phase := range []trace.Phase{startingQEMU, trace.Copying, trace.Pausing, trace.Paused, trace.Transferred, trace.Committed, trace.Resumed} {
			var others []commandCase
			for _, command := range virshCommands {
				if c := (commandCase{command, side, phase}); slices.Contains(tellingCases, c.String()) {
					telling = append(telling, c)
				} else {
					others = append(others, c)
				}
			}
			t.Run(fmt.Sprint("the ", side, " at ", phase), func(t *testing.T) { playCommands(t, others) })
		}
	}
	if len(telling) != len(tellingCases) {
		t.Fatalf("of the telling cases, only these exist: %v", telling)
	}
	t.Run("telling cases", func(t *testing.T) { playCommands(t, telling) })
}

func playCommands(t *testing.T, cases []commandCase) {
	l, here, there := newLibvirtLab(t)
	there.holdStarts("started")
	for i, c := range cases {
		d := commandedDomain{l, c, fmt.Sprint("db", i), fmt.Sprint("move", i)}
		d.adoptOn(here)
		said, confirmed := d.moveWithCommand(map[string]*libvirtHost{"source": here, "destination": there}[c.side], there)
		t.Logf("%v: virsh says %q", c, said)
		if err := d.check(confirmed); err != nil {
			defer t.Errorf("%v: %v\n%v", c, err, l.try("explain", d.job, d.vmName)) // a test that has failed starts no domain
		}
		for _, h := range l.hosts {
			d.run(h, "virsh destroy $D")
		}
		l.try("vm", "release", d.vmName)
	}
}

// Ferry's hook lets any start through from just before libvirt takes the arriving domain's job.
func TestAnArrivingDefinitionCanBeNeitherBootedNorEdited(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	there.holdStarts("migrate")
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""), "--max-silence", "10s")
	there.sh("touch /run/hold")
	l.ferry("move", "db", "--to", there.name, "--id", "move", "--detach")
	there.sh("until [ -e /run/held ]; do sleep 0.02; done")
	for _, command := range []string{"virsh start db", "virsh start db --force-boot", "D=db; " + defineEdited} {
		if said, err := there.attempt("%s", command); err == nil || !strings.Contains(said, "Is a directory") {
			t.Errorf("%s: %s", command, said)
		}
	}
	there.sh("rm /run/held")
	l.ferry("attach", "move")
	there.awaitTicks("db")
	l.eventually("the move has settled", func() bool { return !there.succeeds(`grep -r '"db"' %s/moving`, there.data) })
	there.sh("D=db; %s; virsh destroy db; virsh start db", defineEdited)
}

// A commandedDomain is the one on which a case is played.
type commandedDomain struct {
	*libvirtLab
	commandCase
	vmName, job string
}

func (d commandedDomain) run(h *libvirtHost, script string) (said string, succeeded bool) {
	said, err := h.attempt("D=%s F=%s/%[1]s HOSTS=%[3]s/..\n%s", d.vmName, d.shared, h.disk, script)
	return said, err == nil
}

func (d commandedDomain) soonSucceeds(h *libvirtHost, script string) (said string, succeeded bool) {
	soon(func() bool {
		said, succeeded = d.run(h, script)
		return succeeded
	})
	return said, succeeded
}

func (d commandedDomain) adoptOn(h *libvirtHost) {
	files := strings.TrimSuffix(d.image(d.vmName+".raw", 'A'), ".raw")
	h.sh(`qemu-img create -f qcow2 -F raw -b %s.raw %[1]s.mid 4M; qemu-io -c 'write 1M 3M' %[1]s.mid
		qemu-img create -f qcow2 -F qcow2 -b %[1]s.mid %[1]s.top`, files)
	h.start(d.vmName, domainXML(d.vmName, diskXML(files+".top", "qcow2", "vda", "")))
	if said, succeeded := d.run(h, d.before); !succeeded {
		d.t.Fatal(said)
	}
	h.awaitTicks(d.vmName)
	d.ferry("vm", "adopt", d.vmName, "--at", h.name, "--max-silence", "10s")
}

// moveWithCommand returns once virsh has answered, and the move's job has ended.
func (d commandedDomain) moveWithCommand(at, to *libvirtHost) (said string, confirmed bool) {
	answered, attemptEnded := make(chan struct{}), make(chan struct{})
	give := func() {
		d.at(trace.Ended, func() { close(attemptEnded) })
		go func() {
			defer close(answered)
			said, confirmed = d.run(at, d.script)
		}()
		select {
		case <-answered:
		case <-time.After(time.Second): // libvirt is holding it back
		}
	}
	if d.phase == startingQEMU {
		to.sh("touch /run/hold")
	} else {
		d.at(d.phase, give)
	}
	d.ferry("move", d.vmName, "--to", to.name, "--id", d.job, "--detach")
	if d.phase == startingQEMU {
		to.sh("until [ -e /run/held ]; do sleep 0.02; done")
		give()
		to.sh("rm /run/held")
	}
	for _, event := range []chan struct{}{answered, attemptEnded} {
		select {
		case <-event:
		case <-time.After(2 * time.Minute):
			d.t.Fatalf("%v: the attempt has not come to that phase, or has not ended: %v", d.commandCase, d.try("explain", d.job, d.vmName))
		}
	}
	d.try("cancel", d.job) // it may have ended by itself
	d.try("attach", d.job)
	return said, confirmed
}

func (d commandedDomain) check(confirmed bool) error {
	isSettled := func() bool {
		for _, h := range d.hosts {
			if h.succeeds(`grep -r '"%s"' %s/moving`, d.vmName, h.data) {
				return false
			}
		}
		return slices.Contains([]string{"running", "suspended", "stopped"}, d.vm(d.vmName).State)
	}
	if !soon(isSettled) {
		return fmt.Errorf("the move has not settled, and the domain is %s", d.vm(d.vmName).State)
	}
	owner := d.hosts[d.vm(d.vmName).Host]
	if confirmed {
		if said, kept := d.soonSucceeds(owner, d.proof); !kept {
			return fmt.Errorf("the domain lacks the confirmed change on %s: %s", owner.name, said)
		}
		if said, revived := d.soonSucceeds(owner, d.revive); !revived {
			return fmt.Errorf("the guest cannot run again on %s: %s", owner.name, said)
		}
	}
	if !soon(func() bool { return owner.ticks(d.vmName) != "" && d.vm(d.vmName).State == "running" }) {
		return fmt.Errorf("the guest does not run on %s, where it is %q, or Ferry lists it as %s", owner.name, owner.state(d.vmName), d.vm(d.vmName).State)
	}
	for _, h := range d.hosts {
		if _, isActive := d.run(h, "virsh list --name | grep -x $D"); isActive != (h == owner) {
			return fmt.Errorf("the domain belongs to %s, and is %q on %s", owner.name, h.state(d.vmName), h.name)
		}
	}
	return nil
}
