package disk

import (
	"bytes"
	"errors"
	"io"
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
	d, err := Open(guestfile.Anywhere, path, staged)
	must.Do(t, err)
	sector, err = alignedBuffer(int(d.image.alignment))
	must.Do(t, err)
	return d, sector
}

func TestImagesThatAreRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	qemuImg(t, "create", "-f", "qcow2", "plain.qcow2", "1M")
	qemuImg(t, "create", "-f", "qcow2", "-o", "compat=0.10", "old.qcow2", "1M")
	qemuImg(t, "create", "-f", "raw", "raw.qcow2", "1M")
	qemuImg(t, "create", "-f", "qcow2", "-F", "qcow2", "-b", "plain.qcow2", "overlay.qcow2")
	qemuImg(t, "create", "-f", "qcow2", "-o", "data_file=data", "split.qcow2", "1M")
	qemuImg(t, "create", "-f", "qcow2", "bitmap.qcow2", "1M")
	qemuImg(t, "bitmap", "--add", "bitmap.qcow2", "backup")
	must.Do(t, errors.Join(os.WriteFile("empty.qcow2", nil, 0o600), unix.Mkfifo("pipe", 0o600)))

	for path, want := range map[string]string{
		"plain.qcow2":   "",
		"old.qcow2":     "",
		"raw.qcow2":     "not a qcow2 image",
		"empty.qcow2":   "not a qcow2 image",
		"overlay.qcow2": "has a backing file",
		"split.qcow2":   "external data file",
		"bitmap.qcow2":  "persistent bitmaps",
		"missing":       "storage that every host sees",
		"pipe":          "a regular file or a block device",
		"/dev/null":     "a regular file or a block device",
	} {
		if err := Check(guestfile.Anywhere, must.Get(filepath.Abs(path))); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", path, err, want)
		}
	}
}

func TestTheEndOfAnImageReadsAsZeros(t *testing.T) {
	d, sector := openRaw(t, []byte("short"), false)
	for offset, want := range map[int64]string{0: "short", 1 << 20: ""} {
		copy(sector, "an earlier request's data")
		must.Do(t, d.do(false, sector, offset))
		if got := bytes.TrimRight(sector, "\x00"); string(got) != want {
			t.Errorf("read %q at %d, want %q", got, offset, want)
		}
	}
}

func TestAStagedCopyCannotWrite(t *testing.T) {
	d, sector := openRaw(t, make([]byte, 1<<20), true)
	must.Do(t, d.do(false, sector, 0))
	if err := d.do(true, sector, 0); !errors.Is(err, errStaged) {
		t.Errorf("a write gave %v", err)
	}
	d.AllowWrites()
	must.Do(t, d.do(true, sector, 0))
}

func TestAHeldRequestIsReturnedByAPause(t *testing.T) {
	d, sector := openRaw(t, make([]byte, 1<<20), false)
	must.Do(t, d.Hold(0, time.Hour))
	done := make(chan error)
	go func() { done <- d.do(true, sector, 0) }()
	select {
	case err := <-done:
		t.Fatalf("the request was not held: %v", err)
	case <-time.After(50 * time.Millisecond):
	}
	if err := d.Return(func() error { return <-done }); !errors.Is(err, errReturned) {
		t.Errorf("the request gave %v", err)
	}
	must.Do(t, d.do(true, sector, 0))
}

// An agent that dies after preparing a pause must not leave the guest without its disk.
func TestAHoldEndsByItself(t *testing.T) {
	d, sector := openRaw(t, make([]byte, 1<<20), false)
	must.Do(t, d.Hold(0, time.Millisecond))
	must.Do(t, d.do(true, sector, 0))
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

// QEMU would stop the guest, behind its gate's back, for any ENOSPC that it hears of.
func TestAFullDiskIsNotTakenForAReturnedRequest(t *testing.T) {
	for outcome, want := range map[error]uint32{unix.ENOSPC: errorIO, errReturned: errorNoSpace} {
		said := play(encodeRequest(commandRead, 0, sectorSize), sectorSize, func(bool, []byte, int64) error { return outcome })
		if got := be.Uint32(said[len(said)-replySize+4:]); got != want {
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
