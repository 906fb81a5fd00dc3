package localdisk

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// A runningGuest writes its disk at random, and logs that as a keeper does.
type runningGuest struct {
	file *os.File

	mu       sync.Mutex
	contents []byte
	log      disk.Writes
}

func (g *runningGuest) write() {
	g.mu.Lock()
	defer g.mu.Unlock()
	block, at := randomBytes(fleet.PageSize), rand.IntN(len(g.contents)/fleet.PageSize)*fleet.PageSize
	if at%3 == 0 {
		clear(block)
	}
	must.Get(g.file.WriteAt(block, int64(at)))
	copy(g.contents[at:], block)
	g.log.Blocks = append(g.log.Blocks, int64(at/disk.LogBlockSize))
}

func (g *runningGuest) takeWrites() (disk.Writes, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.log.Take++
	defer func() { g.log.Blocks = nil }()
	return g.log, nil
}

// moveUntilPause takes a move as far as its pause, under writes.
func moveUntilPause(t *testing.T) (a, b *machine, g *runningGuest, o *Outgoing) {
	a, b, contents := withDisk(t, 4*fleet.MiB)
	g = &runningGuest{file: must.Get(os.OpenFile(a.at("disk"), os.O_WRONLY|os.O_SYNC, 0)), contents: contents}
	t.Cleanup(func() { g.file.Close() })
	running, pause := context.WithCancel(t.Context())
	var guest sync.WaitGroup
	guest.Go(func() {
		for running.Err() == nil {
			g.write()
		}
	})
	defer g.write()
	defer guest.Wait()
	defer pause()
	o = must.Get(a.Begin(t.Context(), a.set("disk"), Order{Move: "m", To: fleet.Host{Name: b.name, Addr: netip.MustParseAddr("127.0.0.1")}}, 0))
	must.Do(t, o.Copy(t.Context()))
	must.Do(t, o.Follow(t.Context(), KeepersLog(g.takeWrites)))
	must.Do(t, o.Flush(t.Context(), true))
	must.Do(t, o.Leave(t.Context()))
	return a, b, g, o
}

var resume = handover.Resume{Label: handover.Label{Move: fleet.Move{ID: "m"}}}

func TestNoPowerCutInAPauseLosesAFlushedWrite(t *testing.T) {
	for _, resumed := range []bool{false, true} {
		a, b, g, o := moveUntilPause(t)
		must.Do(t, o.Flush(t.Context(), false))
		owner := a
		if resumed {
			owner = b
			must.Do(t, b.Before("disk", resume, "m"))
			wantError(t, b.Before("disk", handover.Tell{Word: handover.Discarded}, "m"), "has arrived")
		}
		a.reboot(0)
		b.reboot(0)
		o.End(false)
		if err := a.trip("disk").recover(); err != nil || !bytes.Equal(owner.read("disk"), g.contents) || owner.peer.read("disk") != nil {
			t.Fatalf("%s %s is not the one host that can boot the true disk: %v", verdict, owner.name, err)
		}
	}
}

func TestARunningGuestsDiskArrivesOnlyByItsHandover(t *testing.T) {
	a, b, g, o := moveUntilPause(t)
	defer o.End(false)
	must.Do(t, o.Flush(t.Context(), false))
	must.Do(t, a.trip("disk").recover()) // a controller shows the destination the leaving label
	a.wantOnlyCopy(g.contents)
	wantError(t, b.Before("disk", resume, "m"), "has ended")
}

// Bug 512.
func TestTheDiskOfAGuestThatNeverRanGoesBackUnlessItsLabelWasShown(t *testing.T) {
	for name, test := range map[string]struct {
		meanwhile func(*machine)
		goesBack  bool
	}{
		"a controller asks":               {func(b *machine) { b.peer.trip("disk").recover() }, true},
		"it asks once the copy has ended": {func(b *machine) { b.gate.Store(fleet.Gate("")); b.Show(b.set("disk")) }, false},
		"the agent restarts":              {func(b *machine) { b.stop(); b.startAgent() }, false},
	} {
		t.Run(name, func(t *testing.T) {
			a, b, g, o := moveUntilPause(t)
			must.Do(t, o.Flush(t.Context(), false))
			b.gate.Store(fleet.Staged)
			must.Do(t, b.Before("disk", resume, "m"))
			test.meanwhile(b)
			for _, action := range []handover.Action{handover.Retract{}, handover.Tell{Word: handover.Discarded}} {
				if err := b.Before("disk", action, "m"); (err == nil) != test.goesBack {
					t.Fatalf("before %#v: %v", action, err)
				}
			}
			b.gate.Store(fleet.Gate(""))
			a.reboot(0)
			b.reboot(0)
			o.End(false)
			must.Do(t, a.trip("disk").recover())
			if owner := map[bool]*machine{true: a, false: b}[test.goesBack]; !bytes.Equal(owner.read("disk"), g.contents) || owner.peer.read("disk") != nil {
				t.Errorf("%s does not have the only disk", owner.name)
			}
		})
	}
}

func TestAGapInTheLogOfWritesEndsTheCopy(t *testing.T) {
	for _, lose := range []func(*disk.Writes){func(log *disk.Writes) { log.Take++ }, func(log *disk.Writes) { log.Log = "another keeper's" }} {
		a, _, g, o := moveUntilPause(t)
		lose(&g.log)
		wantError(t, o.Flush(t.Context(), false), "has a gap")
		wantError(t, o.Flush(t.Context(), false), "has a gap")
		o.End(false)
		must.Do(t, a.TakeBack("disk", "m"))
		a.wantOnlyCopy(g.contents)
	}
}

