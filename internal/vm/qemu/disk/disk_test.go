package disk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// Real guests use this package in test/linuxdisk_test.go, on storage that stalls.

func qemuImg(t *testing.T, args ...string) {
	t.Helper()
	if out, err := exec.Command("qemu-img", args...).CombinedOutput(); err != nil {
		t.Fatalf("qemu-img %s: %v: %s", args[0], err, out)
	}
}

func openRaw(t *testing.T, contents []byte, staged bool) (d *Disk, sector []byte) {
	path := filepath.Join(t.TempDir(), "disk")
	must.Do(t, os.WriteFile(path, contents, 0o600))
	d, err := Open(guestfile.Anywhere, path, "", staged)
	must.Do(t, err)
	sector, err = alignedBuffer(int(d.layers[0].alignment))
	must.Do(t, err)
	return d, sector
}

func TestImagesThatAreRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	qemuImg(t, "create", "-f", "qcow2", "plain.qcow2", "1M")
	qemuImg(t, "create", "-f", "qcow2", "-o", "compat=0.10", "old.qcow2", "1M")
	qemuImg(t, "create", "-f", "raw", "raw.qcow2", "1M")
	qemuImg(t, "create", "-f", "qcow2", "-F", "qcow2", "-b", "plain.qcow2", "overlay.qcow2")
	qemuImg(t, "create", "-f", "qcow2", "-u", "-F", "raw", "-b", "/etc/passwd", "escape.qcow2", "1M")
	qemuImg(t, "create", "-f", "qcow2", "-u", "-F", "raw", "-b", "nbd://example.com/disk", "remote.qcow2", "1M")
	qemuImg(t, "create", "-f", "qcow2", "-u", "-F", "vmdk", "-b", "plain.qcow2", "foreign.qcow2", "1M")
	qemuImg(t, "create", "-f", "qcow2", "-u", "-F", "qcow2", "-b", "loop.qcow2", "loops.qcow2", "1M")
	must.Do(t, os.Link("loops.qcow2", "loop.qcow2"))
	qemuImg(t, "create", "-f", "qcow2", "-u", "-F", "qcow2", "-b", "split.qcow2", "over-split.qcow2", "1M")
	qemuImg(t, "create", "-f", "qcow2", "-o", "data_file=data", "split.qcow2", "1M")
	qemuImg(t, "create", "-f", "qcow2", "bitmap.qcow2", "1M")
	qemuImg(t, "bitmap", "--add", "bitmap.qcow2", "backup")
	must.Do(t, errors.Join(os.WriteFile("empty.qcow2", nil, 0o600), unix.Mkfifo("pipe", 0o600)))

	for path, want := range map[string]string{
		"plain.qcow2":      "",
		"old.qcow2":        "",
		"raw.qcow2":        "not a qcow2 image",
		"empty.qcow2":      "not a qcow2 image",
		"overlay.qcow2":    "",
		"escape.qcow2":     "is outside",
		"remote.qcow2":     "no such file",
		"foreign.qcow2":    "is raw or qcow2",
		"loop.qcow2":       "more than 7 backing files",
		"over-split.qcow2": "external data file",
		"split.qcow2":      "external data file",
		"bitmap.qcow2":     "persistent bitmaps",
		"missing":          "storage that every host sees",
		"pipe":             "a regular file or a block device",
		"/dev/null":        "a regular file or a block device",
	} {
		if err := Check(guestfile.Dirs{must.Get(os.Getwd()), "/dev"}, must.Get(filepath.Abs(path)), ""); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", path, err, want)
		}
	}
}

func TestAnotherFormatIsNotBootedAsRaw(t *testing.T) {
	for magic := range magics {
		for name, refused := range map[string]bool{"disk.img": true, "disk": true, "disk.raw": false} {
			path := filepath.Join(t.TempDir(), name)
			must.Do(t, os.WriteFile(path, []byte(magic), 0o600))
			if _, err := Open(guestfile.Anywhere, path, "", false); (err != nil) != refused {
				t.Errorf("booting %s, which begins %q, gave %v", name, magic, err)
			}
			must.Get(Open(guestfile.Anywhere, path, "", true)) // a guest that wrote this itself can still move
		}
	}
}

