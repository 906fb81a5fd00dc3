package vet

import (
	"strings"
	"testing"
)

func TestWhatARecordMayNotSay(t *testing.T) {
	then := domain(disk("qcow2", "file='/guests/base'", ""))
	inactive := strings.NewReplacer("<domain ", "<inactiveDomain ", "</domain>", "</inactiveDomain>")
	check := func(parts string) (string, error) {
		return rules.Snapshot(fakeHost{}, "db", "1234", "<domainsnapshot>"+parts+"</domainsnapshot>", func(text string) (string, error) {
			return strings.Replace(text, "/guests/base", "/guests/edited", 1), nil
		})
	}
	const name = "<name>monday</name>"
	ordinary := name + `<description>a, b/c</description><memory snapshot='external' file='/guests/memory'/>
		<disks><disk name='vda' snapshot='external' type='file'><driver type='qcow2'/><source file='/guests/top'/></disk></disks>` + then + inactive.Replace(then)
	if text, err := check(ordinary); err != nil || strings.Count(text, "/guests/edited") != 2 || !strings.Contains(text, "</inactiveDomain>") {
		t.Errorf("an ordinary snapshot gave %q, %v", text, err)
	}
	const notes = "<metadata><a>one<b></b>two<!--three--></a></metadata>"
	if text, err := check(name + domain(notes)); err != nil || !strings.Contains(text, notes) {
		t.Errorf("metadata gave %q, %v", text, err)
	}
	// Bug 2164. libvirt leaves the old name in the snapshots of a domain that is renamed.
	if text, err := check(name + strings.Replace(then, ">db<", ">bank<", 1)); err != nil || strings.Contains(text, "bank") || !strings.Contains(text, "<name>db</name>") {
		t.Errorf("a snapshot under another name gave %q, %v", text, err)
	}
	thief := domain(disk("raw", "file='/etc/shadow'", ""))
	for _, parts := range []string{
		name + thief,
		name + then + inactive.Replace(thief),
		name + then + thief,
		name + strings.Replace(then, "<name>db</name>", "", 1),
		name + inactive.Replace(strings.Replace(then, "1234", "5678", 1)),
		name + "<memory snapshot='external' file='/guests/planted'/>",
		name + "<disks><disk name='vda'><source file='/etc/shadow'/></disk></disks>",
		name + "<revertDisks><disk name='vda'><source file='/etc/shadow'/></disk></revertDisks>",
		name + "<cookie><cpu><model>a,b</model></cpu></cookie>",
		name + "<later/>",
		"<name>../../db</name>",
		"",
	} {
		if _, err := check(parts); err == nil {
			t.Errorf("a snapshot may have %s", parts)
		}
	}
	if _, err := Checkpoint("<domaincheckpoint>" + name + then + "</domaincheckpoint>"); err == nil {
		t.Error("a checkpoint may have a definition")
	}
}
