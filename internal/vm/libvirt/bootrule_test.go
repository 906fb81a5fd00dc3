package libvirt

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Each case begins with a domain that has ended on the chain top, mid, base, and on the raw disk data.
func TestABootHasTheImagesThatQEMUWroteLast(t *testing.T) {
	const (
		create  = "qemu-img create -q -f qcow2 -F qcow2 -b "
		write   = "qemu-io -c 'write -q 0 512' "
		same    = "vda=top vdb=data"
		older   = "last wrote"
		another = "has been replaced"
	)
	for name, test := range map[string]struct{ work, disks, refusal string }{
		"the same images":                  {"", same, ""},
		"an empty overlay":                 {create + "top new", "vda=new vdb=data", ""},
		"two empty overlays":               {create + "top new;" + create + "new newer", "vda=newer vdb=data", ""},
		"a resize":                         {"qemu-img resize -q top 2M", same, ""},
		"a commit":                         {"qemu-img commit -q top", "vda=mid vdb=data", ""},
		"a commit, and no overlay":         {"qemu-img commit -q top; rm top", "vda=mid vdb=data", ""},
		"a rebase":                         {"qemu-img rebase -F qcow2 -b $PWD/base top", same, ""},
		"a compacted image":                {"qemu-img convert -O qcow2 top new; mv new top", same, ""},
		"a renamed image":                  {"mv top new", "vda=new vdb=data", ""},
		"an image on other storage":        {"cp -p data new; rm data", "vda=top vdb=new", ""},
		"a link":                           {"ln -s top new", "vda=new vdb=data", ""},
		"a touched base":                   {"touch base", same, ""},
		"another bus":                      {"", "sda=top sdb=data", ""},
		"a detached disk":                  {"", "vda=top", ""},
		"an attached disk":                 {"cp data new", same + " vdc=new", ""},
		"storage that a hook has to mount": {"rm top data", same, ""},

		"a base":                          {"", "vda=mid vdb=data", older},
		"a base on another bus":           {"", "sda=base vdb=data", older},
		"a base of a deleted overlay":     {"rm top", "vda=mid vdb=data", older},
		"an empty overlay on a base":      {create + "mid new", "vda=new vdb=data", older},
		"an overlay that has data":        {create + "top new;" + write + "new", "vda=new vdb=data", older},
		"an overlay that has zeros":       {create + "top new; qemu-io -c 'write -qz 0 64k' new", "vda=new vdb=data", older},
		"an older file for a deleted one": {"rm data", "vda=top vdb=backup", older},
		"a copy":                          {"cp data new", "vda=top vdb=new", older},
		"an older file at the same path":  {"mv backup data", same, another},
		"a file from before the end":      {"mv recent data", same, another},
		"a copy that has the old time":    {"cp -p data new; mv new data", same, another},
		"another base":                    {"cp base new; mv new base", same, another},
		"a chain that skips a base":       {"", "vda=top,base vdb=data", "leaves"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			sh := func(script string) {
				if out, err := exec.Command("sh", "-ec", "cd "+dir+"\n"+script).CombinedOutput(); err != nil {
					t.Fatalf("%s: %v: %s", script, err, out)
				}
			}
			sh("qemu-img create -q -f qcow2 base 1M;" + create + "$PWD/base mid;" + write + "mid;" + create + "$PWD/mid top;" + write + "top\n" +
				"truncate -s 1M data backup recent; touch -d @1000 backup; touch -d @2000 base mid top data; mkdir qemu")
			db := Marker{Name: "db", UUID: "0d5c2b04-6f4e-4a53-9d6b-000000000001"}
			definition := func(disks string) (text string) {
				for drive := range strings.FieldsSeq(disks) {
					target, chain, _ := strings.Cut(drive, "=")
					layers := strings.Split(chain, ",")
					format := map[string]string{"vda": "qcow2", "sda": "qcow2"}[target]
					text += fmt.Sprintf("<disk type='file'><driver type='%s'/><target dev='%s'/><source file='%s/%s'/>", format, target, dir, layers[0])
					for _, base := range layers[1:] {
						text += fmt.Sprintf("<backingStore type='file'><format type='qcow2'/><source file='%s/%s'/>", dir, base)
					}
					text += strings.Repeat("</backingStore>", len(layers)-1) + "</disk>"
				}
				return fmt.Sprintf("<domain id='1'><uuid>%s</uuid><devices>%s</devices></domain>", db.UUID, text)
			}
			r := Recorder{Daemon: Daemon(filepath.Join(dir, "libvirt-sock")), Markers: MarkersIn(dir)}
			r.Adoptions = AdoptionsOf(r.Daemon, r.Markers)
			must.Do(t, r.Adoptions.Add(db))
			must.Do(t, os.WriteFile(filepath.Join(dir, "qemu", "driver.pid"), fmt.Append(nil, os.Getpid()), 0o600))
			ran := definition("vda=top,mid,base vdb=data")
			must.Do(t, os.WriteFile(r.statusPath(db.Name), fmt.Appendf(nil, "<domstatus pid='%d'>%s</domstatus>", os.Getpid(), ran), 0o600))
			must.Do(t, r.NoteEnd(db, ran))
			must.Do(t, os.Remove(r.statusPath(db.Name)))

			sh("sleep 0.02\n" + test.work) // files have a coarser clock
			if err := r.CheckBoot(db, definition(test.disks)); (err == nil) != (test.refusal == "") || !strings.Contains(fmt.Sprint(err), test.refusal) {
				t.Errorf("the rule says %v, and should say %q", err, test.refusal)
			}
		})
	}
}