// Each host has its own node for a shared device, and locks on one are not seen on another.
func TestABlockDeviceHasOneVMUnderAnyName(t *testing.T) {
	dir := t.TempDir()
	dirs := guestfile.Dirs{dir, "/dev"}
	attach := func(name string) string {
		must.Do(t, os.WriteFile(filepath.Join(dir, name), make([]byte, 1<<20), 0o600))
		device := strings.TrimSpace(string(must.Get(exec.Command("losetup", "--find", "--show", filepath.Join(dir, name)).Output())))
		t.Cleanup(func() { exec.Command("losetup", "--detach", device).Run() })
		return device
	}
	here, other, there := attach("shared"), attach("other"), filepath.Join(dir, "node")
	var status unix.Stat_t
	must.Do(t, unix.Stat(here, &status))
	must.Do(t, unix.Mknod(there, status.Mode, int(status.Rdev)))

	source := must.Get(Open(dirs, here, "", false))
	defer source.Rest()
	if _, err := Open(dirs, there, "", false); err == nil || !strings.Contains(err.Error(), "is in use") {
		t.Errorf("a second boot gave %v", err)
	}
	for path, same := range map[string]bool{there: true, other: false} {
		staged := must.Get(Open(dirs, path, "", true))
		staged.Rest()
		err := staged.Verify(source.Identity(), 0)
		for errors.As(err, new(Busy)) {
			err = staged.Verify(source.Identity(), 0)
		}
		if (err == nil) != same {
			t.Errorf("verifying %s gave %v", path, err)
		}
	}

	// Nor may one host write a device that is a backing file on another.
	overlay, otherThere := filepath.Join(dir, "overlay.qcow2"), filepath.Join(dir, "other-node")
	must.Do(t, unix.Stat(other, &status))
	must.Do(t, unix.Mknod(otherThere, status.Mode, int(status.Rdev)))
	qemuImg(t, "create", "-f", "qcow2", "-F", "raw", "-b", other, overlay)
	dirs = append(dirs, guestfile.Anywhere...)
	defer must.Get(Open(dirs, overlay, "", false)).Rest()
	if _, err := Open(dirs, otherThere, "", false); err == nil || !strings.Contains(err.Error(), "is in use") {
		t.Errorf("a boot from another VM's backing device gave %v", err)
	}

	// An overlay from which no guest may boot, here for want of a place for that lock, still has its backing files.
	noDirectory := guestfile.Dirs{overlay, other}
	if _, err := Inspect(noDirectory, overlay); !errors.Is(err, errNoSharedDir) {
		t.Errorf("inspecting the overlay for a boot gave %v", err)
	}
	if layers, err := ReadTraces(noDirectory, overlay); len(layers) != 2 {
		t.Errorf("reading the overlay gave %v, %v", layers, err)
	}
}

func TestADeviceHasTheSameNameOnEveryHost(t *testing.T) {
	sys := t.TempDir()
	for path, text := range map[string]string{
		"sda/device/wwid": "naa.1", "sda/sda1/start": "2048", "sdb/device/wwid": "naa.1", "sdc/device/wwid": "naa.2", "vda/size": "8",
		"dm-0/dm/uuid": "mpath-1", "dm-1/dm/uuid": "LVM-x", "dm-2/dm/uuid": "LVM-x", "dm-3/dm/uuid": "LVM-x",
		"dm-0/slaves/sda": "", "dm-0/slaves/sdb": "", "dm-1/slaves/dm-0": "", "dm-2/slaves/sdc": "", "dm-3/slaves/vda": "",
	} {
		path = filepath.Join(sys, path)
		must.Do(t, os.MkdirAll(filepath.Dir(path), 0o700))
		if text == "" {
			must.Do(t, os.Symlink(filepath.Join(sys, filepath.Base(path)), path))
		} else {
			must.Do(t, os.WriteFile(path, []byte(text+"\n"), 0o600))
		}
	}
	for device, want := range map[string]string{
		"sda": "naa.1", "sdb": "naa.1", "dm-0": "naa.1", "sda/sda1": "naa.1 from sector 2048",
		"dm-1": "naa.1 LVM-x", "dm-2": "naa.2 LVM-x", "vda": "", "dm-3": "",
	} {
		if got := worldwideID(filepath.Join(sys, device)); got != want {
			t.Errorf("%s is %q, want %q", device, got, want)
		}
	}
}

