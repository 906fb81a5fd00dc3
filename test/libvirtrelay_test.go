package test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
)

// In these tests Ferry carries a domain's pages, and QEMU's stream is only their dirty log.

const (
	tickerMemory = 32*fleet.MiB + 8*fleet.KiB // see libvirtd.TrackSmallGuests

	// The ticker leaves this part of its memory alone.
	unusedMemoryAt, unusedMemory = 4 * fleet.MiB, 24 * fleet.MiB
)

// writeUnlogged changes the memory of the host's ticker, and QEMU does not notice.
func (h *libvirtHost) writeUnlogged(data []byte) {
	file, start, err := h.openGuestMemory(tickerMemory)
	if err == nil {
		defer file.Close()
		_, err = file.WriteAt(data, start+int64(unusedMemoryAt))
	}
	if err != nil {
		h.t.Error(err)
	}
}

func (h *libvirtHost) checkMemoryHolds(data []byte) {
	h.t.Helper()
	if memory, err := h.guestMemory(tickerMemory); err != nil || !bytes.HasPrefix(memory[unusedMemoryAt:], data) {
		h.t.Errorf("the memory on %s lacks a write: %v", h.name, err)
	}
}

func randomBytes(size fleet.Bytes) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

type movedDomain struct {
	MemoryCheck string `json:"memory_check"`
	Attempts    []struct {
		Reason string
		Pauses int
		Sent   int64 `json:",string"`
		Ahead  struct {
			Sent int64 `json:",string"`
		}
	}
}

// moveDomain runs a job that moves one domain, whose memory must then be verified.
func (l *libvirtLab) moveDomain(args ...string) movedDomain {
	l.t.Helper()
	var job struct{ Moves []movedDomain }
	if l.decode(&job, args...); len(job.Moves) != 1 || job.Moves[0].MemoryCheck != trace.Verified {
		l.t.Fatalf("%v gave %+v", args, job)
	}
	return job.Moves[0]
}

func TestAWriteThatQEMUMissesIsRepairedInThePauseOrFoundAfterIt(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.start("db", strings.Replace(domainXML("db", diskXML(l.image("db.raw", 'A'), "raw", "vda", "")), "memballoon model='none'", "memballoon model='virtio'", 1))
	l.ferry("vm", "adopt", "db", "--at", here.name, "--max-silence", "1m", "--check-silence", "1m")
	missed := randomBytes(2 * fleet.PageSize)
	l.at(trace.Paused, func() { here.writeUnlogged(missed) })
	l.at(trace.Transferred, func() { here.writeUnlogged(make([]byte, fleet.PageSize)) }) // as its balloon would
	l.moveDomain("move", "db", "--to", there.name)
	there.checkMemoryHolds(missed)

	l.at(trace.Transferred, func() { there.writeUnlogged([]byte("too late")) })
	l.expect(1, "move db --to "+here.name, "FAILED")
}

func TestALatePauseOfADomainSendsOnlyWhatHasChangedAgain(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""), "--max-silence", "4s")
	data := randomBytes(unusedMemory)
	here.writeUnlogged(data)
	for _, phase := range []trace.Phase{trace.Paused, trace.Transferred} { // before and after the destination's QEMU has the devices
		l.at(phase, func() { soon(func() bool { return here.ticks("db") != "" }) })
		var sent int64
		pauses, moved := 0, l.moveDomain("move", "db", "--to", there.name)
		for _, attempt := range moved.Attempts {
			sent, pauses = sent+attempt.Sent, pauses+attempt.Pauses
		}
		if pauses < 2 || sent > int64(3*unusedMemory/2) {
			t.Errorf("a pause that ran late at %s gave %+v", phase, moved)
		}
		there.awaitTicks("db")
		there.checkMemoryHolds(data)
		here, there = there, here
	}
}

func TestADomainIsCopiedAheadWithNoJobInLibvirt(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(here.qcow2("db", 'A'), "qcow2", "vda", ""))
	data := randomBytes(unusedMemory)
	here.writeUnlogged(data)
	l.expect(0, "drain r0h0 --prepare", "1 of 1")
	here.sh("virsh domjobinfo db | grep None; virsh blockresize db vda 4M; virsh attach-interface db bridge tenant --model e1000 --live")
	if there.state("db") != "" {
		t.Error("the destination's libvirt knows the domain already")
	}
	here.writeUnlogged(data[:copy(data, randomBytes(fleet.MiB))])
	moved := l.moveDomain("drain", here.name)
	if last := moved.Attempts[len(moved.Attempts)-1]; len(moved.Attempts) > 1 || last.Sent-last.Ahead.Sent > int64(unusedMemory/2) {
		t.Errorf("the drain gave %+v", moved)
	}
	there.awaitTicks("db")
	there.checkMemoryHolds(data)
}

