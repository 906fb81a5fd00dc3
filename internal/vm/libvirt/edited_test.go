package libvirt

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/libvirt/pinning"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

func TestADiskThatAHookRenamesMustStillBeTheSame(t *testing.T) {
	const disks = `<domain><devices><disk><source file='%s'/><backingStore><source file='%s'/></backingStore><target dev='vda'/></disk>
		<disk><source dev='%s'/><target dev='vdb'/></disk></devices></domain>`
	before, after := fmt.Sprintf(disks, "/a", "/base", "/b"), fmt.Sprintf(disks, "/b", "/cache/base", "/a")
	offer := Offer{Running: before, Persistent: before, Files: []File{{Path: "/a", Inode: 1}, {Path: "/b", Device: "b"}}, ReadOnlyFiles: []File{{Path: "/base", Inode: 3}}}
	offer.Origin.Surroundings = Surroundings{"disk /a": {Inode: 1}, "disk /b": {Device: "b"}}
	edited := offer.Edited(after, after)
	if want := []File{{Path: "/b", Inode: 1}, {Path: "/a", Device: "b"}, {Path: "/cache/base", Inode: 3}}; !slices.Equal(edited.AllFiles(), want) || offer.Files[0].Path != "/a" {
		t.Errorf("the files are %v, want %v", edited.AllFiles(), want)
	}
	if next := edited.Origin.Surroundings; next["disk /b"].Inode != 1 || next["disk /a"].Device != "b" {
		t.Error("the next boot needs", next)
	}
}

func TestMemoryAndQEMUsThreadsFollowTheVCPUs(t *testing.T) {
	pinned := func(sets ...any) string {
		return must.Get(vet.Walk(fmt.Sprintf(`<domain><vcpu cpuset='%s'>2</vcpu><cputune><vcpupin vcpu='0' cpuset='%s'/><vcpupin vcpu='1' cpuset='%s'/>
			<emulatorpin cpuset='%s'/><iothreadpin iothread='1' cpuset='%s'/></cputune><numatune><memory nodeset='%s'/></numatune></domain>`, sets...), func(vet.Part) {}))
	}
	before := pinned("2-3", "2", "3", "0-1,8", "1", "0")
	after := repin(before, pinning.Choice{CPUs: map[int]int{2: 9, 3: 8}, Nodes: map[int]int{0: 1}}, []int{0, 8, 9})
	if want := pinned("8,9", "9", "8", "0", "8,9", "1"); after != want {
		t.Errorf(" got %s\nwant %s", after, want)
	}
	if offer := (Offer{Running: before}); !offer.Edited(after, "").Origin.KeepPins || offer.Edited(before, "").Origin.KeepPins {
		t.Error("only the CPUs that a hook has chosen must be kept")
	}
}
