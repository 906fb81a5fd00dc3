package localdisk

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

const hiddenDisk, diskLabel = ".ferry-copy.disk", ".ferry-label.disk"

// withDisk returns two machines, of which the first has a disk with these contents.
func withDisk(t *testing.T, size fleet.Bytes) (a, b *machine, contents []byte) {
	a, b = newMachines(t)
	contents = randomBytes(size)
	a.write("disk", contents)
	return a, b, contents
}

func (m *machine) wantOnlyCopy(contents []byte) {
	m.t.Helper()
	if err := CheckMayBoot(m.at("disk"), "disk"); err != nil || !bytes.Equal(m.read("disk"), contents) || m.peer.read("disk") != nil {
		m.t.Fatalf("%s is not the one host that can boot the true disk: %v", m.name, err)
	}
}

func wantError(t *testing.T, err error, saying string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), saying) {
		t.Fatalf("got %v, want an error that says %q", err, saying)
	}
}

func TestAReturnSendsOnlyWhatHasChangedAndHolesReplaceOldData(t *testing.T) {
	a, b, _ := withDisk(t, 4*fleet.MiB+100)
	must.Do(t, a.trip("disk").run())
	file := must.Get(os.OpenFile(b.at("disk"), os.O_WRONLY, 0))
	must.Get(file.WriteAt([]byte("QFI\xfb"), 0)) // which must not make a raw disk a qcow2 image
	must.Do(t, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 1<<20, 1<<20))
	must.Do(t, file.Truncate(3<<20))
	must.Do(t, file.Truncate(16<<20))
	file.Close()
	contents := b.read("disk")
	spare := must.Get(os.OpenFile(a.at(hiddenDisk), os.O_WRONLY, 0))
	must.Get(spare.WriteAt([]byte("rot"), 5*fleet.PageSize))
	spare.Close()

	home := b.trip("disk")
	must.Do(t, home.run())
	a.wantOnlyCopy(contents)
	if changed := 2*fleet.MiB + 3*fleet.PageSize; home.sent != changed || allocated(a.at("disk")) > 2*fleet.MiB+64*fleet.KiB {
		t.Errorf("%v had changed, %v were sent, and the disk takes %v", changed, home.sent, allocated(a.at("disk")))
	}
}

func TestNoFileIsOverwrittenUnlessItIsASpare(t *testing.T) {
	a, b, contents := withDisk(t, fleet.MiB)
	a.write("base.ro", []byte("one base image"))
	for name, refusal := range map[string]string{"disk": "another file is at", hiddenDisk: "may be the only copy", "base.ro": "has other contents"} {
		stranger := []byte("a stranger's !")
		b.write(name, stranger)
		p := a.trip("disk", "base.ro")
		wantError(t, p.run(), refusal)
		if !bytes.Equal(b.read(name), stranger) {
			t.Fatalf("%s was overwritten", name)
		}
		must.Do(t, p.recover())
		for _, name := range []string{name, hiddenDisk, diskLabel} {
			must.Do(t, os.RemoveAll(b.at(name)))
		}
		a.wantOnlyCopy(contents)
	}
}

func TestABaseImageIsSentOnceAndStaysOnBothHosts(t *testing.T) {
	a, b, _ := withDisk(t, fleet.MiB)
	base := randomBytes(2 * fleet.MiB)
	a.write("base.ro", base)
	a.write("second", randomBytes(fleet.MiB))
	first, second := a.trip("disk", "base.ro"), a.trip("second", "base.ro")
	must.Do(t, inTurn(first.run, second.run))
	b.reboot(0)
	if first.sent != 3*fleet.MiB || second.sent != fleet.MiB || !bytes.Equal(a.read("base.ro"), base) || !bytes.Equal(b.read("base.ro"), base) {
		t.Errorf("the moves sent %v and %v, or a host lacks the base image", first.sent, second.sent)
	}
}

func TestADiskThatIsInUseStaysOnItsSource(t *testing.T) {
	for name, test := range map[string]struct {
		late   func(file *os.File) // once the copy has been verified
		locks  bool
		saying string
	}{
		"a VM has booted":          {func(*os.File) {}, true, "in use by another VM"},
		"a program has it open":    {func(*os.File) {}, false, "another program has"},
		"a program has written":    {func(f *os.File) { must.Get(f.WriteString("late")); f.Close() }, false, "has changed since"},
		"a program has resized it": {func(f *os.File) { must.Do(t, f.Truncate(1<<21)); f.Close() }, false, "has changed since"},
		"a program has replaced it": {func(f *os.File) {
			f.Close()
			os.Remove(f.Name())
			must.Do(t, os.WriteFile(f.Name(), []byte("new"), 0o600))
		}, false, "has changed since"},
	} {
		t.Run(name, func(t *testing.T) {
			a, _, contents := withDisk(t, fleet.MiB)
			file := must.Get(os.OpenFile(a.at("disk"), os.O_RDWR, 0))
			defer file.Close()
			if test.locks {
				must.Do(t, disk.LockAlone(file))
			}
			p, late := a.trip("disk"), make(chan []byte, 1)
			p.admit = func(context.Context, func(string) string) error {
				test.late(file)
				late <- a.read("disk")
				return nil
			}
			wantError(t, p.run(), test.saying)
			if !test.locks {
				contents = <-late
			}
			must.Do(t, p.recover())
			a.wantOnlyCopy(contents)
		})
	}
}

