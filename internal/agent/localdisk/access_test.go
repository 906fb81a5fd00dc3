package localdisk

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// No machine has these users and groups. Nothing names a stranger.
const alice, bob, staff, guests, stranger = 71001, 71002, 72001, 72002, 79999

// openedBy asks the kernel how a user of one group may open a file.
func openedBy(uid, gid int, path string) (how string) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // for good, so that the thread ends
		_, _ = unix.Setfsgid(gid), unix.Setfsuid(uid)
		for mode, letter := range []string{unix.O_RDONLY: "r", unix.O_WRONLY: "w"} {
			if fd, err := unix.Open(path, mode|unix.O_CLOEXEC, 0); err == nil {
				how += letter
				unix.Close(fd)
			}
		}
	}()
	<-done
	return how
}

// drawAccess gives a file an owner, a mode, and often an ACL. Each entry has one of perms.
func drawAccess(t *testing.T, random *rand.Rand, path, attribute string, perms ...uint16) {
	perm := func() uint16 { return perms[random.IntN(len(perms))] }
	uid, gid := []uint32{0, alice}[random.IntN(2)], []uint32{staff, guests}[random.IntN(2)]
	entries := string([]byte{2, 0, 0, 0})
	add := func(tag, perm uint16, id uint32) {
		entries += string([]byte{byte(tag), 0, byte(perm), 0, byte(id), byte(id >> 8), byte(id >> 16), 0})
	}
	named := random.IntN(4)
	add(0x01, perms[0], 0)
	if named&1 != 0 {
		add(0x02, perm(), bob)
	}
	add(0x04, perm(), 0)
	if named&2 != 0 {
		add(0x08, perm(), staff+guests-gid)
	}
	if named != 0 {
		add(0x10, cmp.Or(perm(), perms[0]), 0)
	}
	add(0x20, perm(), 0)
	must.Do(t, cmp.Or(os.Chown(path, int(uid), int(gid)), unix.Setxattr(path, attribute, []byte(entries), 0)))
	t.Logf("%s of %s, of %d:%d: %s", attribute, path, uid, gid, hex.EncodeToString([]byte(entries)))
}

// acceptWithDirs is accept for a set that names the directories above its file.
func (p *trip) acceptWithDirs() error {
	set := Set{VM: "db", ID: p.names[0]}
	must.Do(p.from.t, set.Add(p.from.at(p.names[0]), false))
	set.Files[0].Path = p.to.at(p.names[0])
	set.Dirs[filepath.Dir(set.Files[0].Path)] = set.Dirs[filepath.Dir(p.from.at(p.names[0]))]
	return p.to.Accept(set, p.from.name, p.label, p.admit)
}

func TestACopyIsOpenToTheSamePeopleAsItsOriginal(t *testing.T) {
	a, b := newMachines(t)
	for _, m := range []*machine{a, b} {
		for dir := m.Dir; strings.HasPrefix(dir, os.TempDir()+"/"); dir = filepath.Dir(dir) {
			must.Do(t, os.Chmod(dir, 0o755))
		}
	}
	const access, inherited = "system.posix_acl_access", "system.posix_acl_default"
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, dir := rand.New(rand.NewPCG(seed, 532)), fmt.Sprint(seed)
			name := dir + "/disk"
			must.Do(t, cmp.Or(os.Mkdir(a.at(dir), 0o755), os.WriteFile(a.at(name), randomBytes(fleet.PageSize), 0o644)))
			drawAccess(t, random, a.at(name), access, 6, 4, 0)
			drawAccess(t, random, a.at(dir), access, 5, 0)
			must.Do(t, unix.Setxattr(b.Dir, inherited, nil, 0))
			if seed%3 != 0 { // the directory is there already, and open to all
				must.Do(t, cmp.Or(os.Mkdir(b.at(dir), 0o755), os.Chmod(b.at(dir), 0o755)))
			}
			if seed%2 != 0 {
				drawAccess(t, random, nearestDir(b.at(name)), inherited, 7)
			}
			people := [][2]int{{bob, stranger}, {stranger, staff}, {stranger, guests}, {stranger, stranger}}
			var before []string
			for _, who := range people {
				before = append(before, openedBy(who[0], who[1], a.at(name)))
			}
			p := a.trip(name)
			steps := p.steps()
			steps[1] = p.acceptWithDirs
			must.Do(t, inTurn(steps...))
			for i, who := range people {
				if now := openedBy(who[0], who[1], b.at(name)); now != before[i] {
					t.Errorf("%d:%d could open the disk for %q, and can open its copy for %q", who[0], who[1], before[i], now)
				}
			}
		})
	}
}

func TestADiskThatIsMadePrivateUnderItsCopyDoesNotLeave(t *testing.T) {
	a, _, _ := withDisk(t, fleet.MiB)
	must.Do(t, os.Chmod(a.at("disk"), 0o644))
	p, offered := a.trip("disk"), a.set("disk")
	must.Do(t, inTurn(p.offer, p.accept))
	must.Do(t, os.Chmod(a.at("disk"), 0o600))
	wantError(t, p.sendSet(offered), "permissions")
}

func TestAReusedSpareIsPrivateAndNoLongerLibvirts(t *testing.T) {
	a, b, _ := withDisk(t, fleet.MiB)
	must.Do(t, os.Chmod(a.at("disk"), 0o666))
	must.Do(t, a.trip("disk").run())
	for name, value := range map[string]string{"dac": "+0:+0", "ref_dac": "1", "timestamp_dac": "1799474000"} {
		must.Do(t, unix.Setxattr(a.at(hiddenDisk), "trusted.libvirt.security."+name, []byte(value), 0))
	}
	must.Do(t, os.Chmod(b.at("disk"), 0o600))
	p := b.trip("disk")
	must.Do(t, inTurn(p.offer, p.accept))
	if mode := must.Get(os.Stat(a.at(hiddenDisk))).Mode(); mode != 0o600 {
		t.Errorf("the new data of a private disk would go to a file of mode %v", mode)
	}
	must.Do(t, inTurn(p.steps()[2:]...))
	names := make([]byte, 4096)
	if names = names[:must.Get(unix.Listxattr(a.at("disk"), names))]; strings.Contains(string(names), "libvirt") {
		t.Errorf("libvirt would take the disk to be in use: %q", names)
	}
}
