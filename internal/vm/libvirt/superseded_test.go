package libvirt

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// Bugs 1881, 2004, 2111, 2200, 2202 and 2204.
func TestASupersededImageIsNeverForgotten(t *testing.T) {
	const (
		copied     = "fill os; fill a; fill other; virsh vda=os vdb=a; copy a b; switch vda=os vdb=b; "
		detached   = copied + "switch vda=os; end; "
		identified = "fill os; fill a; virsh vda=os vdb=a; end; virsh vda=os vdb=a; copy a b; switch vda=os vdb=b; switch vda=os; end; " // a run's end notes the inodes
		older      = "last wrote"
	)
	for name, test := range map[string]struct{ steps, refusal string }{
		"after a detach":                  {detached + "ferry vda=os vdb=a", older},
		"on another bus":                  {detached + "virsh vda=os sdb=a", older},
		"through a link":                  {detached + "link a c; virsh vda=os vdb=c", older},
		"after a run without the disk":    {copied + "end; virsh vda=os; end; virsh vda=os vdb=a", older},
		"after a move":                    {detached + "move vda=os; end; virsh vda=os vdb=a", older},
		"after an adoption elsewhere":     {copied + "end; adopt-elsewhere vda=os vdb=b; end; virsh vda=os vdb=a", older},
		"after --new-disk for another":    {detached + "new-disk vda=other; end; virsh vda=other vdb=a", older},
		"after two copies":                {copied + "copy b c; switch vda=os vdb=c; switch vda=os; end; virsh vda=os vdb=a vdc=b", older},
		"after a swap for a copy":         {"fill os; fill a; virsh vda=os vdb=a; end; copy a b; virsh vda=os sdb=b; switch vda=os; end; virsh vda=os vdb=a", older},
		"after a copy of a detached disk": {detached + "copy b c; virsh vda=os vdc=c; switch vda=os; end; virsh vda=os vdb=b", older},
		"after a switch that nobody saw":  {"fill os; fill a; virsh vda=os vdb=a; unseen vda=os vdb=b; unseen vda=os; end; virsh vda=os vdb=a", "has not seen"},
		"after it ran beside its copy":    {copied + "switch vda=os vdb=b vdc=a; end; virsh vda=os vdb=a", older},
		"an image that --new-disk left":   {detached + "new-disk vda=os vdb=a; switch vda=os; end; virsh vda=os vdb=b", older},
		"after it outstayed its copy":     {copied + "switch vda=os vdb=b vdc=a; unseen vda=os vdc=a; unseen vda=os; end; virsh vda=os vdb=a", older},
		"after it was put back":           {identified + "put-back a; ferry vda=os vdb=a", older},
		"by a live attach":                {copied + "switch vda=os; attach vdb=a", older},

		"a live attach of the last image":               {copied + "switch vda=os; attach vdb=b", ""},
		"a live attach beside the last image":           {copied + "attach vdc=a", ""},
		"a live attach of a clone's source":             {copied + "switch vda=os; copy b c; switch vda=os vdc=c; switch vda=os; attach vdb=b", ""},
		"a new file at an old path":                     {identified + "put-back a; fill a; ferry vda=os vdb=a", ""},
		"the last image":                                {detached + "ferry vda=os vdb=b", ""},
		"the last image in place of a disk":             {detached + "virsh vda=os vdc=other; end; ferry vda=os vdb=b", ""},
		"the last image after a new disk":               {detached + "virsh vda=os vdb=other; switch vda=os; end; ferry vda=os vdb=b", ""},
		"a new disk":                                    {detached + "ferry vda=os vdb=other", ""},
		"an old image beside the last":                  {detached + "ferry vda=os vdb=b vdc=a", ""},
		"an old image that --new-disk took":             {detached + "new-disk vda=os vdb=a; switch vda=os; end; ferry vda=os vdb=a", ""},
		"an old image that was attached round the door": {copied + "switch vda=os; switch vda=os vdb=a; end; ferry vda=os vdb=a", ""},

		"a detached disk's old server":     {"virsh vda=nbd:x:; switch vda=nbd:y:; switch; end; virsh vda=nbd:x:", older},
		"the old server by another name":   {"virsh vda=nbd:x:; switch vda=nbd:y:; end; virsh vda=nbd:x.example:", older},
		"a detached disk's present server": {"virsh vda=nbd:x:; switch vda=nbd:y:; switch; end; ferry vda=nbd:y:", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := newRecordedDomain(t).play(test.steps); (err == nil) != (test.refusal == "") || !strings.Contains(fmt.Sprint(err), test.refusal) {
				t.Errorf("the rule says %v, and should say %q", err, test.refusal)
			}
		})
	}
}

// Bug 2203. The copy has another inode, so it is known only by its base, as a renamed file is on storage that tells no birth.
func TestADetachedOverlayMayBeRenamed(t *testing.T) {
	for work, boots := range map[string]bool{
		"cp b c; rm b": true,
		"cp b c":       false,
		"qemu-img create -q -f qcow2 -F raw -b $PWD/a c; rm b": false,
	} {
		d := newRecordedDomain(t)
		must.Do(t, d.play("fill os; fill a; virsh vda=os vdb=a; switch vda=os vdb=b; switch vda=os; end"))
		must.Get(exec.Command("sh", "-ec", "cd "+d.dir+"; qemu-img create -q -f qcow2 -F raw -b $PWD/a b; qemu-io -c 'write 0 512' b; "+work).Output())
		if err := d.CheckBoot(recordedDB, strings.Replace(d.definition("vdb=c vda=os"), "raw", "qcow2", 1)); (err == nil) != boots {
			t.Errorf("after %s, the rule says %v", work, err)
		}
	}
}

