package test

import (
	"os"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestADeadHostHoldsUpNoBootAfterTheStoreRestarts(t *testing.T) {
	l := newLab(t, fourHosts).up()
	web, off := l.createStandIn("web", "acme"), l.createStandIn("off", "acme")
	l.ferry("vm", "create", "stranded", "--at", "r1h1", "--memory", "16MiB")
	l.ferry("vm", "stop", "off", "--force")
	l.kill("r1h1")
	l.kill("store0").start()
	l.eventually("a controller leads again", func() bool { return l.try("cordon", "r0h1").code == 0 })
	l.eventuallySays("vm list web", "running")

	l.ferry("vm", "start", "off")
	l.ferry("vm", "reboot", "web", "--force")
	l.wantPing(off, "r1h0")
	l.wantPing(web, "r1h0")
	if r := l.try("vm", "start", "stranded", "--at", "r0h0"); r.code != 3 {
		t.Errorf("want the start of the silent host's own VM to be refused: %v", r)
	}
}

func TestAStuckKeeperHoldsUpNoOtherVMAfterAWipe(t *testing.T) {
	l := newLab(t, fourHosts).up()
	stuck := l.createStandIn("stuck", "acme")
	keeper, _ := l.process("ferry-keeper", "stuck")
	must.Do(t, syscall.Kill(keeper, syscall.SIGSTOP))

	// The second time, the agent has never heard from that keeper.
	for _, name := range []string{"first", "second"} {
		store := l.kill("store0")
		must.Do(t, os.RemoveAll(*store.flag("--data")))
		if name == "second" {
			l.kill("r0h0").start()
		}
		store.start()
		l.eventually("a VM can be created", func() bool {
			return l.try("vm", "create", name, "--tenant", "acme", "--at", "r0h0", "--memory", "16MiB", "--max-silence", "2s").code == 0
		})
		l.ferry("move", name, "--to", "r1h0")
		l.try("vm", "start", "stuck", "--at", "r1h1")
		if now := l.vm("stuck"); now.Host != "r0h0" || now.State == "stopped" || now.State == "lost" || l.vm(name).IP == stuck.IP {
			t.Fatalf("after the %s wipe there are:\n%s", name, l.ferry("vm", "list"))
		}
	}

	must.Do(t, syscall.Kill(keeper, syscall.SIGCONT))
	l.eventually("the VM moves once its keeper runs", func() bool { return l.try("move", "stuck", "--to", "r1h1").code == 0 })
	l.wantPing(stuck, "r1h0")
}
