package cli

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Bug 519.
func TestNoNameComesToMeanBothAVMAndAGroup(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --count 2 --tenant shop --memory 16MiB")
	r.expect(2, "vm create web --tenant acme --memory 16MiB", "a group is named web")
	r.expect(0, "vm create db --tenant acme --memory 16MiB --group db")
	r.expect(2, "vm create db --count 2 --tenant shop --memory 16MiB", "a VM is named db", "--group")
	r.expect(0, "vm create db --count 2 --group shards --tenant shop --memory 16MiB")
	r.expect(0, "vm delete db")
	r.expect(2, "vm delete db", "no VM or group")
	r.expect(0, "vm delete web", "web-0", "web-1")
	r.expect(0, "vm create web --tenant acme --memory 16MiB")
}

func TestANameThatAlreadyMeansBothIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --tenant acme --memory 16MiB")
	r.expect(0, "vm create front --tenant shop --memory 16MiB")
	r.editRecord("front", func(vm *fleet.VM) { vm.Group = "web" })
	for _, command := range []string{"vm delete", "vm stop", "vm reboot", "move"} {
		r.expect(2, command+" web", "vm/web", "group/web")
	}
	r.expect(0, "vm policy group/web", "front")
	r.expect(0, "vm show vm/web", "acme")
	r.expect(0, "vm delete vm/web")
	r.expect(2, "vm delete vm/web")
	if r.exists("web") || !r.exists("front") {
		t.Errorf("only the VM web was to be deleted, and these are left:\n%s", r.run("vm list").stdout)
	}
}