// Only one node has the guest's code, so the guest would not survive a mix-up.
func TestADomainWithNodesThatLookAlikeIsVerified(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	const nodes = `<vcpu>3</vcpu><cpu><numa><cell cpus='0' memory='32' unit='MiB'/><cell cpus='1' memory='32' unit='MiB'/>
		<cell cpus='2' memory='32' unit='MiB' memAccess='shared'/></numa></cpu><os>`
	definition := domainXML("db", diskXML(l.image("db.raw", 'A'), "raw", "vda", "")+"<video><model type='vga' vram='32768'/></video>")
	here.start("db", strings.NewReplacer(">32</memory>", ">96</memory>", "<os>", nodes).Replace(definition))
	l.ferry("vm", "adopt", "db", "--at", here.name, "--max-silence", "10s")
	l.ferry("drain", here.name, "--prepare")
	l.moveDomain("drain", here.name)
	there.awaitTicks("db")
	l.moveDomain("undrain", here.name, "--return")
	here.awaitTicks("db")
}

func TestADomainWhoseStreamIsUnknownMovesAndIsSaidToBeUnverified(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	there.confine("qemu:commandline", "/var/log/web.console")
	unusual := strings.NewReplacer("'-trace'", "'-global'", "runstate_set", "migration.send-section-footer=off")
	here.start("db", unusual.Replace(witnessed(domainXML("db", diskXML(l.image("db.raw", 'A'), "raw", "vda", "")))))
	l.ferry("vm", "adopt", "db", "--at", here.name, "--max-silence", "10s")
	l.expect(0, "move db --to "+there.name, "does not verify the memory: db")
	there.awaitTicks("db")

	const pluggable = `<memory model='virtio-mem'><target><size unit='MiB'>64</size><node>0</node><block unit='MiB'>2</block><requested>0</requested></target></memory>`
	here.start("web", strings.NewReplacer(
		">32</memory>", ">128</memory><maxMemory slots='1' unit='MiB'>256</maxMemory>", domainMAC, "52:54:00:00:00:61",
		"<os>", "<cpu><numa><cell cpus='0' memory='64' unit='MiB'/></numa></cpu><os>",
	).Replace(domainXML("web", diskXML(l.image("web.raw", 'A'), "raw", "vda", "")+pluggable)))
	l.ferry("vm", "adopt", "web", "--at", here.name, "--max-silence", "10s")
	l.eventuallySays("move web --dry-run --to "+there.name, "does not verify the memory: web")
	l.expect(0, "move web --to "+there.name, "does not verify the memory: web")
}

// Only a controller gives a VM of a spread group its turn, and a pause needs libvirtd and the keeper to end.
func TestADomainIsPausedOnlyInItsTurnAndWhileItsHostAnswers(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""), "--group", "quorum", "--spread")
	for i, victims := range []func() []int{
		func() []int { return here.pids("libvirtd") },
		func() []int { return here.pids("ferry-domain-keeper") },
		func() []int { return []int{l.pid("controller0"), l.pid("controller1")} },
	} {
		var pids []int
		frozen := make(chan struct{})
		l.at(trace.Copying, func() {
			defer close(frozen)
			here.sh("until %s; do sleep 0.05; done", isSending)
			pids = victims()
			for _, pid := range pids {
				l.freeze(pid)
			}
		})
		job := fmt.Sprint("move-", i)
		l.ferry("move", "db", "--to", there.name, "--id", job, "--detach")
		l.eventually("the move has come to the copy", func() bool { return l.hasStruck(result{}) })
		<-frozen
		time.Sleep(2 * time.Second) // in which QEMU would come to the pause
		here.awaitTicks("db")
		for _, pid := range pids {
			syscall.Kill(pid, syscall.SIGCONT)
		}
		for _, attempt := range l.moveDomain("attach", job).Attempts {
			if attempt.Pauses > 1 {
				t.Errorf("a pause was called off: %+v", attempt)
			}
		}
		here, there = there, here
	}
}

