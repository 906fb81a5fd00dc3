package localdisk

import (
	"net/netip"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// leaveFree fills the drive until it has that much beyond its headroom.
func (m *machine) leaveFree(size fleet.Bytes) {
	ballast := must.Get(os.Create(m.at("ballast")))
	defer ballast.Close()
	must.Do(m.t, unix.Fallocate(int(ballast.Fd()), 0, 0, int64(must.Get(freeBeside(File{Path: ballast.Name()}))-size)))
}

func (m *machine) orderTo() Order {
	return Order{Move: "m", To: fleet.Host{Name: m.name, Addr: netip.MustParseAddr("127.0.0.1")}}
}

func TestACopyThatGrowsWithItsGuestLeavesTheHeadroom(t *testing.T) {
	a, b, _ := withDisk(t, 4*fleet.MiB)
	must.Do(t, os.Truncate(a.at("disk"), int64(32*fleet.MiB)))
	b.leaveFree(6 * fleet.MiB)
	g := &runningGuest{file: must.Get(os.OpenFile(a.at("disk"), os.O_WRONLY|os.O_SYNC, 0))}
	defer g.file.Close()
	o := must.Get(a.Begin(t.Context(), a.set("disk"), b.orderTo(), 0))
	defer o.End(false)
	must.Do(t, o.Copy(t.Context()))
	must.Do(t, o.Follow(t.Context(), KeepersLog(g.takeWrites)))
	var err error
	for block := int64(64); err == nil && block < 512; block++ {
		must.Get(g.file.WriteAt(randomBytes(disk.LogBlockSize), block*disk.LogBlockSize))
		g.log.Blocks = []int64{block}
		err = o.Flush(t.Context(), false)
	}
	wantError(t, err, "no space left")
	if taken := -must.Get(freeBeside(File{Path: b.at("disk")})); taken > 4*disk.LogBlockSize {
		t.Errorf("the copy has taken %v of the headroom", taken)
	}
}

func TestASpareIsOverwrittenOnADriveThatIsNearlyFull(t *testing.T) {
	a, b, _ := withDisk(t, 4*fleet.MiB)
	must.Do(t, a.trip("disk").run())
	contents := randomBytes(4 * fleet.MiB)
	b.write("disk", contents)
	a.leaveFree(-fleet.MiB)
	must.Do(t, b.trip("disk").run())
	a.wantOnlyCopy(contents)
}

func TestThinImagesMoveWhateverTheirVirtualSize(t *testing.T) {
	a, b := newMachines(t)
	for _, name := range []string{"one", "two"} {
		must.Get(exec.Command("qemu-img", "create", "-f", "qcow2", a.at(name), "4T").Output())
	}
	set := a.set("one", "two")
	set.Files[0].Qcow2, set.Files[1].Qcow2 = true, true
	o := must.Get(a.Begin(t.Context(), set, b.orderTo(), 0))
	defer o.End(false)
	must.Do(t, o.Copy(t.Context()))
	if string(b.read(".ferry-copy.two")) != string(a.read("two")) {
		t.Error("the image has not arrived")
	}
}

func TestADryRunRefusesFilesThatNoCopyCanHold(t *testing.T) {
	_, b := newMachines(t)
	set := Set{VM: "db", Files: []File{{Path: b.at("one"), Size: 9 << 40}, {Path: b.at("two"), Size: 9 << 40}}}
	wantError(t, b.CheckRoom(set), "16TiB")
}

func TestOnlyAPreallocatedDiskArrivesWithItsRoomReserved(t *testing.T) {
	for _, reserved := range []fleet.Bytes{2 * fleet.MiB, 16*fleet.MiB - 60*fleet.KiB, 16 * fleet.MiB} {
		a, b, _ := withDisk(t, fleet.MiB)
		g := &runningGuest{file: must.Get(os.OpenFile(a.at("disk"), os.O_WRONLY, 0))}
		defer g.file.Close()
		must.Do(t, g.file.Truncate(int64(16*fleet.MiB)))
		must.Do(t, unix.Fallocate(int(g.file.Fd()), 0, 0, int64(reserved)))
		o := must.Get(a.Begin(t.Context(), a.set("disk"), b.orderTo(), 0))
		defer o.End(false)
		must.Do(t, o.Copy(t.Context()))
		must.Do(t, o.Follow(t.Context(), KeepersLog(g.takeWrites)))
		if has := allocated(disk.HiddenPath(b.at("disk"))); (has >= 16*fleet.MiB) != (reserved > 2*fleet.MiB) {
			t.Errorf("a disk that had %v of its 16MiB has %v on its destination", reserved, has)
		}
	}
}
