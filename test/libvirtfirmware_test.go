package test

import (
	"testing"

	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/system/must"
)

// A lab's power cut drops whatever has not been flushed.
func TestUEFIVariablesAndATPMOutlastAPowerCutAfterALiveMove(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("libvirt")).up()
	order := func(host, command, state string) {
		l.eventually("libvirt obeys "+command, func() bool {
			_, err := l.virshOn(host, command, "db-0")
			return err == nil
		})
		l.eventually("the domain is "+state, func() bool { return l.vm("db-0").State == state })
	}
	order("r0h0", "destroy", "stopped")
	l.editDomain("r0h0", func(d *libvirtxml.Domain) {
		d.OS.Loader = &libvirtxml.DomainLoader{Path: "/usr/share/seabios/bios-256k.bin", Readonly: "yes", Type: "pflash"}
		d.OS.NVRam = &libvirtxml.DomainNVRam{Template: "/usr/share/seabios/bios.bin"}
		d.Devices.TPMs = make([]libvirtxml.DomainTPM, 1)
		must.Do(t, d.Devices.TPMs[0].Unmarshal(tpmXML))
	})
	order("r0h0", "start", "running") // which makes the files
	order("r0h0", "destroy", "stopped")
	l.firmwareOn("r0h0", "a variable")
	order("r0h0", "start", "running")

	l.ferry("move", "db-0", "--to", "r1h0", "--max-silence", "10s", "--reason", "test")
	arrived := l.firmwareOn("r1h0", "")
	l.ferry("lab", "power", "cycle", "r1h0")
	if kept := l.firmwareOn("r1h0", ""); kept != arrived || kept[:len("a variable")] != "a variable" {
		t.Fatalf("%d bytes had arrived, from %.10q on; the power cut has left %d, from %.10q on", len(arrived), arrived, len(kept), kept)
	}
	order("r1h0", "start", "running")
}
