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
// domain. After each step, the test has QEMU write and flush a number on both disks. Every boot
// must show all those writes, or be refused. See journal/one-rule-for-boots.md.
//
// A seed fixes every step: each has dice of its own, and chooses by what has been ordered, not by what came of it.

var (
	historyBoots = flag.Int("history-boots", 16, "how many boots the histories of a domain have in all")
	historySeed  = flag.Uint64("history-seed", 1, "the seed of the first history")
)

const (
	bootsPerHistory = 16
	cells           = 32 // the places on a disk that are written in turn, each in a cluster of its own
)

const keeperProgram = "ferry-domain-keeper"

var historyDisks = []string{"vda", "vdb"}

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
			h := newHistory(t, count)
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

	here, there *libvirtHost
	step        int
	story       []string // since the last boot
	definitions []string // all that the domain has had
	job         string   // the disk that has a block job
	orderedJob  string   // the disk that would have one, if libvirt and Ferry had refused nothing
	transient   bool
	outage      bool // no process of Ferry's runs on the domain's host
}

func newHistory(t *testing.T, count func(string)) *history {
	h := &history{count: count}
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
	for _, disk := range historyDisks {
		h.here.sh("qemu-img create -q -f qcow2 %s/%s.0 4M", h.shared, disk)
		devices += diskXML(h.shared+"/"+disk+".0", "qcow2", disk, "")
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

// cell is the arguments with which qemu-io writes or checks the number of a step.
func cell(step int) string { return fmt.Sprintf("-P %d %d 512", step%255+1, (1+step%cells)<<16) }

// latest is cell for the place that every step writes, as a file system does its journal. Without it, an
// overlay that has been committed would by luck show the later writes to its base.
func latest(step int) string { return fmt.Sprintf("-P %d 0 512", step%255+1) }

func (h *history) write() {
	h.step++
	var orders []string
	for i := range historyDisks {
		for _, order := range []string{"write " + cell(h.step), "write " + latest(h.step), "flush"} {
			orders = append(orders, fmt.Sprintf(`qemu-monitor-command db --hmp 'qemu-io -d /machine/peripheral/virtio-disk%d/virtio-backend "%s"'`, i, order))
		}
	}
	if said := h.here.sh("virsh \"$(cat <<'END'\n%s\nEND\n)\"", strings.Join(orders, ";")); said != "" {
		h.t.Fatalf("QEMU has not written after %q: %s", h.story, said)
	}
}

// hasAllWrites reads the disks of a definition through the backing files that it names.
func (h *history) hasAllWrites(on *libvirtHost, definition string) bool {
	var domain libvirtxml.Domain
	must.Do(h.t, domain.Unmarshal(definition))
	reads, script := fmt.Sprintf("-c 'read -q %s'", latest(h.step)), ""
	for step := max(1, h.step-cells+1); step <= h.step; step++ {
		reads += fmt.Sprintf(" -c 'read -q %s'", cell(step))
	}
	for _, drive := range domain.Devices.Disks {
		if slices.Contains(historyDisks, drive.Target.Dev) {
			script += fmt.Sprintf("qemu-io -Ur %s 'json:%s'\n", reads, must.Get(json.Marshal(chainOf(drive.Source, drive.BackingStore))))
		}
	}
	return on.succeeds("%s", script)
}

func topOf(definition, disk string) string {
	var domain libvirtxml.Domain
	_ = domain.Unmarshal(definition) // as hasAllWrites has
	i := slices.IndexFunc(domain.Devices.Disks, func(drive libvirtxml.DomainDisk) bool { return drive.Target.Dev == disk })
	return domain.Devices.Disks[i].Source.File.File
}

func chainOf(source *libvirtxml.DomainDiskSource, below *libvirtxml.DomainDiskBackingStore) map[string]any {
	if source == nil || source.File == nil {
		return nil
	}
	node := map[string]any{"driver": "qcow2", "file": map[string]string{"driver": "file", "filename": source.File.File}}
	if below != nil {
		node["backing"] = chainOf(below.Source, below.BackingStore)
	}
	return node
}

func (h *history) snapshot(disks ...string) bool {
	specs := "--diskspec vdc,snapshot=no"
	if !h.here.succeeds("virsh domblklist db | grep -w vdc") {
		specs = ""
	}
	for _, disk := range historyDisks {
		if slices.Contains(disks, disk) {
			specs += fmt.Sprintf(" --diskspec %s,file=%s/%[1]s.%[3]d", disk, h.shared, h.step)
		} else {
			specs += " --diskspec " + disk + ",snapshot=no"
		}
	}
	return h.here.succeeds("virsh snapshot-create-as db --disk-only --no-metadata %s", specs)
}

// change takes one step that leaves the guest running. libvirt may refuse it, as it does a commit of an image that has no base.
func (h *history) change() {
	steps := []string{"old definition", "old definition", "outage", h.pick("resize", "CD", "attach or detach"), h.pick("undefine or define", "outage", "old definition")}
	if h.orderedJob != "" {
		steps = append(steps, "pivot", "pivot", "pivot", "pivot", "pivot", "abort")
	} else {
		steps = append(steps, "snapshot", "snapshot", "snapshot of both", "copy", "commit", "commit", "move")
	}
	step, disk, done := h.pick(steps...), cmp.Or(h.orderedJob, h.pick(historyDisks...)), true
	virsh := func(format string, args ...any) bool { return h.here.succeeds("virsh "+format, args...) }
	switch step {
	case "snapshot":
		done = h.snapshot(disk)
	case "snapshot of both":
		done = h.snapshot(historyDisks...)
	case "copy":
		h.orderedJob = disk
		if done = virsh("blockcopy db %s %s/%[1]s.%[3]d --format qcow2 --transient-job --wait", disk, h.shared, h.step); done {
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
	how := h.pick("virsh start", "virsh start", "offline snapshot", "reboot", "start", "start elsewhere", "power cut", "evacuation")
	if needsAgent := slices.Contains([]string{"reboot", "start", "start elsewhere"}, how); needsAgent {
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
			h.snapshot(h.pick(historyDisks...)) // which shows the guest what the offered definition would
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
	case "power cut":
		h.here.cutPower()
		h.here.boot()
		h.outage = false
		h.eventually("Ferry knows that db has ended", func() bool { return h.vm("db").State != "running" })
		ferry("vm", "start", "db", "--at", h.here.name, "--lose-state") // which accepts a lost edit, but no lost write
	case "evacuation":
		h.here.powerOff()
		h.eventuallyRuns("host", "down", h.here.name, "--fenced")
		ferry("vm", "start", "db", "--fenced", "--lose-state")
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
	case h.job != "" && topOf(offered, h.job) != topOf(truth, h.job):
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
