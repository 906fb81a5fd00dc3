package memory

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A guest is a region whose hypervisor is the test itself. That needs no root.
type guest struct {
	Region
	ram View // the hypervisor's own mapping
}

func newUnregisteredGuest(t *testing.T, pages int) guest {
	file := os.NewFile(uintptr(must.Get(unix.MemfdCreate("guest", unix.MFD_CLOEXEC))), "guest")
	r := Region{File: file, Faults: must.Get(OpenFaults()), Pid: os.Getpid(), Size: fleet.Bytes(pages) * fleet.PageSize}
	must.Do(t, file.Truncate(int64(r.Size)))
	ram := must.Get(r.Map())
	_ = unix.Madvise(ram, unix.MADV_NOHUGEPAGE) // fails only on a kernel that has no huge pages
	r.Base = uintptr(unsafe.Pointer(&ram[0]))
	t.Cleanup(func() {
		ram.Close()
		r.Faults.Close()
		file.Close()
	})
	return guest{r, ram}
}

func newGuest(t *testing.T, pages int) guest {
	g := newUnregisteredGuest(t, pages)
	must.Do(t, EnableTracking(g.Faults))
	must.Do(t, g.PrepareToFill())
	return g
}

func (g guest) all() Span { return Span{0, g.Pages()} }

// firstBytes reads the first byte of each page, through the file.
func (g guest) firstBytes() (first []byte) {
	all := make([]byte, g.Size)
	must.Work(g.Read(0, all))
	for page := range slices.Chunk(all, fleet.PageSize) {
		first = append(first, page[0])
	}
	return first
}

// pagesOf returns a page for each value, filled with it.
func pagesOf(values ...byte) (data []byte) {
	for _, value := range values {
		data = append(data, bytes.Repeat([]byte{value}, fleet.PageSize)...)
	}
	return data
}

func TestThisKernelCanTrackMemory(t *testing.T) { must.Do(t, Supported()) }

func TestReadingLeavesHolesAlone(t *testing.T) {
	g := newGuest(t, 6)
	g.ram.Page(1)[0], g.ram.Page(2)[0], g.ram.Page(5)[0] = 1, 2, 5
	if got := g.firstBytes(); !bytes.Equal(got, []byte{0, 1, 2, 0, 0, 5}) {
		t.Errorf("read %v", got)
	}
	if got := must.Get(g.Allocated()); got != 3*fleet.PageSize {
		t.Errorf("%v is allocated, want three pages", got)
	}
	if got := must.Get(g.AllocatedSpans()); !slices.Equal(got, []Span{{1, 3}, {5, 6}}) {
		t.Errorf("the allocated spans are %v", got)
	}
	if g.Read(5, make([]byte, 2*fleet.PageSize)) == nil {
		t.Error("a read past the end succeeded")
	}
}

func TestFillReachesTheGuestWhicheverPageItHadTouched(t *testing.T) {
	for _, touched := range [][]int{nil, {1}, {2}, {3}, {1, 2, 3}} {
		g := newGuest(t, 5)
		for _, page := range touched {
			g.ram.Page(page)[100] = 0xff
		}
		must.Do(t, g.Fill(1, pagesOf(7, 8, 9)))
		if !bytes.Equal(g.ram, pagesOf(0, 7, 8, 9, 0)) {
			t.Errorf("with pages %v touched, the guest does not see what was filled in", touched)
		}
	}
}

func TestClearTurnsAllMemoryIntoHoles(t *testing.T) {
	g := newGuest(t, 2)
	must.Do(t, g.Fill(0, pagesOf(1, 2)))
	must.Do(t, g.Clear())
	if left := must.Get(g.AllocatedSpans()); len(left) > 0 || !bytes.Equal(g.ram, pagesOf(0, 0)) {
		t.Errorf("pages %v are left", left)
	}
}

func TestAViewSharesTheGuestsMemoryAndLeavesItWhenClosed(t *testing.T) {
	g := newGuest(t, 2)
	must.Do(t, g.Fill(0, pagesOf(1, 2)))
	view := must.Get(g.Map())
	view.Replace(1, pagesOf(3))
	view.Close()
	if !bytes.Equal(g.ram, pagesOf(1, 3)) {
		t.Errorf("the guest's pages begin with %v", g.firstBytes())
	}
}

func TestTheMemoryOfAVMThatWasClosedGivesErrors(t *testing.T) {
	g := newGuest(t, 1)
	g.File.Close()
	g.Faults.Close()
	_, mapping := g.Map()
	_, measuring := g.Allocated()
	for call, err := range map[string]error{
		"Read": g.Read(0, pagesOf(0)), "Fill": g.Fill(0, pagesOf(1)), "Clear": g.Clear(), "Map": mapping, "Allocated": measuring,
	} {
		if err == nil || !strings.Contains(err.Error(), "the VM's memory") {
			t.Errorf("%s gave %v", call, err)
		}
	}
}
