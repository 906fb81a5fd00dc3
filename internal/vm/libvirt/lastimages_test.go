package libvirt

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

// A recordedDomain plays libvirt, the hook and the door for a Recorder.
type recordedDomain struct {
	*testing.T
	Recorder
	dir            string
	runs, numbered int
	disks          string
}

var recordedDB = Marker{Name: "db", UUID: "0d5c2b04-6f4e-4a53-9d6b-000000000001"}

func newRecordedDomain(t *testing.T) *recordedDomain {
	d := &recordedDomain{T: t, dir: t.TempDir()}
	d.Daemon, d.Markers = Daemon(filepath.Join(d.dir, "libvirt-sock")), MarkersIn(d.dir)
	d.Adoptions = AdoptionsOf(d.Daemon, d.Markers)
	must.Do(t, cmp.Or(d.Adoptions.Add(recordedDB), os.Mkdir(d.Daemon.pidFiles(), 0o700)))
	must.Do(t, os.WriteFile(filepath.Join(d.Daemon.pidFiles(), "driver.pid"), fmt.Append(nil, os.Getpid()), 0o600))
	return d
}

// definition takes disks such as vda=FILE, and vdb=PROTOCOL:HOST,HOST:SECRET.
func (d *recordedDomain) definition(disks string) (text string) {
	for drive := range strings.FieldsSeq(disks) {
		target, image, _ := strings.Cut(drive, "=")
		kind, source := "file", fmt.Sprintf("file='%s/%s'>", d.dir, image)
		if parts := strings.Split(image, ":"); len(parts) == 3 {
			kind, source = "network", fmt.Sprintf("protocol='%s' name='db'><auth><secret uuid='%s'/></auth>", parts[0], parts[2])
			for host := range strings.SplitSeq(parts[1], ",") {
				source += fmt.Sprintf("<host name='%s'/>", host)
			}
		}
		d.numbered++
		text += fmt.Sprintf("<disk type='%s'><driver type='raw'/><target dev='%s'/><source index='%d' %s</source></disk>", kind, target, d.numbered, source)
	}
	return fmt.Sprintf("<domain id='%d'><uuid>%s</uuid><devices>%s</devices></domain>", d.runs, recordedDB.UUID, text)
}

func (d *recordedDomain) switchUnseen(disks string) {
	d.disks = d.definition(disks)
	must.Do(d, os.WriteFile(d.statusPath(recordedDB.Name), fmt.Appendf(nil, "<domstatus pid='%d'><nodename index='%d'/>%s</domstatus>", os.Getpid(), d.numbered, d.disks), 0o600))
}

func (d *recordedDomain) write(name string, data []byte, at int64) {
	file := must.Get(os.OpenFile(filepath.Join(d.dir, name), os.O_WRONLY|os.O_CREATE, 0o600))
	must.Get(file.WriteAt(data, at))
	must.Do(d, cmp.Or(file.Truncate(1<<20), file.Close()))
}

// play takes steps with semicolons between them, and returns the refusal of the last.
func (d *recordedDomain) play(steps string) (refusal error) {
	for step := range strings.SplitSeq(steps, "; ") {
		must.Do(d, refusal)
		switch verb, rest, _ := strings.Cut(step, " "); verb {
		case "fill":
			d.write(rest, []byte(rand.Text()), 0)
		case "copy":
			from, to, _ := strings.Cut(rest, " ")
			d.write(to, must.Get(os.ReadFile(filepath.Join(d.dir, from))), 0)
		case "append":
			d.write(rest, []byte(rand.Text()), 4096)
		case "attach":
			_, drive, _ := strings.Cut(d.definition(rest), "<devices>")
			d.numbered--
			refusal = d.CheckAttach(recordedDB, drive)
		case "put-back":
			time.Sleep(20 * time.Millisecond) // files have a coarser clock
			must.Do(d, d.play("copy "+rest+" copy"))
			must.Do(d, os.Rename(filepath.Join(d.dir, "copy"), filepath.Join(d.dir, rest)))
		case "remove":
			must.Do(d, os.Remove(filepath.Join(d.dir, rest)))
		case "new-disk":
			must.Get(d.Forget(recordedDB.UUID, d.History(recordedDB)))
			refusal = d.play("virsh " + rest)
		case "adopt-elsewhere":
			saved := Portable{ShutOff: ShutOff{Origin: Origin{History: d.History(recordedDB)}}}
			must.Do(d, os.Remove(d.path(recordedDB.UUID)))
			refusal = d.play("virsh " + rest)
			d.Inherit(recordedDB, saved.Pack())
		case "link":
			from, to, _ := strings.Cut(rest, " ")
			must.Do(d, os.Symlink(from, filepath.Join(d.dir, to)))
		case "ferry":
			refusal = d.CheckBoot(recordedDB, d.definition(rest))
		case "virsh":
			if refusal = d.CheckStart(recordedDB, d.definition(rest)); refusal == nil {
				d.runs, d.numbered = d.runs+1, 0
				d.switchUnseen(rest)
				must.Do(d, d.NoteStart(recordedDB))
			}
		case "switch":
			end := d.NoteCall(recordedDB, true)
			d.switchUnseen(rest)
			must.Do(d, end())
		case "begin-switch":
			d.NoteCall(recordedDB, true)
		case "unseen":
			d.switchUnseen(rest)
		case "move":
			must.Get(d.Forget(recordedDB.UUID, d.History(recordedDB)))
			d.runs, d.numbered = d.runs+1, 0
			d.switchUnseen(rest)
			must.Do(d, d.NoteStart(recordedDB))
		case "end":
			must.Do(d, d.NoteEnd(recordedDB, d.disks))
			fallthrough
		case "power-cut":
			must.Do(d, os.Remove(d.statusPath(recordedDB.Name)))
		default:
			d.Fatal("no such step:", step)
		}
	}
	return refusal
}