func TestAFullOrFailingDestinationCostsTheSourceNothing(t *testing.T) {
	a, b, contents := withDisk(t, 16*fleet.MiB)
	fill := func() error { return os.WriteFile(b.at("ballast"), make([]byte, 44*fleet.MiB), 0o600) }
	must.Do(t, fill())
	wantError(t, a.trip("disk").run(), "to spare")
	must.Do(t, os.Remove(b.at("ballast")))

	p := a.trip("disk")
	wantError(t, inTurn(p.offer, p.accept, fill, p.send), "no space left")
	must.Do(t, os.Remove(b.at("ballast")))
	must.Do(t, p.recover())
	a.wantOnlyCopy(contents)

	p = a.trip("disk")
	wantError(t, inTurn(p.offer, p.accept, func() error { return b.FailAfter(0) }, p.send), "")
	b.reboot(0)
	must.Do(t, p.recover())
	a.wantOnlyCopy(contents)
	must.Do(t, a.trip("disk").run())
	b.wantOnlyCopy(contents)
}

func TestOnlyASpareIsEverDeleted(t *testing.T) {
	a, b, contents := withDisk(t, fleet.MiB)
	tend := func(m *machine, use Use, after time.Duration) (kept bool) {
		must.Do(t, m.tend(t.Context(), m.set("disk"), func(context.Context, Set) Use { return use }, time.Now().Add(after)))
		return m.read(hiddenDisk) != nil || m.read("disk") != nil
	}
	steps := a.trip("disk").steps()
	for n, step := range steps[:4] {
		must.Do(t, step())
		if !tend(a, Useless, 2*spareLifetime) || !tend(b, Useless, 0) && n > 0 {
			t.Fatalf("a copy was deleted after step %d", n)
		}
	}
	must.Do(t, inTurn(steps[4:]...))
	if !tend(a, Usual, time.Hour) || !tend(a, Awaited, 2*spareLifetime) || tend(a, Usual, 2*spareLifetime) || !tend(b, Useless, 2*spareLifetime) {
		t.Error("the spare was not kept for just its lifetime and its host's maintenance")
	}
	b.wantOnlyCopy(contents)
}

func TestASpareGivesWayToADiskThatNeedsItsSpace(t *testing.T) {
	a, b, _ := withDisk(t, 20*fleet.MiB)
	must.Do(t, a.trip("disk").run())
	a.write("ballast", make([]byte, 20*fleet.MiB))
	b.write("other", randomBytes(20*fleet.MiB))
	must.Do(t, b.trip("other").run())
	if a.read(hiddenDisk) != nil || must.Get(a.Show(a.set("disk"))).State != handover.DiskSpare {
		t.Error("the spare is still there, or its label has gone")
	}
}

func TestACopyThatAnOperatorGaveUpIsSetAside(t *testing.T) {
	a, b, contents := withDisk(t, fleet.MiB)
	p := a.trip("disk")
	must.Do(t, inTurn(p.steps()[:4]...))
	_, err := a.LoseWrites(a.set("disk"), "C", 0)
	wantError(t, err, "is not waiting for C")
	must.Get(a.LoseWrites(a.set("disk"), "B", 0))
	must.Do(t, p.recover())
	must.Do(t, b.DeleteSpare(b.set("disk"), "it is asked to"))
	wantError(t, a.trip("disk").run(), "abandoned")
	if a.wantOnlyCopy(contents); !bytes.Equal(b.read(hiddenDisk), contents) {
		t.Fatal("the abandoned copy was touched")
	}
	must.Do(t, os.Remove(b.at(hiddenDisk)))
	must.Do(t, a.trip("disk").run())
}

func TestADestinationThatHasLostItsCopyOrItsLabelProvesNothing(t *testing.T) {
	for _, lost := range []string{hiddenDisk, diskLabel} {
		a, b, _ := withDisk(t, fleet.MiB)
		p := a.trip("disk")
		must.Do(t, inTurn(p.steps()[:4]...))
		must.Do(t, os.Remove(b.at(lost)))
		must.Do(t, p.recover())
		if label := must.Get(a.Show(a.set("disk"))); label.State != handover.DiskLeaving {
			t.Errorf("without %s on the destination, the source became %v", lost, label)
		}
	}
}

