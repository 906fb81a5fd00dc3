package test

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"
	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file plays random histories of an operator's commands, outages, moves and boots on one
// domain. After each step, the test has QEMU write and flush a number on each disk. Every boot
// must show all those writes, or be refused. See journal/one-rule-for-boots.md.
//
// A seed fixes every step: each has dice of its own, and chooses by what has been ordered, not by what came of it.
// Three seeds of four give a wide history, which also has disks that come and go, and starts by hand on the other host.

var (
	historyBoots = flag.Int("history-boots", 16, "how many boots the histories of a domain have in all")
	historySeed  = flag.Uint64("history-seed", 1, "the seed of the first history")
)

const (
	bootsPerHistory = 16
	cells           = 32 // the places on a disk that are written in turn, each in a cluster of its own
)

const keeperProgram = "ferry-domain-keeper"

type bootVerdict string

const (
	soundBoot       bootVerdict = "sound boots"
	lossyBoot       bootVerdict = "BOOTS THAT LOSE WRITES"
	neededRefusal   bootVerdict = "needed refusals"
	needlessRefusal bootVerdict = "NEEDLESS REFUSALS"

	// A host has died after a change that Ferry had not seen, so nothing shows that the change was harmless.
	unprovenRefusal bootVerdict = "needless refusals after an unseen change"

	// The definition names a block job's target, which lags behind the guest, and only happened to have caught up.
	luckyRefusal bootVerdict = "needless refusals of a block job's target"
)

func TestNoBootInADomainsHistoryLosesAWrite(t *testing.T) {
	var mu sync.Mutex
	counts := map[string]int{}
	count := func(what string) {
		mu.Lock()
		defer mu.Unlock()
		counts[what]++
	}
	t.Cleanup(func() {
		t.Log(string(must.Get(json.MarshalIndent(counts, "", "  "))))
		const enough, allowed = 500, 0.02
		if n := counts[string(unprovenRefusal)] + counts[string(luckyRefusal)]; *historyBoots >= enough && float64(n) > allowed*float64(*historyBoots) {
			t.Errorf("%d of %d boots were refused needlessly", n, *historyBoots)
		}
	})
	t.Parallel()
	for seed, left := *historySeed, *historyBoots; left > 0; seed, left = seed+1, left-bootsPerHistory {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := newHistory(t, seed%4 != 1, count)
			for boots := 0; boots < min(left, bootsPerHistory) && !t.Failed(); {
				h.write()
				if h.dice = rand.New(rand.NewPCG(seed, uint64(h.step))); h.dice.IntN(3) > 0 {
					h.change()
				} else {
					h.boot()
					boots++
				}
			}
		})
	}
}

type history struct {
	*libvirtLab
	dice   *rand.Rand
	count  func(string)
	saved  func() libvirt.Portable
	intent func() fleet.Intent

	isWide     bool
	disks      []string
	writes     map[string]int                   // by disk
	lastDrives map[string]libvirtxml.DomainDisk // as each was when it was last written

	here, there *libvirtHost
	step        int
	story       []string // since the last boot
	definitions []string // all that the domain has had
	job         string   // the disk that has a block job
	orderedJob  string   // the disk that would have one, if libvirt and Ferry had refused nothing
	transient   bool
	outage      bool // no process of Ferry's runs on the domain's host
}

func newHistory(t *testing.T, isWide bool, count func(string)) *history {
	h := &history{count: count, isWide: isWide, disks: fixedDisks, writes: map[string]int{}, lastDrives: map[string]libvirtxml.DomainDisk{}}
	h.libvirtLab, h.here, h.there = newLibvirtLab(t)
	store, _ := h.openLedger()
	h.saved = func() libvirt.Portable {
		var saved agentv1.Definition
		must.Do(t, proto.Unmarshal(must.Get(store.Document(t.Context(), ledgerv1.DefinitionPrefix+"db")), &saved))
		p, _ := libvirt.Unpack(saved.Packed) // there may be none yet
		return p
	}
	h.intent = func() fleet.Intent {
		return must.Get(store.Intents(t.Context(), h.here.name))[h.here.sh("virsh domuuid db")]
	}
	devices := `<disk type='file' device='cdrom'><source file='` + h.image("cd0", 'A') + `'/><target dev='hdc'/><readonly/></disk>`
	h.image("cd1", 'B')
	h.image("spare", 'C')
	for _, disk := range fixedDisks {
		h.here.sh("qemu-img create -q -f qcow2 %s/%s.0 4M", h.shared, disk)
		devices += diskXML(h.shared+"/"+disk+".0", "qcow2", disk, "")
	}
	if isWide {
		devices, h.disks = devices+h.makeLooseDisks(), slices.Concat(fixedDisks, looseDisks, looseDisks)
	}
	h.here.sh(defineFrom, domainXML("db", devices))
	h.here.sh("virsh start db")
	h.ferry("vm", "adopt", "db", "--at", h.here.name, "--max-silence", "10s")
	h.definitions = []string{h.nextDefinition()}
	h.awaitSave()
	return h
}