// Bugs 1380, 1381, 1401 and 1404 to 1406.
func TestABootTellsANewDiskFromAnOlderState(t *testing.T) {
	const (
		copied  = "fill a; fill new; virsh vda=a; copy a b; switch vda=b; "
		swapped = "fill a; fill other; virsh vda=a; end; virsh vda=other; "
		older   = "last wrote"
	)
	for name, test := range map[string]struct{ steps, refusal string }{
		"an old image on another bus":       {copied + "end; ferry hda=a", older},
		"a link to an old image":            {copied + "end; link a c; virsh vda=c", older},
		"an old image after a move":         {copied + "move vda=b; end; virsh vda=a", older},
		"a new disk for a detached one":     {copied + "end; ferry vdb=new", ""},
		"a new image after a move":          {copied + "move vda=b; end; virsh vda=new", ""},
		"a new image after unseen switches": {copied + "unseen vda=c; unseen vda=d; end; virsh vda=new", older},

		"an image that an unrelated one replaced": {swapped + "move vda=other; end; virsh vda=a", ""},
		"back and forth":                          {swapped + "end; virsh vda=a; end; virsh vda=other", ""},
		"the same by Ferry":                       {swapped + "end; ferry vda=a", older},
		"an image that its copy replaced":         {"fill a; virsh vda=a; end; copy a b; virsh vda=b; fill b; end; virsh vda=a", older},
		"an image that a changed copy replaced":   {"fill a; virsh vda=a; end; copy a b; append b; virsh vda=b; end; virsh vda=a", older},
		"an image whose copy came later":          {swapped + "end; copy a b; virsh vda=b; fill b; end; virsh vda=a", older},
		"an image that was left after its return": {swapped + "end; virsh vda=a; switch vda=other; end; virsh vda=a", older},

		"the same server":                  {"virsh vda=nbd:x:; end; ferry vda=nbd:x:", ""},
		"the old server":                   {"virsh vda=nbd:x:; switch vda=nbd:y:; end; virsh vda=nbd:x:", "nbd:db on y"},
		"the old server after a move":      {"virsh vda=nbd:x:; switch vda=nbd:y:; move vda=nbd:y:; end; ferry vda=nbd:x:", older},
		"another server":                   {"virsh vda=nbd:x:; end; ferry vda=nbd:y:", older},
		"a new monitor":                    {"virsh vda=rbd:x,y:k; end; ferry vda=rbd:z,y:k", ""},
		"all new monitors, twice":          {"virsh vda=rbd:x:k; end; ferry vda=rbd:y:k; virsh vda=rbd:y:k; end; ferry vda=rbd:z:k", ""},
		"a new key":                        {"virsh vda=rbd:x:k; end; ferry vda=rbd:x:l", ""},
		"another cluster":                  {"virsh vda=rbd:x:k; end; ferry vda=rbd:y:l", older},
		"the old cluster":                  {"virsh vda=rbd:x,y:k; switch vda=rbd:z:k; end; virsh vda=rbd:y,w:k", older},
		"a cluster that may be an old one": {"virsh vda=rbd:x:k; unseen vda=rbd:y:k; unseen vda=rbd:z:k; end; ferry vda=rbd:y:k", older},

		"a power cut after a switch": {copied + "power-cut; virsh vda=b", ""},
		"a power cut in a switch":    {copied + "begin-switch; power-cut; virsh vda=b", "lost power"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := newRecordedDomain(t).play(test.steps); (err == nil) != (test.refusal == "") || !strings.Contains(fmt.Sprint(err), test.refusal) {
				t.Errorf("the rule says %v, and should say %q", err, test.refusal)
			}
		})
	}
}

// Bug 1381.
func TestAnOldImageBootsOnNoOtherBus(t *testing.T) {
	for name, test := range map[string]struct{ whole, keepsWrites, boots bool }{
		"after a block copy":               {keepsWrites: true},
		"a CD, beside a detached disk":     {boots: true},
		"a domain that has left no images": {whole: true, keepsWrites: true, boots: true},
	} {
		b := boot{
			lastImages: &lastImages{History: History{Whole: test.whole}, Disks: []lastDisk{{"vda", []lastImage{{layer: layer{Name: "copy"}}}}}},
			old:        oldFilesOf(User{}),
			disks:      []bootDisk{{"hda", []layer{{Name: "other"}}, test.keepsWrites}},
		}
		if err := b.check(); (err == nil) != test.boots {
			t.Errorf("%s: the rule says %v", name, err)
		}
	}
}
