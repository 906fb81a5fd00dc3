package libvirt

import (
	"slices"
	"testing"
)

func TestRecordsComeAfterTheirParents(t *testing.T) {
	record := func(name, parent string) string {
		return "<domainsnapshot><name>" + name + "</name><parent><name>" + parent + "</name></parent></domainsnapshot>"
	}
	want := []string{record("orphan", "gone"), record("z", ""), record("b", "z"), record("c", "z"), record("a", "c")}
	listed := slices.Clone(want)
	slices.Reverse(listed)
	if got := parentsFirst(listed); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestOnlyAnInternalSnapshotHasAPartInLocalVariables(t *testing.T) {
	for parts, refused := range map[[3]string]bool{
		{"internal", "qcow2", "/local"}: true, {"external", "qcow2", "/local"}: false, {"internal", "raw", "/local"}: false, {"internal", "qcow2", "/shared"}: false,
	} {
		records := Records{Snapshots: []string{"<domainsnapshot><disks><disk snapshot='" + parts[0] + "'/></disks>" +
			"<domain><os><nvram format='" + parts[1] + "'>" + parts[2] + "</nvram></os></domain></domainsnapshot>"}}
		if err := records.checkNoneInVariables(func(path string) bool { return path == "/local" }); (err != nil) != refused {
			t.Errorf("%v gave %v", parts, err)
		}
	}
}