func TestATornOrDamagedLabelProvesNothing(t *testing.T) {
	before := sector{"disk", handover.DiskLabel{State: handover.DiskLive, Epoch: 7}}
	after := sector{"disk", handover.DiskLabel{State: handover.DiskLeaving, Epoch: 8, Move: "m", Peer: "B"}}
	old, next := must.Get(before.encode()), must.Get(after.encode())
	if decodeSector(old) != before || decodeSector(next) != after {
		t.Fatal("a whole label does not read back")
	}
	for at := range sectorSize {
		flipped := slices.Clone(old)
		flipped[at] ^= 1 << (at % 8)
		for _, data := range [][]byte{slices.Concat(next[:at], old[at:]), slices.Concat(old[:at], next[at:]), flipped, old[:at], make([]byte, sectorSize)} {
			if found := decodeSector(data); !bytes.Equal(data, old) && !bytes.Equal(data, next) && found.State != handover.DiskDamaged {
				t.Fatalf("%q reads as %+v", data, found)
			}
		}
	}
	a, _, _ := withDisk(t, fleet.MiB)
	a.write(diskLabel, old[:100])
	wantError(t, CheckMayBoot(a.at("disk"), "disk"), "damaged")
	wantError(t, a.trip("disk").run(), "damaged")
}

func TestASetKeepsOneLabelWhenItsFirstFileChanges(t *testing.T) {
	a, b, contents := withDisk(t, fleet.MiB)
	data := randomBytes(fleet.MiB)
	a.write("data", data)
	a.id, b.id = "disk", "disk"
	must.Do(t, a.trip("disk", "data").run())
	must.Do(t, os.Rename(b.at("disk"), b.at("top")))
	home := b.trip("top", "data")
	must.Do(t, home.run())
	if home.sent != fleet.MiB || a.read(hiddenDisk) != nil {
		t.Errorf("the return sent %v, or kept the spare of a file that the VM no longer has", home.sent)
	}
	must.Do(t, os.Rename(a.at("top"), a.at("disk")))
	must.Do(t, a.trip("disk", "data").run())
	if b.wantOnlyCopy(contents); !bytes.Equal(b.read("data"), data) || a.read("data") != nil || len(a.Known()) != 1 || len(b.Known()) != 1 {
		t.Errorf("the second disk is on the wrong host, or the hosts have the labels %v and %v", a.Known(), b.Known())
	}
}

func TestAnOldSparesLabelCannotDeleteAnotherVMsDisk(t *testing.T) {
	a, b, _ := withDisk(t, fleet.MiB)
	a.write("data", randomBytes(fleet.MiB))
	must.Do(t, a.trip("disk", "data").run())
	b.write("other", randomBytes(fleet.MiB))
	p := b.trip("other", "data") // another VM has been given the second disk
	must.Do(t, inTurn(p.steps()[:4]...))
	for _, known := range a.Known() {
		must.Do(t, a.DeleteSpare(known.Set, "it is old"))
	}
	if a.read(".ferry-copy.data") == nil {
		t.Error("a disk that had arrived was deleted")
	}
}

func TestACopyPassesOverTheHolesOfAHugeDisk(t *testing.T) {
	const size, far = 1 << 40, 1 << 39
	a, b, _ := withDisk(t, fleet.MiB)
	edit := func(m *machine, do func(*os.File)) {
		file := must.Get(os.OpenFile(m.at("disk"), os.O_RDWR, 0))
		defer file.Close()
		do(file)
	}
	edit(a, func(file *os.File) {
		must.Get(file.WriteAt([]byte("far"), far))
		must.Do(t, file.Truncate(size))
		opened := []openFile{{File: a.set("disk").Files[0], handle: file}}
		blocks, _, _ := divide(opened, nil, nil)
		if spans := (regions{}).withDataOf(opened, blocks).spans(blocks.Pages()); len(spans) != 2 || spans[1].Len() != regionPages {
			t.Errorf("the copy would read the pages %v", spans)
		}
	})
	must.Do(t, a.trip("disk").run())
	found := make([]byte, 3)
	edit(b, func(file *os.File) {
		if must.Get(file.ReadAt(found, far)); string(found) != "far" {
			t.Errorf("%q has arrived", found)
		}
		must.Do(t, errors.Join(file.Truncate(far/2), file.Truncate(size)))
	})
	must.Do(t, b.trip("disk").run())
	edit(a, func(file *os.File) {
		if must.Get(file.ReadAt(found, far)); found[0] != 0 {
			t.Error("a hole has not replaced the spare's data")
		}
	})
}