const defineFrom = "virsh define /dev/stdin <<'END'\n%s\nEND"

func (h *history) nextDefinition() string {
	if h.transient {
		return h.here.sh("virsh dumpxml db --migratable")
	}
	return h.here.sh("virsh dumpxml db --inactive")
}

func (h *history) pick(choices ...string) string { return choices[h.dice.IntN(len(choices))] }

// change takes one step that leaves the guest running. libvirt may refuse it, as it does a commit of an image that has no base.
func (h *history) change() {
	steps := []string{"old definition", "old definition", "outage", h.pick("resize", "CD", "attach or detach"), h.pick("undefine or define", "outage", "old definition")}
	if h.orderedJob != "" {
		steps = append(steps, "pivot", "pivot", "pivot", "pivot", "pivot", "abort")
	} else {
		steps = append(steps, "snapshot", "snapshot", "snapshot of both", "copy", "commit", "commit", "move")
		if h.isWide {
			steps = append(steps, "plug or unplug", "plug or unplug", "plug or unplug", "copy")
		}
	}
	step, disk, done := h.pick(steps...), cmp.Or(h.orderedJob, h.pick(h.disks...)), true
	virsh := func(format string, args ...any) bool { return h.here.succeeds("virsh "+format, args...) }
	switch step {
	case "snapshot":
		done = h.snapshot(disk)
	case "snapshot of both":
		done = h.snapshot(h.disks...)
	case "copy":
		h.orderedJob = disk
		if done = h.copyDisk(disk); done {
			h.job = disk
		}
	case "commit":
		h.orderedJob = disk
		if done = virsh("blockcommit db %s --active --shallow --wait", disk); done {
			h.job = disk
		}
	case "pivot", "abort":
		h.orderedJob = ""
		if done = virsh("blockjob db %s --%s", disk, step); done {
			h.job = ""
		}
	case "plug or unplug":
		disk = h.pick(looseDisks...)
		done = h.plugOrUnplug(disk)
	case "resize":
		done = virsh("blockresize db %s %dK", disk, 4096+64*h.step)
	case "CD":
		done = virsh("change-media db hdc %s/cd%d --update", h.shared, h.dice.IntN(2))
	case "attach or detach":
		done = virsh("detach-disk db vdc --config") || virsh("attach-disk db %s/spare vdc --config", h.shared)
	case "old definition":
		if done = h.here.succeeds(defineFrom, h.pick(h.definitions...)); done {
			h.transient = false
		}
	case "undefine or define":
		if h.transient {
			done = virsh("dumpxml db --migratable | virsh define /dev/stdin")
		} else {
			done = virsh("undefine db")
		}
		h.transient = h.transient != done
	case "outage":
		if h.outage {
			h.manage()
		} else {
			h.here.kill(h.here.pids(h.bin, keeperProgram)...)
			h.outage = true
		}
	case "move":
		h.manage()
		if done = h.try("move", "db", "--to", h.there.name).code == 0; done {
			h.here, h.there = h.there, h.here
		}
		if h.isWide { // a start by hand leaves a definition behind, which libvirt gives a domain that has none
			h.noteTransience()
		}
	}
	if !done {
		step += " (fails)"
	}
	h.count("step: " + step)
	h.story, h.definitions = append(h.story, step+" "+disk), append(h.definitions, h.nextDefinition())
}

func (h *history) endOutage() {
	if h.outage {
		h.here.startAgent()
		h.outage = false
	}
}

// manage ends an outage, and returns once Ferry knows that the domain runs.
func (h *history) manage() {
	h.endOutage()
	h.eventually("Ferry knows that db runs", func() bool {
		return h.vm("db").State == "running" && len(h.here.pids(keeperProgram)) > 0
	})
}

// awaitSave returns once the ledger has the domain's present definition.
func (h *history) awaitSave() {
	h.eventually("the ledger has the definition", func() bool {
		p := h.saved()
		isProven := p.Log.Mark != "" && h.here.succeeds("grep -E 'bdrv_open_common|job_complete' %s | tail -n 1 | grep %s", p.Log.Path, p.Log.Mark)
		for _, f := range p.Files { // a commit writes its base
			base, err := os.Stat(filepath.Join(h.behind, filepath.Base(f.Path)))
			isProven = isProven && err == nil && (!f.ReadOnly || f.Modified == base.ModTime().UnixNano())
		}
		flags := map[bool]string{false: "--inactive"}[h.transient]
		lacksEdit, _ := p.Includes.Lacks(h.intent())
		return isProven && !lacksEdit && strings.TrimSpace(p.Definition) == h.here.sh("virsh dumpxml db --migratable --security-info %s", flags)
	})
}

