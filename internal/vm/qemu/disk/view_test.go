package disk

import (
	"bytes"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/move/fill"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

func TestAViewReadsTheSameBytesAsQEMU(t *testing.T) {
	for _, options := range []string{"cluster_size=65536", "cluster_size=512", "cluster_size=2M", "extended_l2=on", "compat=0.10", "compression_type=zstd"} {
		t.Run(options, func(t *testing.T) {
			dir := t.TempDir()
			run := func(line string, more ...string) {
				words := append(strings.Fields(line), more...)
				command := exec.Command(words[0], words[1:]...)
				command.Dir = dir
				if said, err := command.CombinedOutput(); err != nil {
					t.Fatalf("%s: %v: %s", line, err, said)
				}
			}
			text := make([]byte, 5<<20+512) // which is shorter than its overlays
			rand.Read(text)
			for i := range text[:4<<20] {
				text[i] &= 3
			}
			must.Do(t, os.WriteFile(filepath.Join(dir, "text.raw"), text, 0o600))
			run("qemu-img convert -c -f raw -O qcow2 -o " + options + " text.raw base.qcow2")
			run("qemu-img create -f qcow2 -b base.qcow2 -F qcow2 middle.qcow2 7M")
			run("qemu-img create -f qcow2 -o " + options + " -b middle.qcow2 -F qcow2 top.qcow2 8M")
			for _, image := range []string{"middle", "top"} {
				var writes []string
				for i := range 20 {
					how := []string{"-z", fmt.Sprint("-P ", i), fmt.Sprint("-P ", i)}[i%3]
					writes = append(writes, "-c", fmt.Sprintf("write %s %d %d", how, 512*mathrand.IntN(13000), 512*(1+mathrand.IntN(300))))
				}
				run("qemu-io "+image+".qcow2", writes...)
			}
			run("qemu-img convert -O raw top.qcow2 wanted.raw")
			wanted := append(must.Get(os.ReadFile(filepath.Join(dir, "wanted.raw"))), make([]byte, 1<<20)...)
			for _, image := range []string{"top.qcow2", "wanted.raw"} {
				view := must.Get(OpenView(t.Context(), guestfile.Anywhere, filepath.Join(dir, image), ""))
				defer view.Close()
				if view.Size() != 8<<20 {
					t.Errorf("%s has %d bytes", image, view.Size())
				}
				for offset := 0; offset < 8<<20+4096; {
					read := fill.AlignedBuffer(512 * (1 + mathrand.IntN(512)))
					if must.Get(view.ReadAt(read, int64(offset))); !bytes.Equal(read, wanted[offset:][:len(read)]) {
						t.Fatalf("%d bytes of %s differ, at %d", len(read), image, offset)
					}
					offset += len(read)
				}
				for _, descriptor := range must.Get(filepath.Glob("/proc/self/fd/*")) { // bug 1620
					if open, _ := os.Readlink(descriptor); strings.HasPrefix(open, dir) {
						t.Errorf("this process holds %s itself", open)
					}
				}
				must.Do(t, CheckUnlocked(filepath.Join(dir, image)))
			}
			if _, err := OpenView(t.Context(), guestfile.Dirs{dir}, filepath.Join(dir, "top.qcow2"), ""); err == nil {
				t.Error("a backing file that is no base image was opened")
			}
			if _, err := OpenView(t.Context(), guestfile.Anywhere, filepath.Join(dir, "top.qcow2"), "another"); err == nil {
				t.Error("another disk than the VM's was opened")
			}
		})
	}
}

// The tables may be torn, or a hostile host's work.
func FuzzQcow2Reader(f *testing.F) {
	image := make([]byte, 2048)
	copy(image, qcow2Magic+"\x00\x00\x00\x03")
	be.PutUint32(image[20:], 9)
	be.PutUint64(image[24:], 1<<20)
	be.PutUint32(image[36:], 32)
	be.PutUint64(image[40:], 512)
	be.PutUint64(image[512:], 1024)
	be.PutUint64(image[1024:], 1536)
	be.PutUint64(image[1032:], compressedFlag|1536)
	f.Add(image, uint32(0))
	f.Fuzz(func(t *testing.T, image []byte, offset uint32) {
		if reader, err := newQcow2Reader(bytes.NewReader(append(image, make([]byte, 2*tablePiece)...))); err == nil {
			_, _ = reader.ReadAt(make([]byte, 8192), int64(offset))
		}
	})
}