// Bug 2110. The record is as release 0.3.0 wrote it.
func TestTheRecordOfTheLastReleaseStillCounts(t *testing.T) {
	for offered, refusal := range map[string]string{"vda=nbd:x:": "", "vda=nbd:x: vdb=former": "", "vda=new": "", "vda=former": "last wrote", "sda=former": "last wrote"} {
		d := newRecordedDomain(t)
		must.Do(t, os.WriteFile(d.path(recordedDB.UUID), fmt.Appendf(nil, `{"run":"boot 7 1","user":{},"ended_at":"2026-01-02T03:04:05Z","unswitched":true,"former":["%s/former"],
			"disks":[{"target":"vda","images":[{"name":"nbd:db","index":1}]}]}`, d.dir), 0o600))
		if err := d.play("virsh " + offered); (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
			t.Errorf("of %s the rule says %v, and should say %q", offered, err, refusal)
		}
	}
}

// Bug 2180.
func TestTheOfferOfTheLastReleaseBringsItsImages(t *testing.T) {
	for image, boots := range map[string]bool{"former": false, "new": true} {
		d := newRecordedDomain(t)
		var origin Origin
		must.Do(t, json.Unmarshal(fmt.Appendf(nil, `{"every_image":["%s/a","%[1]s/former"]}`, d.dir), &origin))
		must.Get(d.Forget(recordedDB.UUID, origin.KnownImages()))
		if err := d.play("virsh vda=a; end; virsh vda=" + image); (err == nil) != boots {
			t.Errorf("of the image %s the rule says %v", image, err)
		}
	}
}

// Bug 2112. A backup makes an overlay each day, and deletes it.
func TestALongHistoryDropsItsDeletedImagesFirst(t *testing.T) {
	d := newRecordedDomain(t)
	must.Do(t, d.play("fill os; fill a; virsh vda=os vdb=a; copy a b; switch vda=os vdb=b; switch vda=os; end"))
	h := d.History(recordedDB)
	for day := range maxHistory {
		path, made := d.dir+"/"+rand.Text(), time.Now().AddDate(0, 0, -day)
		file := fileID{Inode: uint64(made.Unix()), Born: made.UnixNano()}
		h.Images = append(h.Images, knownImage{layer: layer{Name: path, Path: path, Qcow2: true}, File: file, By: d.dir + "/os", Written: true, Left: made})
	}
	if size := len(must.Get(json.Marshal(h))); size > 100_000 {
		t.Errorf("a full history takes %d bytes", size)
	}
	must.Get(d.Forget(recordedDB.UUID, h))
	if err := d.play("virsh vda=os; end; virsh vda=os vdb=a"); !strings.Contains(fmt.Sprint(err), "last wrote") {
		t.Error("the rule says", err)
	}
	if n := len(d.History(recordedDB).Images); n != maxHistory {
		t.Errorf("the history has %d images", n)
	}
}

// Bug 2021. An old path that could be read would show that the image has moved.
func TestABootLooksAtNoOldImageOnAShareThatHasStalled(t *testing.T) {
	for _, stalls := range []bool{false, true} {
		d := newRecordedDomain(t)
		must.Do(t, os.Mkdir(d.dir+"/share", 0o700))
		must.Do(t, d.play("fill share/a; virsh vda=share/a; end; copy share/a b"))
		modified := must.Get(os.Stat(d.dir + "/share/a")).ModTime()
		must.Do(t, os.Chtimes(d.dir+"/b", modified, modified))
		must.Do(t, d.play("remove share/a"))
		b := must.Get(d.bootOf(must.Get(d.lastOf(recordedDB)), d.definition("vda=b")))
		b.old.shares = func() disk.Shares { return disk.Shares{d.dir + "/share": func() bool { return stalls }} }
		if err := b.check(); (err != nil) != stalls {
			t.Errorf("if the share stalls (%t), the rule says %v", stalls, err)
		}
	}
}

// Bug 2206. A backup of vda makes its overlay where that of the detached vdb was, and commits it.
func TestAnotherFileAtADetachedImagesPathFreesNoOlderImage(t *testing.T) {
	image := func(name string, inode uint64) lastImage {
		return lastImage{layer: layer{Name: name}, File: fileID{Inode: inode}}
	}
	system, h := lastDisk{"vda", []lastImage{image("os", 1)}}, History{}
	for _, disks := range [][]lastDisk{
		{system, {"vdb", []lastImage{image("b", 3), image("a", 2)}}},
		{system},
		{{"vda", []lastImage{image("b", 4), image("os", 1)}}},
		{system},
	} {
		h = h.with(sight{disks: disks, isSameRun: true}, oldFilesOf(User{}))
	}
	if later := h.find(h.find("a").By); later == nil || later.File.Inode != 3 {
		t.Errorf("the base counts as superseded by %+v", later)
	}
}
