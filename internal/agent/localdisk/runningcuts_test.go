package localdisk

import (
	"fmt"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// A liveTrip is the move of a running VM, in the steps that its two agents take.
type liveTrip struct {
	*trip
	outgoing *Outgoing
	runsOn   *machine // nil in the pause
	written  [][]int64
}

func (p *liveTrip) steps(t *testing.T, isDomain bool) []func() error {
	ctx, id := t.Context(), p.names[0]
	p.runsOn, p.written = p.from, make([][]int64, len(p.names))
	p.from.gate.Store(fleet.Running)
	return []func() error{
		func() (err error) {
			set := p.from.set(p.names...)
			set.Linked = isDomain
			p.outgoing, err = p.from.Begin(ctx, set, Order{Move: p.move, To: fleet.Host{Name: p.to.name, Addr: netip.MustParseAddr("127.0.0.1")}}, 0)
			return err
		},
		func() error { return p.outgoing.Copy(ctx) },
		func() error {
			p.to.gate.Store(fleet.Staged)
			return p.outgoing.Follow(ctx, func() (written [][]int64, _ error) {
				written, p.written = p.written, make([][]int64, len(p.names))
				return written, nil
			})
		},
		func() (err error) {
			for _, name := range p.names {
				if isDomain && err == nil {
					err = disk.Reveal(p.to.at(name))
				}
			}
			return err
		},
		func() error { return p.outgoing.Flush(ctx, true) },
		func() error { return p.outgoing.Leave(ctx) },
		func() error {
			p.runsOn = nil
			return p.outgoing.Flush(ctx, false)
		},
		func() error {
			p.from.gate.Store(fleet.Released)
			err := p.to.Before(id, handover.Resume{Label: handover.Label{Move: fleet.Move{ID: p.move}}}, p.move)
			if err == nil {
				p.runsOn = p.to
				p.to.gate.Store(fleet.Running)
			}
			return err
		},
		func() error {
			p.outgoing.End(true)
			p.outgoing = nil
			return nil
		},
	}
}

// This is TestNoPowerCutLosesAFlushedWriteOrBootsAStaleCopy for a VM that flushes writes between the steps of its move.
func TestNoPowerCutLosesAFlushedWriteOfARunningVM(t *testing.T) {
	owner, _ := newMachines(t)
	j, moved := newJudge(t, owner), 0
	for round := range *cuts {
		p := &liveTrip{trip: owner.trip(guestDisks...)}
		struck := [][]*machine{{p.from}, {p.to}, {p.from, p.to}}[j.random.IntN(3)]
		isDomain := j.random.IntN(2) == 0
		steps := p.steps(t, isDomain)
		armedAt, requests := j.random.IntN(len(steps)), j.random.IntN(12)
		j.story = fmt.Sprintf("in round %d of seed %d, with a cut %d requests after step %d", round, *seed, requests, armedAt)
		armed := map[*machine]bool{}
		for n, step := range steps {
			for _, m := range struck {
				if n == armedAt {
					must.Do(t, m.FailAfter(requests))
					armed[m] = true
				}
			}
			err := step()
			if must.Get(p.from.Status()).Failed || must.Get(p.to.Status()).Failed {
				break
			} else if err != nil {
				t.Fatalf("%s the disks cannot move, at step %d %s: %v", verdict, n, j.story, err)
			}
			if p.runsOn != nil && !armed[p.runsOn] { // the judge knows only writes that were confirmed
				j.runGuestLogged(p.runsOn, p.written)
			}
		}
		if p.outgoing != nil {
			p.outgoing.End(false)
		}
		for _, m := range struck {
			m.reboot(j.random.Uint64())
		}
		for _, m := range []*machine{p.from, p.to} {
			if m.gate.Store(fleet.Gate("")); isDomain { // libvirt's hook refuses the domain until this is done
				must.Do(t, m.set(guestDisks...).conceal())
			}
		}
		if owner = j.findOwner(p.trip); owner == p.to {
			moved++
		}
	}
	j.wantCutsOnBothSides(moved)
}

// However many new clusters a guest has written, the pause waits for one flush. On ext4 that is at most two syncs of the drive.
func TestTheLastFlushDoesNotGrowWithTheClustersOnASlowDrive(t *testing.T) {
	a, b, g, o := moveUntilPause(t)
	defer o.End(false)
	const slowSync = 20 * time.Millisecond
	must.Do(t, b.SlowSyncs(slowSync))
	if flush := b.DriveFor(b.set("disk")).Flush; flush < slowSync {
		t.Errorf("the planner is told that a flush takes %v", flush)
	}
	must.Do(t, punch(g, int64(len(g.contents))))
	must.Do(t, o.Flush(t.Context(), true))
	for range 100 {
		g.write()
	}
	before := must.Get(b.Status()).Syncs
	must.Do(t, o.Flush(t.Context(), false))
	if syncs := must.Get(b.Status()).Syncs - before; syncs < 1 || syncs > 2 {
		t.Errorf("the last flush took %d syncs", syncs)
	}
	if string(b.read(".ferry-copy.disk")) != string(must.Get(os.ReadFile(a.at(".ferry-copy.disk")))) {
		t.Error("the copies differ")
	}
}

// punch has the guest discard the start of its disk.
func punch(g *runningGuest, size int64) error {
	for block := range size / disk.LogBlockSize {
		g.log.Blocks = append(g.log.Blocks, block)
	}
	_, err := openFile{handle: g.file}.writeSparsely(make([]byte, size), 0)
	return err
}

// The guest discards, zeroes and writes other blocks after each step, and the log begins only with
// Follow. The second trip returns to a spare that has data where the guest has discarded.
func TestDiscardsAndWritesOfEveryStageArrive(t *testing.T) {
	owner, _, contents := withDisk(t, 4*fleet.MiB)
	const piece, firstLoggedStep = 64 << 10, 2
	offset := int64(0)
	for range 2 {
		p := &liveTrip{trip: owner.trip("disk")}
		file := openFile{handle: must.Get(os.OpenFile(owner.at("disk"), os.O_WRONLY, 0))}
		change := func(write func([]byte, int64) (int, error), data []byte, isLogged bool) {
			must.Get(write(data, offset))
			for block := offset / disk.LogBlockSize; isLogged && block*disk.LogBlockSize < offset+piece; block++ {
				p.written[0] = append(p.written[0], block)
			}
			offset += int64(copy(contents[offset:], data))
		}
		for n, step := range p.steps(t, false) {
			if must.Do(t, step()); p.runsOn == p.from {
				change(file.writeSparsely, make([]byte, piece), n >= firstLoggedStep)
				change(file.WriteAt, make([]byte, piece), n >= firstLoggedStep)
				change(file.WriteAt, randomBytes(piece), n >= firstLoggedStep)
			}
		}
		file.Close()
		owner = owner.peer
		owner.wantOnlyCopy(contents)
	}
}
