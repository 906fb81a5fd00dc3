package libvirt

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 1881. The domain's own host judges the start, or else the ledger's copy does.
func TestAStartOnAnotherHostKeepsToTheRuleForBoots(t *testing.T) {
	for _, test := range []struct {
		name, offered             string
		replaces, isLocal, hasGap bool
		isWritten                 bool
		byOwner, bySaved          bool // whether it starts
	}{
		{name: "the last image", offered: "b", byOwner: true, bySaved: true},
		{name: "an earlier image", offered: "a"},
		{name: "an image that it never had", offered: "c", byOwner: true, bySaved: true},
		{name: "another file at the last image's path", offered: "b", replaces: true},
		{name: "a spare of a local disk", offered: "b", replaces: true, isLocal: true, bySaved: true},
		{name: "an earlier image, by a copy that may be outdated", offered: "a", hasGap: true},
		{name: "an earlier image to which the guest may have returned", offered: "a", hasGap: true, isWritten: true, bySaved: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			d := newRecordedDomain(t)
			must.Do(t, d.play("fill a; fill c; virsh vda=a; copy a b; copy a spare; switch vda=b; end"))
			last := filepath.Join(d.dir, "b")
			p := Portable{Files: []File{{Path: last}}}
			if test.isLocal {
				p.LocalFiles = []string{last}
			}
			if test.hasGap {
				p.Gap = "libvirtd listens for TCP"
			}
			p.Origin.History, p.Images = d.History(recordedDB), d.SaveImages(recordedDB, p)
			if test.replaces {
				must.Do(t, os.Rename(filepath.Join(d.dir, "spare"), last))
			}
			if later := time.Now().Add(time.Second); test.isWritten {
				must.Do(t, os.Chtimes(filepath.Join(d.dir, test.offered), later, later))
			}
			disks := must.Get(DisksIn(d.definition("vda=" + test.offered)))
			if err := d.CheckStartElsewhere(recordedDB, disks); (err == nil) != test.byOwner {
				t.Error("its own host says", err)
			}
			if err := d.CheckStartBySaved(userOf(os.Getpid()), must.Get(Unpack(p.Pack())), disks); (err == nil) != test.bySaved {
				t.Error("the saved copy says", err)
			}
		})
	}
}

func TestOnlyTheDisksOfAStartLeaveItsHost(t *testing.T) {
	const drive = "<disk><source file='/top'/><backingStore type='file'><source file='/base'/></backingStore><target dev='vda'/></disk>"
	const domain = "<domain><title>caf\xe9</title><devices>" + drive + "<graphics type='vnc' passwd='secret'/></devices></domain>"
	for _, text := range []string{"<?xml version='1.0' encoding='ISO-8859-1'?>" + domain, "<domainsnapshot>" + domain + "</domainsnapshot>"} {
		disks := must.Get(DisksIn(text))
		layers, _ := Daemon("").namedLayers(must.Get(Parse(disks)).xml.Devices.Disks[0])
		if len(layers) != 2 || layers[0].Path != "/top" || layers[1].Path != "/base" || strings.Contains(disks, "secret") {
			t.Errorf("%s has given %s", text, disks)
		}
	}
	for _, text := range []string{"", "<domain><devices>", "<domain><devices>" + strings.Repeat(drive, 2000) + "</devices></domain>"} {
		if _, err := DisksIn(text); err == nil {
			t.Errorf("%.40q has been read", text)
		}
	}
}