// Whatever is written in a pause, and whether or not that fails, tables that travel say
// only what the image says.
func TestTablesFollowTheImage(t *testing.T) {
	const sectors = 16
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		image := make([]byte, sectors*sectorSize)
		kept := tables{{0, sectorSize, make([]byte, 3*sectorSize)}, {0, 8 * sectorSize, make([]byte, 4*sectorSize)}}
		for range 5 {
			first := random.IntN(sectors)
			data := bytes.Repeat([]byte{byte(random.IntN(3))}, (1+random.IntN(sectors-first))*sectorSize)
			var outcome error
			if landed := data; random.IntN(8) > 0 {
				copy(image[first*sectorSize:], landed)
			} else {
				outcome = unix.EIO
				copy(image[first*sectorSize:], landed[:sectorSize])
			}
			kept = kept.after(data, int64(first*sectorSize), outcome)
		}
		arrived := must.Get(decodeTables(bytes.NewReader(kept.encode())))
		for at := 0; at < len(image); at += sectorSize {
			sector := make([]byte, sectorSize)
			if arrived.read(0, sector, int64(at)) && !bytes.Equal(sector, image[at:at+sectorSize]) || len(arrived) != len(kept) {
				t.Fatalf("seed %d: the tables are wrong at %d", seed, at)
			}
		}
	}
}

func FuzzAnyHeaderIsReadWithinBounds(f *testing.F) {
	f.Add([]byte(qcow2Magic + "\x00\x00\x00\x03\x00\x00\x00\x00\x00\x00\x0f\xff\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, start []byte) {
		h := make(header, headerSize)
		copy(h, start)
		h.check()
		h.backingFile()
		h.tables()
	})
}

func TestTheEndOfAnImageReadsAsZeros(t *testing.T) {
	d, sector := openRaw(t, []byte("short"), false)
	for offset, want := range map[int64]string{0: "short", 1 << 20: ""} {
		copy(sector, "an earlier request's data")
		must.Do(t, d.read(0, sector, offset))
		if got := bytes.TrimRight(sector, "\x00"); string(got) != want {
			t.Errorf("read %q at %d, want %q", got, offset, want)
		}
	}
}

func TestAStagedCopyCannotWrite(t *testing.T) {
	d, sector := openRaw(t, make([]byte, 1<<20), true)
	must.Do(t, d.read(0, sector, 0))
	if err := d.write(0, sector, 0); !errors.Is(err, errReadOnly) {
		t.Errorf("a write gave %v", err)
	}
	d.AllowWrites()
	must.Do(t, d.write(0, sector, 0))
}

func TestAHeldRequestIsReturnedByAPause(t *testing.T) {
	d, sector := openRaw(t, make([]byte, 1<<20), false)
	must.Do(t, d.Hold(time.Minute, time.Hour))
	done := make(chan error)
	go func() { done <- d.write(0, sector, 0) }()
	select {
	case err := <-done:
		t.Fatalf("the request was not held: %v", err)
	case <-time.After(50 * time.Millisecond):
	}
	if err := d.Return(func() error { return <-done }); !errors.Is(err, errReturned) {
		t.Errorf("the request gave %v", err)
	}
	must.Do(t, d.write(0, sector, 0))
}

