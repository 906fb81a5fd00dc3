package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// These tests are of the hook that keeps libvirt from booting a domain whose move has not settled.

func TestTheDryRunAndTheDoctorInsistOnTheHook(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	l.ferry("move", "db", "--to", there.name, "--dry-run") // whose answers the agents remember
	for _, h := range []*libvirtHost{here, there} {
		dir := filepath.Join(h.disk, "ferry")
		settings := fmt.Sprintf("memory: 1GiB\nguest-dirs: [%s]\ndata: %s\n", dir, h.data)
		must.Do(t, os.Mkdir(dir, 0o755))
		must.Do(t, os.WriteFile(filepath.Join(dir, "agent.yaml"), []byte(settings), 0o600))
		doctor := func() string {
			said, _ := h.attempt("%s doctor --dir %s | grep ' libvirt '", h.bin, dir)
			return said
		}

		// The file is there again, but the daemon does not know that.
		h.sh("mv /etc/libvirt/hooks /etc/libvirt/away")
		h.kill(h.pids("libvirtd")...)
		h.startLibvirt()
		h.sh("mv /etc/libvirt/away /etc/libvirt/hooks")
		there.awaitRefusal("does not obey Ferry's hook", libvirt.HookPath)
		if said := doctor(); !strings.HasPrefix(said, "FAIL") || !strings.Contains(said, "systemctl reload libvirtd") {
			t.Errorf("on %s the doctor says %q", h.name, said)
		}

		h.sh("kill -HUP $(cat /run/libvirtd.pid)")
		l.eventually("the doctor is content", func() bool { return strings.HasPrefix(doctor(), "ok") })

		l.ferry("move", "db", "--to", there.name, "--dry-run")
		h.sh("rm %s", libvirt.DaemonHookPath)
		there.awaitRefusal("only a part of Ferry's hook", libvirt.DaemonHookPath)
		if said := doctor(); !strings.HasPrefix(said, "FAIL") || !strings.Contains(said, libvirt.DaemonHookPath) {
			t.Errorf("on %s, which lacks the link, the doctor says %q", h.name, said)
		}
		h.sh("ln -sf ../qemu.d/ferry %s", libvirt.DaemonHookPath)
	}
	l.ferry("move", "db", "--to", there.name)
}

// libvirt's modular daemons start on demand, and each calls the same hook.
func TestAnotherDaemonOfLibvirtsLeavesAnOpenJobAlone(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""), "--max-silence", "1m")
	l.at(trace.Committed, func() {
		here.sh("ln -s /bin/sh /run/virtnetworkd; /run/virtnetworkd -c '%s - start - start; :'", libvirt.DaemonHookPath)
		if phase := here.sh("grep -o 'phase=[^ ]*' /run/libvirt/qemu/db.xml"); !strings.Contains(phase, string(libvirt.Performed)) {
			t.Errorf("the hook has changed the job of a daemon that runs: %s", phase)
		}
	})
	l.ferry("move", "db", "--to", there.name)
}

func TestADomainThatWasLostInItsMoveStartsAgainOnItsSource(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "<readonly/>"))
	here.sh("virsh autostart db")
	cut := make(chan struct{})
	l.at(trace.Copying, func() {
		here.cutPower()
		close(cut)
	})
	l.moveUntil(cut)
	here.boot()
	l.eventuallyObeyed("libvirt starts the domain", func() error {
		if out, err := here.attempt("virsh start db"); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
	here.sh("virsh list --autostart --name | grep db")
	l.eventually("Ferry has taken it back", func() bool { return l.vm("db").State == "running" })
}

// A tool that keeps a domain running may try that on every host, all the time.
func TestNoCopyBootsOnEitherHostDuringAMove(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "<readonly/>"))
	for _, h := range l.hosts {
		h.daemon("starter", "timeout", "600", "sh", "-c", "while :; do echo start db; sleep 0.02; done | virsh >/var/log/starts 2>/dev/null")
	}
	for range 2 {
		l.ferry("move", "db", "--to", there.name)
		l.eventually("the source has given the domain up", func() bool { return len(here.pids("ferry-domain-keeper")) == 0 })
		here, there = there, here
	}
	for _, h := range l.hosts {
		if h.succeeds("grep -q started /var/log/starts") {
			t.Errorf("libvirt has booted a copy on %s", h.name)
		}
	}
}

func TestTheDryRunNamesAClashOfNames(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	there.sh("virsh define /dev/stdin <<'END'\n%s\nEND", strings.Replace(domainXML("other", ""), "<name>other", "<name>db", 1))
	there.awaitRefusal("has another domain named db")
}
