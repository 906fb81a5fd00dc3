package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 771.
func TestADomainsLabelFollowsItThroughARename(t *testing.T) {
	l := newLab(t, patientFleetWithLocalDisk("libvirt")).up()
	uuid := l.editDomain("r0h0", func(*libvirtxml.Domain) {}).UUID
	l.ferry("move", "db-0", "--to", "r1h0", "--deadline", "2m")
	l.awaitLabelOf(uuid, "r0h0", "spare")
	l.awaitLabelOf(uuid, "r1h0", "live")
	l.eventuallyRuns("vm", "release", "db-0")
	must.Get(l.virshOn("r1h0", "destroy", "db-0"))
	var renamed libvirtxml.Domain
	must.Do(t, renamed.Unmarshal(must.Get(l.virshOn("r1h0", "dumpxml", "--inactive", "db-0"))))
	renamed.Name, renamed.Devices.Interfaces = "orders", nil
	definition := filepath.Join(t.TempDir(), "orders.xml")
	must.Do(t, os.WriteFile(definition, []byte(must.Get(renamed.Marshal())), 0o600))
	must.Do(t, exec.Command("cp", "-a", l.onDrive("r1h0", "db-0.raw"), l.onDrive("r0h0", "db-0.raw")).Run())
	l.eventually("libvirt starts the renamed domain", func() bool {
		_, _ = l.virshOn("r0h0", "define", definition) // or else it does not start
		_, err := l.virshOn("r0h0", "start", "orders")
		return err == nil
	})
	l.eventuallyRuns("vm", "adopt", "orders", "--at", "r0h0")
	if ours, theirs := l.labelOn("r0h0", uuid), l.labelOn("r1h0", uuid); !ours.MayBoot() || !ours.Outdates(theirs) {
		t.Errorf("the disk that the domain runs on is %+v, so its next boot would go to the one that is %+v", ours, theirs)
	}
}
