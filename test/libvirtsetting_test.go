package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// These tests are of the agent's setting that names libvirt's socket.

// doctorWith returns what the doctor says of libvirt, if the agent's file has that setting.
func (h *libvirtHost) doctorWith(setting string) string {
	dir := filepath.Join(h.disk, "ferry")
	must.Do(h.t, os.MkdirAll(dir, 0o755))
	settings := fmt.Sprintf("memory: 1GiB\nguest-dirs: [%s]\ndata: %s\nlibvirt: %q\n", dir, h.data, setting)
	must.Do(h.t, os.WriteFile(filepath.Join(dir, "agent.yaml"), []byte(settings), 0o600))
	said, _ := h.attempt("%s doctor --dir %s | grep ' libvirt '", h.bin, dir)
	return said
}

func (h *libvirtHost) setLibvirtTo(setting string) {
	h.kill(h.pids(h.bin)...)
	h.eventuallySays("host list", "unreachable")
	h.agent[slices.Index(h.agent, "--libvirt")+1] = setting
	h.daemon("agent", h.agent...)
	h.eventually(h.name+" is reachable", func() bool { return !strings.Contains(h.ferry("host", "list"), "unreachable") })
}

func TestNoSettingHidesARunningDomain(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.start("db", domainXML("db", diskXML(l.image("db.raw", 'A'), "raw", "vda", "")))
	for _, setting := range []string{"/run/elsewhere/libvirt-sock", ""} {
		here.setLibvirtTo(setting)
		l.wantFailure("libvirt runs the domain db", "drain", here.name)
		l.wantFailure("libvirt runs the domain db", "host", "check", here.name, "--wait", "0")
	}
	for _, setting := range []string{"/run/elsewhere/libvirt-sock", "", "qemu:///system", "/run/libvirt"} {
		if said := here.doctorWith(setting); !strings.HasPrefix(said, "FAIL") {
			t.Errorf("with `libvirt: %s`, the doctor says %q", setting, said)
		}
	}
	here.kill(here.pids(l.bin)...)
	for _, setting := range []string{"qemu:///system", "/run/libvirt"} {
		here.agent[slices.Index(here.agent, "--libvirt")+1] = setting
		if said, _ := here.attempt("%s", strings.Join(here.agent, " ")); !strings.Contains(said, "not the path of a socket") {
			t.Errorf("with `libvirt: %s`, the agent says %.300q", setting, said)
		}
	}
}

// Debian has no modular daemons, so libvirtd's socket stands in for virtqemud's.
func TestTheDefaultSettingFindsVirtqemud(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.start("db", domainXML("db", diskXML(l.image("db.raw", 'A'), "raw", "vda", "")))
	here.sh("mv /run/libvirt/libvirt-sock /run/libvirt/virtqemud-sock")
	if said := here.doctorWith(string(libvirt.DefaultDaemon)); !strings.HasPrefix(said, "ok") {
		t.Errorf("the doctor says %q", said)
	}
	here.setLibvirtTo(string(libvirt.DefaultDaemon))
	l.ferry("vm", "adopt", "db", "--at", here.name, "--max-silence", "10s")
	l.ferry("move", "db", "--to", there.name)
	there.awaitTicks("db")
}
