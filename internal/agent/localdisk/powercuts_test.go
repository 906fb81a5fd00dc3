package localdisk

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

var (
	cuts = flag.Int("cuts", 100, "how many power cuts to make")
	seed = flag.Uint64("seed", 1, "draws their instants, and the writes that each one keeps")
)

// verdict begins each of the judge's failures.
const verdict = "JUDGED:"

// A judge keeps what the guest has flushed to its two disks, outside both hosts.
type judge struct {
	t       *testing.T
	random  *rand.Rand
	flushed map[string][]byte
	story   string
}

var guestDisks = []string{"system", "data"}

func newJudge(t *testing.T, owner *machine) *judge {
	j := &judge{t: t, random: rand.New(rand.NewPCG(*seed, 0)), flushed: map[string][]byte{}}
	for _, name := range guestDisks {
		j.flushed[name] = append(randomBytes(64*fleet.KiB), make([]byte, 448*fleet.KiB)...)
		owner.write(name, j.flushed[name])
	}
	return j
}

// runGuest writes to a few blocks, some of which were holes, and flushes.
func (j *judge) runGuest(m *machine) { j.runGuestLogged(m, make([][]int64, len(guestDisks))) }

func (j *judge) runGuestLogged(m *machine, log [][]int64) {
	for i, name := range guestDisks {
		path := m.at(name)
		if !mayExist(path) { // a guest that is moving has it open
			path = disk.HiddenPath(path)
		}
		file := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
		for range 3 {
			block, at := randomBytes(fleet.PageSize), j.random.IntN(len(j.flushed[name])/fleet.PageSize)*fleet.PageSize
			if j.random.IntN(2) == 0 {
				clear(block)
			}
			must.Get(file.WriteAt(block, int64(at)))
			copy(j.flushed[name][at:], block)
			log[i] = append(log[i], int64(at/disk.LogBlockSize))
		}
		must.Do(j.t, file.Sync())
		file.Close()
	}
}

// bootable fails the test if a machine has a stale file that a program could boot. It reports whether
// the machine has both disks, and Ferry would boot them.
func (j *judge) bootable(m *machine) bool {
	whole := true
	for _, name := range guestDisks {
		found := m.read(name)
		if found != nil && !bytes.Equal(found, j.flushed[name]) {
			j.t.Fatalf("%s %s has a %s disk that lacks a flushed write, %s", verdict, m.name, name, j.story)
		}
		if found != nil && m.peer.read(name) != nil {
			j.t.Fatalf("%s both hosts could boot the %s disk, %s", verdict, name, j.story)
		}
		whole = whole && found != nil
	}
	return whole && CheckMayBoot(m.at(guestDisks[0]), guestDisks[0]) == nil
}

// Each round cuts the power of either host or of both. A cut falls between two steps of the move, or
// at a drawn request to the drive inside a step.
func TestNoPowerCutLosesAFlushedWriteOrBootsAStaleCopy(t *testing.T) {
	owner, _ := newMachines(t)
	j := newJudge(t, owner)
	moved := 0
	for round := range *cuts {
		j.runGuest(owner)
		p := owner.trip(guestDisks...)
		struck := [][]*machine{{p.from}, {p.to}, {p.from, p.to}}[j.random.IntN(3)]
		steps := p.steps()
		done, requests := j.random.IntN(len(steps)+1), j.random.IntN(12)
		j.story = fmt.Sprintf("in round %d of seed %d, with a cut %d requests after step %d", round, *seed, requests, done)
		if err := inTurn(steps[:done]...); err != nil {
			t.Fatalf("%s the disks cannot move, %s: %v", verdict, j.story, err)
		}
		for _, m := range struck {
			must.Do(t, m.FailAfter(requests))
		}
		hasPower := func() bool { return !must.Get(p.from.Status()).Failed && !must.Get(p.to.Status()).Failed }
		for ; done < len(steps) && hasPower() && steps[done]() == nil; done++ {
		}
		for _, m := range struck {
			m.reboot(j.random.Uint64())
		}

		if owner = j.findOwner(p); owner == p.to {
			moved++
		}
	}
	j.wantCutsOnBothSides(moved)
}

// findOwner follows a cut. The VM is first started wherever it can be, before any controller has settled the labels.
func (j *judge) findOwner(p *trip) *machine {
	for _, m := range []*machine{p.from, p.to} {
		if j.bootable(m) && j.random.IntN(2) == 0 {
			j.runGuest(m)
		}
	}
	err := p.recover()
	if j.bootable(p.to) {
		return p.to
	} else if !j.bootable(p.from) {
		j.t.Fatalf("%s neither host can boot the VM, %s: %v", verdict, j.story, err)
	}
	return p.from
}

func (j *judge) wantCutsOnBothSides(moved int) {
	j.t.Logf("the disks moved in %d of %d rounds", moved, *cuts)
	if moved == 0 || moved == *cuts {
		j.t.Error("the cuts fell on only one side of the handover")
	}
}

// The compiler is shown each file without its sync, so Ferry holds no switch. The two syncs of
// syncWithName go together, because on ext4 either one commits the whole journal.
func TestTheJudgeFailsWithoutAnyOneSync(t *testing.T) {
	for name, plant := range map[string]struct{ file, old, new string }{
		"a label":                       {"label.go", "unix.O_DSYNC|", ""},
		"the copy":                      {"receive.go", "cmp.Or(f.Sync(), durable.SyncDirOf(f.Path))", "func() error { _ = durable.SyncDirOf; return nil }()"},
		"a running guest's last writes": {"receive.go", "unix.Fdatasync(f.fd())", "nil"},
		"a rename":                      {"files.go", "return durable.SyncDirOf(to)", "_ = durable.SyncDirOf; return nil"},
		"a new label's data":            {"../../system/durable/durable.go", "f.Sync(), ", ""},
		"a new label's name":            {"../../system/durable/durable.go", "dir.Sync(), ", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, dir := string(must.Get(os.ReadFile(plant.file))), t.TempDir()
			if strings.Count(source, plant.old) != 1 {
				t.Fatalf("%s no longer has %q once", plant.file, plant.old)
			}
			planted, overlay := filepath.Join(dir, "planted.go"), filepath.Join(dir, "overlay.json")
			must.Do(t, os.WriteFile(planted, []byte(strings.Replace(source, plant.old, plant.new, 1)), 0o600))
			must.Do(t, os.WriteFile(overlay, must.Get(json.Marshal(map[string]any{"Replace": map[string]string{must.Get(filepath.Abs(plant.file)): planted}})), 0o600))
			out, _ := exec.Command("go", "test", "-vet=off", "-overlay", overlay, "-failfast", "-run", "TestNoPowerCut", ".", "-cuts", "60").CombinedOutput()
			if t.Logf("%s", out); !bytes.Contains(out, []byte(verdict)) {
				t.Error("the judge found nothing")
			}
		})
	}
}