// boot ends the domain in one of several ways, has it booted, and judges the outcome.
func (h *history) boot() {
	ways := []string{"virsh start", "virsh start", "offline snapshot", "reboot", "start", "start elsewhere", "power cut", "evacuation"}
	if h.isWide {
		ways = append(ways, "virsh elsewhere", "virsh elsewhere")
	}
	how := h.pick(ways...)
	if needsAgent := slices.Contains([]string{"reboot", "start", "start elsewhere", "virsh elsewhere"}, how); needsAgent {
		h.manage()
	}
	ferryIsInTime := h.dice.Float64() < 0.7 && !h.outage
	if ferryIsInTime {
		h.manage()
		h.awaitSave()
	}
	truth, offered := h.here.sh("virsh dumpxml db --migratable"), h.nextDefinition()
	hostHasDied, said := how == "power cut" || how == "evacuation", ""
	virsh := func(format string, args ...any) { said, _ = h.here.attempt("virsh "+format, args...) }
	ferry := func(args ...string) { said = h.try(args...).String() }
	before := h.here.pids(qemuProgram)
	switch how {
	case "virsh start", "offline snapshot":
		if h.here.sh("virsh destroy db"); h.transient {
			offered = h.pick(offered, h.pick(h.definitions...))
			virsh("create /dev/stdin <<'END'\n%s\nEND", offered)
			break
		}
		if how == "offline snapshot" {
			h.snapshot(h.pick(h.disks...)) // which shows the guest what the offered definition would
		}
		virsh("start db")
	case "reboot":
		ferry("vm", "reboot", "db", "--force")
	case "start":
		h.ferry("vm", "stop", "db", "--force")
		ferry("vm", "start", "db", "--at", h.here.name)
	case "start elsewhere":
		h.ferry("vm", "stop", "db", "--force")
		ferry("vm", "start", "db", "--at", h.there.name)
	case "virsh elsewhere":
		h.ferry("vm", "stop", "db", "--force")
		offered = h.pick(offered, h.pick(h.definitions...))
		if said, _ = h.there.attempt("virsh create /dev/stdin <<'END'\n%s\nEND", offered); len(h.there.pids(qemuProgram)) > 0 {
			h.eventuallyRuns("vm", "adopt", "db", "--at", h.there.name, "--max-silence", "10s")
		}
	case "power cut":
		h.here.cutPower()
		h.serve(h.here)
		h.here.boot()
		h.outage = false
		h.eventually("Ferry knows that db has ended", func() bool { return h.vm("db").State != "running" })
		ferry("vm", "start", "db", "--at", h.here.name, "--lose-state") // which accepts a lost edit, but no lost write
	case "evacuation":
		h.here.powerOff()
		h.eventuallyRuns("host", "down", h.here.name, "--fenced")
		ferry("vm", "start", "db", "--fenced", "--lose-state")
		h.serve(h.here)
		h.here.boot()
		h.eventuallyRuns("host", "up", h.here.name)
		h.outage = false
	}
	if how == "evacuation" || hostHasDied && h.transient {
		offered = h.saved().Definition
	}
	if len(h.there.pids(qemuProgram)) > 0 && h.there.state("db") != "" {
		h.here, h.there = h.there, h.here
	}
	runs := strings.HasPrefix(h.here.state("db"), "running")
	booted := runs && !slices.Equal(before, h.here.pids(qemuProgram))

	verdict := neededRefusal
	switch {
	case booted && h.hasAllWrites(h.here, h.here.sh("virsh dumpxml db")):
		verdict = soundBoot
	case booted:
		verdict = lossyBoot
	case !h.hasAllWrites(h.here, offered):
	case h.job != "" && h.topOf(offered, h.job) != h.topOf(truth, h.job):
		verdict = luckyRefusal
	case hostHasDied && !ferryIsInTime:
		verdict = unprovenRefusal
	default:
		verdict = needlessRefusal
	}
	h.count(string(verdict))
	h.count("boot: " + how)
	report := fmt.Sprintf("step %d, %s: %s, then %s (transient: %t, outage: %t): %s", h.step, verdict, strings.Join(h.story, ", "), how, h.transient, h.outage, said)
	if verdict == lossyBoot || verdict == needlessRefusal {
		h.t.Error(report)
	} else if verdict != soundBoot {
		h.t.Log(report)
	}
	if h.story = nil; booted || !runs {
		h.job = ""
	}
	if how != "reboot" { // whose refusal leaves the job running
		h.orderedJob = ""
	}
	if !runs {
		h.bootFrom(truth)
	}
	h.noteTransience()
}

func (h *history) noteTransience() {
	h.transient = h.here.succeeds("virsh list --transient --name | grep -x db")
}

// bootFrom is what an operator does after a refusal.
func (h *history) bootFrom(truth string) {
	if h.outage && h.here.succeeds(defineFrom+"\nvirsh start db", truth) {
		return
	}
	h.endOutage()
	h.here.sh(defineFrom, truth)
	h.eventuallyRuns("vm", "start", "db", "--at", h.here.name, "--new-disk")
}