// QEMU would read zeros where the image had grown since it opened it.
func TestAnImageDoesNotGrowWhileQEMUOpensIt(t *testing.T) {
	contents := make([]byte, 1<<20)
	copy(contents, qcow2Magic)
	be.PutUint64(contents[24:], 1<<30) // the virtual size
	path := filepath.Join(t.TempDir(), "disk.qcow2")
	must.Do(t, os.WriteFile(path, contents, 0o600))
	d := must.Get(Open(guestfile.Anywhere, path, "", false))
	block := must.Get(alignedBuffer(4096))
	must.Do(t, d.write(0, block, 1<<20))

	must.Do(t, d.Hold(time.Minute, time.Hour))
	if !d.FixSize() {
		t.Fatal("the hold has lapsed")
	}
	must.Do(t, d.write(0, block, 1<<20))
	if err := d.write(0, block, 1<<20+4096); !errors.Is(err, errReturned) {
		t.Errorf("a write beyond the end gave %v", err)
	}
	d.UnfixSize()
	must.Do(t, d.write(0, block, 1<<20+4096))
}

// An agent that dies after preparing a pause must not leave the guest without its disk.
func TestAHoldEndsByItself(t *testing.T) {
	d, sector := openRaw(t, make([]byte, 1<<20), false)
	_ = d.Hold(0, time.Millisecond) // which may not be ready yet
	must.Do(t, d.write(0, sector, 0))
}

// A script is a client that says everything at once, and then hangs up.
type script struct {
	io.Reader
	bytes.Buffer // what it is told
}

func (s *script) Read(b []byte) (int, error) { return s.Reader.Read(b) }
func (s *script) Close() error               { return nil }

// negotiation is a client's flags, and its request for the export.
var negotiation = be.AppendUint32(be.AppendUint32(be.AppendUint64(make([]byte, 4), optionMagic), optionGo), 0)

func encodeRequest(command uint16, offset uint64, length uint32) []byte {
	b := be.AppendUint16(be.AppendUint16(be.AppendUint32(nil, requestMagic), 0), command)
	return be.AppendUint32(be.AppendUint64(be.AppendUint64(b, 7), offset), length)
}

// play returns what a server with one worker says to requests.
func play(requests []byte, size int64, do func(write bool, data []byte, offset int64) error) []byte {
	client := &script{Reader: io.MultiReader(bytes.NewReader(negotiation), bytes.NewReader(requests))}
	(&server{socket: client, receiving: new(sync.Mutex), size: size, alignment: sectorSize, do: do}).serve(make([]byte, maxRequest))
	return client.Bytes()
}

func TestAFullDiskIsNotTakenForAReturnedRequest(t *testing.T) {
	for outcome, want := range map[error]unix.Errno{unix.ENOSPC: unix.ENOSPC, unix.EDQUOT: unix.ENOSPC, Returned: unix.EIO, errReturned: Returned} {
		said := play(encodeRequest(commandRead, 0, sectorSize), sectorSize, func(bool, []byte, int64) error { return outcome })
		if got := unix.Errno(be.Uint32(said[len(said)-replySize+4:])); got != want {
			t.Errorf("%v was answered with error %d, want %d", outcome, got, want)
		}
	}
}

// The keeper is root, and a guest may have broken into its QEMU.
func FuzzRequestsStayInsideTheImage(f *testing.F) {
	const size = 4 << 20
	f.Add(encodeRequest(commandRead, 0, sectorSize))
	f.Add(encodeRequest(commandRead, 0, maxRequest+1))
	f.Add(encodeRequest(commandRead, size-sectorSize, 2*sectorSize))
	f.Add(encodeRequest(commandRead, 1<<63-1, sectorSize))
	f.Add(append(encodeRequest(commandWrite, 1<<64-sectorSize, sectorSize), make([]byte, sectorSize)...))
	f.Fuzz(func(t *testing.T, requests []byte) {
		play(requests, size, func(_ bool, data []byte, offset int64) error {
			if offset < 0 || offset > size || offset+int64(len(data)) > size {
				t.Errorf("%d bytes at %d were let through", len(data), offset)
			}
			return errReturned
		})
	})
}
