package disk

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// qemuIO has QEMU's own block layer carry out a command on a disk that the keeper serves.
func qemuIO(t *testing.T, d *Disk, command string) error {
	address, err := d.Serve(0, os.TempDir())
	must.Do(t, err)
	cmd := exec.Command("qemu-io", "--image-opts", "driver=nbd,server.type=unix,server.path=/proc/self/fd/3", "-c", command)
	cmd.ExtraFiles = []*os.File{address}
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("qemu-io: %w: %s", err, out)
	}
	return nil
}

// The storage fails reads and takes writes. Each write here covers only part of a block.
func TestQEMUDoesNotRuinABlockThatItFailedToRead(t *testing.T) {
	const blocks, largestBlock = 8, 4096
	edges := []struct{ head, tail int64 }{{8, 0}, {0, 8}, {8, 8}}
	for length := int64(1); length <= 3; length++ {
		for _, spared := range edges {
			want := bytes.Repeat([]byte("old "), blocks*largestBlock/4)
			d, _ := openRaw(t, want, false)
			path, blockSize := d.path, d.layers[0].alignment
			offset := blockSize + spared.head
			size := length*blockSize - spared.head - spared.tail
			write := fmt.Sprintf("write -P %d %d %d", 'N', offset, size)
			use := func(file *os.File) {
				d.mu.Lock()
				defer d.mu.Unlock()
				d.chain.top().file = file
			}
			working, writeOnly := d.File(0), must.Get(os.OpenFile(path, os.O_WRONLY, 0))
			defer writeOnly.Close()

			use(writeOnly)
			_ = qemuIO(t, d, write) // only what it leaves on the disk matters
			use(working)
			must.Do(t, qemuIO(t, d, write))

			copy(want[offset:], bytes.Repeat([]byte("N"), int(size)))
			if !bytes.Equal(must.Get(os.ReadFile(path)), want) {
				t.Errorf("%q has changed other bytes too", write)
			}
		}
	}
}

// A QEMU that is slow to stop sends the write only after the pause has been given up.
func TestAReadThatAPauseReturnedFailsTheNextWriteOnly(t *testing.T) {
	d, block := openRaw(t, make([]byte, 1<<16), false)
	if err := d.Return(func() error { return d.read(0, block, 0) }); !errors.Is(err, errReturned) {
		t.Fatalf("the read gave %v", err)
	}
	must.Do(t, d.write(0, block, int64(len(block))))
	if err := d.write(0, block, 0); !errors.Is(err, errReturned) {
		t.Errorf("the write of the block that was not read gave %v", err)
	}
	must.Do(t, d.write(0, block, 0))
}