func TestACopyThatIsReplacedOnTheDestinationNeverArrives(t *testing.T) {
	_, b, _, o := moveUntilPause(t)
	defer o.End(false)
	b.write(".ferry-copy.disk", b.read(".ferry-copy.disk"))
	wantError(t, o.Flush(t.Context(), false), "has been replaced")
	b.stop()
	b.startAgent()
	wantError(t, b.Before("disk", resume, "m"), "has been replaced")
}

func TestADiskThatIsResizedUnderItsCopyDoesNotLeave(t *testing.T) {
	for _, size := range []int64{3 << 20, 5 << 20} {
		_, _, g, o := moveUntilPause(t)
		must.Do(t, g.file.Truncate(size))
		wantError(t, o.Leave(t.Context()), "has been resized")
		o.End(false)
	}
}

func TestAnotherVMsDiskAtTheSamePathDoesNotEvictACopyUnderWay(t *testing.T) {
	_, b, _, o := moveUntilPause(t)
	defer o.End(false)
	rival := b.set("disk")
	rival.VM, rival.ID = "rival", "rival"
	wantError(t, b.Accept(rival, "C", handover.DiskLabel{State: handover.DiskLive, Epoch: 9, Move: "other"}, nil), "is moving here too")
	must.Do(t, o.Flush(t.Context(), false))
}

func TestAHostFindsALabelWithoutItsNotes(t *testing.T) {
	a, b, _ := withDisk(t, fleet.MiB)
	must.Do(t, a.trip("disk").run())
	must.Do(t, os.RemoveAll(b.at("notes")))
	b.startAgent()
	if found := b.Search(nil); len(found) != 1 || !found[0].Label.MayBoot() {
		t.Errorf("the host has found %+v", found)
	}
}

// Bug 410. A restore in place, as by rsync --inplace, keeps the file's inode.
func TestACopyThatAnotherProgramHasWrittenNeverArrives(t *testing.T) {
	for name, next := range map[string]func(b *machine, o *Outgoing) error{
		"the guest has written more": func(_ *machine, o *Outgoing) error { return o.Flush(t.Context(), false) },
		"the pause is near":          func(_ *machine, o *Outgoing) error { return o.Leave(t.Context()) },
		"the guest is to resume":     func(b *machine, _ *Outgoing) error { return b.Before("disk", resume, "m") },
	} {
		t.Run(name, func(t *testing.T) {
			a, b, g, o := moveUntilPause(t)
			time.Sleep(20 * time.Millisecond) // two ticks of the slowest clock that stamps files
			copied := must.Get(os.OpenFile(b.at(hiddenDisk), os.O_WRONLY, 0))
			must.Get(copied.Write(randomBytes(fleet.MiB)))
			copied.Close()
			wantError(t, next(b, o), "another program has written")
			o.End(false)
			must.Do(t, inTurn(g.file.Close, a.trip("disk").recover, a.trip("disk").run))
			b.wantOnlyCopy(g.contents)
		})
	}
}

func TestNoDiskArrivesOnADriveThatFillsOrFailsJustBeforeThePause(t *testing.T) {
	for cause, spoil := range map[string]func(b *machine){
		"no space left": func(b *machine) {
			ballast := must.Get(os.Create(b.at("ballast")))
			defer ballast.Close()
			_ = unix.Fallocate(int(ballast.Fd()), 0, 0, 1<<30) // which fails once the drive is full
		},
		"on the destination": func(b *machine) { must.Do(b.t, b.FailAfter(0)) },
	} {
		t.Run(cause, func(t *testing.T) {
			a, b, g, o := moveUntilPause(t)
			must.Do(t, punch(g, int64(len(g.contents))))
			clear(g.contents)
			must.Do(t, o.Flush(t.Context(), true))
			spoil(b)
			for range 20 {
				g.write()
			}
			wantError(t, o.Flush(t.Context(), false), cause)
			wantError(t, o.Flush(t.Context(), false), cause) // although nothing is left in the log
			o.End(false)
			b.reboot(0)
			must.Do(t, cmp.Or(os.RemoveAll(b.at("ballast")), a.trip("disk").recover()))
			a.wantOnlyCopy(g.contents)
		})
	}
}

// Bug 550.
func TestACopyDoesNotStallWhileItsGuestWritesNothing(t *testing.T) {
	_, _, _, o := moveUntilPause(t)
	defer o.End(false)
	must.Do(t, o.Flush(t.Context(), true))
	o.watchdog.Reset(0)
	time.Sleep(50 * time.Millisecond) // for the timer's goroutine
	must.Do(t, o.Flush(t.Context(), false))
}

// Bug 547.
func TestNoPauseBeginsWhileTheDestinationsDriveTakesNoWrite(t *testing.T) {
	_, b, _, o := moveUntilPause(t)
	defer o.End(false)
	must.Do(t, o.Flush(t.Context(), true))
	label := must.Get(os.Open(b.at(diskLabel)))
	defer label.Close()
	const immutable = 0x10
	flags := must.Get(unix.IoctlGetInt(int(label.Fd()), unix.FS_IOC_GETFLAGS))
	must.Do(t, unix.IoctlSetPointerInt(int(label.Fd()), unix.FS_IOC_SETFLAGS, flags|immutable))
	wantError(t, o.Leave(t.Context()), "write the label")
}
