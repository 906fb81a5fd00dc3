package localdisk

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// withSpare returns two machines, of which the first has sent its disk to the second.
func withSpare(t *testing.T, linked bool) (a, b *machine, contents []byte) {
	a, b, contents = withDisk(t, fleet.MiB)
	must.Do(t, a.trip("disk").run())
	spare, _ := a.Find("disk")
	spare.Linked = linked
	must.Do(t, a.note(spare.Set, spare.Label))
	return a, b, contents
}

func (m *machine) tendUseless() error {
	return m.tend(m.t.Context(), m.set("disk"), func(context.Context, Set) Use { return Useless }, time.Now())
}

// Bug 510.
func TestASpareThatAnOperatorHasLinkedKeepsThatName(t *testing.T) {
	for _, ofDomain := range []bool{false, true} {
		a, b, contents := withSpare(t, ofDomain)
		must.Do(t, os.Link(a.at(hiddenDisk), a.at("disk")))
		b.write("disk", randomBytes(fleet.MiB))
		wantError(t, b.trip("disk").run(), "another file is at")
		if must.Do(t, a.tendUseless()); !bytes.Equal(a.read("disk"), contents) || a.read(hiddenDisk) != nil {
			t.Error("the operator's name is not the one that is left")
		}
	}
}

func TestASpareThatAVMHasOpenIsNeitherDeletedNorOverwritten(t *testing.T) {
	a, b, contents := withSpare(t, false)
	opened := must.Get(os.Open(a.at(hiddenDisk)))
	defer opened.Close()
	must.Do(t, disk.LockAlone(opened))
	b.write("disk", randomBytes(fleet.MiB))
	wantError(t, a.tendUseless(), "is using")
	wantError(t, b.trip("disk").run(), "is using")
	if !bytes.Equal(a.read(hiddenDisk), contents) {
		t.Error("the spare was touched")
	}
	must.Do(t, inTurn(opened.Close, b.trip("disk").run))
}

func TestSupersedeKeepsACopyThatAnOperatorGaveUp(t *testing.T) {
	a, b, old := withDisk(t, fleet.MiB)
	p := a.trip("disk")
	must.Do(t, inTurn(p.steps()[:4]...))
	wantError(t, b.Supersede(b.set("disk"), 0), "arrived from A")
	theirs := must.Get(a.LoseWrites(a.set("disk"), "B", 0))
	must.Do(t, p.recover())

	byHand := randomBytes(fleet.MiB)
	b.write("disk", byHand)
	must.Do(t, b.Supersede(b.set("disk"), 100))
	b.reboot(0)
	aside := must.Get(filepath.Glob(b.at(".ferry-abandoned-*.disk")))
	if ours := must.Get(b.Show(b.set("disk"))); !ours.MayBoot() || !ours.Outdates(theirs) || !bytes.Equal(b.read("disk"), byHand) {
		t.Errorf("the disk that the domain runs on is %+v, and the other %+v", ours, theirs)
	}
	if len(aside) != 1 || !bytes.Equal(b.read(filepath.Base(aside[0])), old) {
		t.Errorf("the abandoned copy is not among %q", aside)
	}
}

func TestALogThatCannotBeEndedIsTriedAgain(t *testing.T) {
	a, _, _ := withDisk(t, fleet.MiB)
	set := a.set("disk")
	set.Linked = true
	must.Get(a.Offer(set, "m", "B", 0))
	a.gate.Store(fleet.Running)
	for _, failure := range []error{errors.New("libvirtd is away"), nil} {
		a.config.EndLog = func(Set) error { return failure }
		err := a.TakeBack("disk", "m")
		if known, _ := a.Find("disk"); err != failure || known.IsOffered() != (failure != nil) || known.Label.State != handover.DiskLive {
			t.Errorf("after the outcome %v, the error is %v, and the label %+v", failure, err, known.Label)
		}
	}
}

// Bug 772.
func TestASpareTakesThePlaceOfASymbolicLinkToIt(t *testing.T) {
	a, b, contents := withSpare(t, true)
	must.Do(t, os.Symlink(hiddenDisk, a.at("disk")))
	b.write("disk", randomBytes(fleet.MiB))
	wantError(t, b.trip("disk").run(), "another file is at")
	if must.Do(t, a.tendUseless()); !bytes.Equal(a.read("disk"), contents) {
		t.Error("the operator's name no longer leads to the disk")
	}
}

// Bug 772.
func TestASpareThatADomainRunsOnBecomesItsTrueDisk(t *testing.T) {
	for _, name := range []string{"disk", "another", hiddenDisk} {
		t.Run(name, func(t *testing.T) {
			a, b, contents := withSpare(t, true)
			if name != hiddenDisk {
				must.Do(t, os.Symlink(hiddenDisk, a.at(name)))
			}
			qemu := must.Get(os.Open(a.at(name)))
			defer qemu.Close()
			must.Do(t, disk.LockAlone(qemu))
			running := a.set("disk")
			running.Files, running.Linked = []File{{Path: a.at(name)}}, true
			must.Do(t, a.Supersede(running, 100))
			must.Do(t, inTurn(qemu.Close, a.tendUseless))

			a.reboot(0)
			ours, _ := a.Find("disk")
			if theirs := must.Get(b.Show(b.set("disk"))); !ours.Label.MayBoot() || !ours.Label.Outdates(theirs) {
				t.Errorf("the disk that the domain runs on is %+v, and the other %+v", ours.Label, theirs)
			}
			if !bytes.Equal(a.read(name), contents) {
				t.Error("the domain's disk is gone")
			}
		})
	}
}
