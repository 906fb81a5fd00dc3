package test

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

const (
	dbVariables = "/var/lib/libvirt/qemu/nvram/db_VARS.fd"

	// The ticker's own firmware is in flash, and never writes its variables.
	flashXML = `<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='/usr/share/seabios/bios.bin'/></os>`
)

func (h *libvirtHost) writeVariable(text string) {
	h.t.Helper()
	h.sh("printf %s | dd of=%s conv=notrunc", text, dbVariables)
}

func (h *libvirtHost) hasVariable(text string) bool {
	return h.succeeds("head -c %d %s | grep -x %s", len(text), dbVariables, text)
}

// endUnseen has a transient db change and end while its agent is dead, so that the ledger's copy is out of date.
func (h *libvirtHost) endUnseen(change func()) {
	h.t.Helper()
	h.attempt("virsh undefine db --keep-nvram --keep-tpm") // it may be transient already
	h.awaitDefinition("db", func(p libvirt.Portable) bool {
		return p.Transient && h.succeeds("sleep 1; tail -n 1 '%s' | grep mark-%s", p.Log.Path, p.Log.Mark)
	})
	h.kill(h.pids(h.bin)...)
	change()
	h.startAgent()
	h.eventually("db is known to have ended", func() bool { return !strings.Contains(h.vm("db").State, "running") })
}

// Bug 660.
func TestATransientDomainBootsWithItsLatestTPM(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adoptOther("db", strings.Replace(tpmXML, "version=", "persistent_state='yes' version=", 1))
	here.sh(`printf '#!/bin/sh\n[ $1/$2 != db/prepare ] || cat /var/lib/libvirt/swtpm/*/tpm2/*.permall | sha256sum >/run/found\n' | install /dev/stdin /etc/libvirt/hooks/qemu.d/digest`)
	here.kill(here.pids("libvirtd")...)
	here.startLibvirt()
	var latest string
	here.endUnseen(func() { // a new TPM stands for any change
		here.sh("virsh dumpxml db >/run/db.xml; virsh destroy db")
		here.sh("sed 's/<name>db/<name>other/; s/<uuid>.*//; /<disk/,/<.disk>/d' /run/db.xml | virsh create /dev/stdin; other=$(virsh domuuid other); virsh destroy other;" +
			"cd /var/lib/libvirt/swtpm; mv $other /run/other; cp /run/other/tpm2/*.permall */tpm2")
		latest = here.sh("cat /var/lib/libvirt/swtpm/*/tpm2/*.permall | sha256sum")
	})
	l.expect(0, "vm start db")
	if found := here.sh("cat /run/found"); found != latest {
		t.Errorf("the TPM had the state %s, and has begun with %s", latest, found)
	}
}

// Bug 660. libvirt deletes such a TPM when its domain ends.
func TestATransientDomainLosesItsTPMOnlyByConsent(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adoptOther("db", tpmXML)
	here.sh("virsh undefine db --keep-tpm")
	l.expect(3, "vm reboot db --timeout 1s", "was left running", "TPM")
	l.expect(0, "vm stop db --force")
	l.expect(3, "vm start db", "TPM", "--lose-state")
	l.expect(0, "vm start db --lose-state")
	here.awaitTicks("db")
}

// Bug 661.
func TestATransientDomainBootsWithItsLatestVariablesAndImage(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adoptOther("db", "", "</os>", flashXML)
	here.endUnseen(func() { here.writeVariable("newer"); here.sh("virsh destroy db") })
	l.expect(0, "vm start db --at r1h0")
	if !there.hasVariable("newer") {
		t.Error("the domain has booted with its older variables")
	}

	there.endUnseen(func() {
		there.sh("virsh snapshot-create-as db --disk-only --no-metadata --diskspec vda,file=%s/overlay; virsh destroy db", l.shared)
	})
	l.expect(3, "vm start db", "switched to another image")
}

// Bug 663.
func TestNoArrivalOverwritesTheVariablesOfARenamedDomain(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	older := strings.NewReplacer("</os>", flashXML, "<name>older", "<name>db").Replace(domainXML("older", ""))
	there.sh("virsh define /dev/stdin <<'END'\n%s\nEND\nvirsh start db; virsh destroy db; virsh domrename db renamed", older)
	there.writeVariable("its-own")
	here.adoptOther("db", "", "</os>", flashXML)

	const reason = "its domain renamed keeps its UEFI variables in"
	if moved := l.try("move", "db", "--to", there.name, "--deadline", "1m"); moved.code == 0 || !strings.Contains(moved.String(), reason) {
		t.Error("the live move said:", moved)
	}
	l.expect(0, "vm stop db --force")
	l.expect(3, "vm start db --at r1h0", reason)
	if !there.hasVariable("its-own") {
		t.Fatal("the other domain has lost its variables")
	}
	there.sh("virsh dumpxml renamed | sed s/db_VARS/renamed_VARS/ | virsh define /dev/stdin; mv %s $(dirname %[1]s)/renamed_VARS.fd", dbVariables)
	l.expect(0, "vm start db --at r1h0")
}

// Bug 662.
func TestVariablesThatChangeDuringACopyOfLocalDisksArriveBeforeTheGuestRuns(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adoptOther("db", diskXML(l.localImage(here), "raw", "vda", ""), "</os>", flashXML)
	l.at(trace.Pausing, func() { here.writeVariable("newer") }) // as QEMU does for its guest
	l.at(trace.Committed, func() {
		if !there.hasVariable("newer") {
			t.Error("the disk has changed hands, and the destination lacks the latest variables")
		}
	})
	l.expect(0, "move db --to r1h0")
}

// localImage makes a disk on a host's own drive.
func (l *libvirtLab) localImage(owner *libvirtHost) (path string) {
	path = libvirt.ImagesDir + "/db.raw"
	for _, h := range l.hosts {
		h.sh("mkdir -p %s", libvirt.ImagesDir)
	}
	owner.sh("cp %s %s", l.image("template.raw", 'A'), path)
	return path
}