// scribbler is a boot sector that prints a byte, and then keeps filling 448 KiB with random numbers.
var scribbler = []byte{
	0xba, 0xf8, 0x03, 0xee, 0xfa, 0xfc, 0x31, 0xff, // print; cli; cld; xor di,di
	0xbb, 0x00, 0x10, // mov bx,0x1000
	0x8e, 0xc3, // mov es,bx
	0x66, 0x69, 0xc0, 0x0d, 0x66, 0x19, 0x00, 0x66, 0x40, 0x66, 0xab, // imul eax,1664525; inc eax; stosd
	0x85, 0xff, 0x75, 0xf1, // until di is zero again
	0x80, 0xc7, 0x10, 0x79, 0xea, // add bh,0x10, up to 0x8000
	0xeb, 0xe5, // and again
}

// No throttle makes this guest fit its link.
func TestADomainThatOutrunsItsLinkIsThrottledUntilItsAgentDies(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	path := l.image("db.raw", 'A')
	disk := must.Get(os.ReadFile(filepath.Join(l.behind, "db.raw")))
	copy(disk, scribbler)
	must.Do(t, os.WriteFile(filepath.Join(l.behind, "db.raw"), disk, 0o644))
	here.adopt(diskXML(path, "raw", "vda", ""), "--max-silence", "1s")
	qemu := here.pids(qemuProgram)[0]
	isStalled := func() bool {
		return slices.ContainsFunc(must.Get(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", qemu))), func(thread string) bool {
			status, _ := os.ReadFile(thread)
			return bytes.Contains(status, []byte("State:\tt"))
		})
	}
	l.at(trace.Copying, func() {
		here.sh(`tc qdisc replace dev $(ip route get 10.2.0.1 | sed -n 's/.* dev \([^ ]*\).*/\1/p') root tbf rate 4mbit burst 64k latency 50ms`)
	})
	l.ferry("move", "db", "--to", there.name, "--detach")
	l.eventually("the guest is throttled", isStalled)
	here.kill(here.pids("ferry-domain-keeper", l.bin)...)
	l.eventually("the guest runs free", func() bool { return len(here.pids("ferry-domain-throttle")) == 0 && !isStalled() })
}

// A QEMU that waits for leave to pause needs none once its guest is stopped.
func TestASuspendWhileADomainWaitsForItsTurnEndsItsMove(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(here.qcow2("db", 'A'), "qcow2", "vda", ""), "--group", "quorum", "--spread")
	frozen := make(chan struct{})
	l.at(trace.Copying, func() {
		defer close(frozen)
		l.freeze(l.pid("controller0"))
		l.freeze(l.pid("controller1"))
	})
	l.moveUntil(frozen)
	here.sh("sleep 1; virsh suspend db") // after the first pass
	console := here.console("db")
	here.sh("virsh blockresize db vda 4M") // which waits for the job, and needs the disk active
	l.signal("controller0", syscall.SIGCONT)
	l.signal("controller1", syscall.SIGCONT)
	l.eventually("the domain is listed as suspended", func() bool { return l.vm("db").State == "suspended" })
	if here.ticks("db"); here.console("db") != console || there.console("db") != "" {
		t.Error("the guest has run again")
	}
	here.sh("virsh resume db")
	l.eventually("the guest runs", func() bool { return here.ticks("db")+there.ticks("db") != "" })
}

// The destination looks for the source's lock on the disk only once that has gone, and the source has yet to hear of it.
func TestADomainThatIsDestroyedAsItIsOfferedBlamesNoHost(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	l.ferry("drain", here.name, "--prepare")
	sending, staged := here.pids("ferry-domain-keeper")[0], there.pids("ferry-domain-keeper")[0]
	l.freeze(staged)
	l.ferry("drain", here.name, "--id", "away", "--detach")
	here.sh(`until grep -rqs '"layout"' --include '*.note' %s/run/%s; do sleep 0.05; done; sleep 1`, sandbox.RunDir, here.name)
	l.freeze(sending)
	defer syscall.Kill(sending, syscall.SIGCONT)
	here.sh("virsh destroy db")
	syscall.Kill(staged, syscall.SIGCONT)
	l.awaitLog(here.name+"-agent", "move ended")
	if l.countInLogs(here.name+"-agent", "does not share locks") > 0 {
		t.Error("the source has taken the refusal for one that lasts")
	}
}
