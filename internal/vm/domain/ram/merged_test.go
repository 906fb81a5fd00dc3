package ram

import (
	"bytes"
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 1203. KSM is a setting of the whole machine, so the test only claims that it has merged pages.
func TestMergedMemoryIsReadWithoutPinning(t *testing.T) {
	mapped, block := markedBlock(t, blockSize)
	rand.Read(mapped)
	block.process.merged.Store(&merged{at: time.Now().Add(time.Hour), any: true})
	block.process.pid = -1 // so that process_vm_readv would fail
	held := make([]byte, blockSize-page)
	if must.Get(block.ReadAt(held, page)); !bytes.Equal(held, mapped[page:]) {
		t.Error("what was read is not what the process holds")
	}
	if _, err := block.ReadAt(held, 2*page); !errors.Is(err, unix.ERANGE) {
		t.Errorf("a read past the block's end gives %v", err)
	}
	block.Address = page // where nothing is mapped
	if _, err := block.ReadAt(held, 0); !errors.Is(err, unix.EFAULT) {
		t.Errorf("a read of no memory gives %v", err)
	}
}
