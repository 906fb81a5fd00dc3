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
	vms := []listedVM{l.createStandIn("stuck", "acme"), l.createStandIn("unadopted", "acme", "--at", "r0h1")}
	l.awaitAudit()
	signalKeepers := func(signal syscall.Signal) {
		for _, vm := range vms {
			keeper, _ := l.process("ferry-keeper", vm.Name)
			must.Do(t, syscall.Kill(keeper, signal))
		}
	}
	signalKeepers(syscall.SIGSTOP)
	store := l.kill("store0")
	must.Do(t, os.RemoveAll(*store.flag("--data")))
	l.kill("r0h1").start()
	store.start()

	l.eventually("a VM can be created", func() bool {
		return l.try("vm", "create", "new", "--tenant", "acme", "--at", "r0h0", "--memory", "16MiB", "--max-silence", "2s").code == 0
	})
	l.ferry("move", "new", "--to", "r0h1")
	for _, vm := range vms {
		l.try("vm", "start", vm.Name, "--at", "r1h1")
		if now := l.vm(vm.Name); now.Host != vm.Host || now.State == "stopped" || now.State == "lost" || l.vm("new").IP == vm.IP {
			t.Fatalf("after the wipe there are:\n%s", l.ferry("vm", "list"))
		}
	}

	signalKeepers(syscall.SIGCONT)
	for _, vm := range vms {
		l.eventually(vm.Name+" moves once its keeper runs", func() bool { return l.try("move", vm.Name, "--to", "r1h1").code == 0 })
		l.wantPing(vm, "r1h0")
	}
}
