package ram

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

const blockSize = 8*fleet.MiB + 2*page

// markedBlock maps a block as QEMU does, in this process, and finds it by a marker.
func markedBlock(t testing.TB, size fleet.Bytes) (mapped []byte, found Block) {
	room := must.Get(unix.Mmap(-1, 0, int(size)+2*pieceSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	t.Cleanup(func() { unix.Munmap(room) })
	mapped = room[pieceSize-uintptr(unsafe.Pointer(&room[0]))%pieceSize:][:size]
	must.Do(t, unix.Mprotect(mapped, unix.PROT_READ|unix.PROT_WRITE))
	_ = unix.Madvise(mapped, unix.MADV_HUGEPAGE) // if the kernel has those
	process, marker := must.Get(Open(os.Getpid())), []byte(rand.Text())
	t.Cleanup(process.Close)
	copy(mapped, marker)
	found, ok, err := process.FindMarked("ram", size, marker)
	if !ok || found.Address != uintptr(unsafe.Pointer(&mapped[0])) {
		t.Fatalf("the block at %p was found at %#x, with %v", mapped, found.Address, err)
	}
	return mapped, found
}

func TestMemoryIsTheSameInTheCacheInQEMUAndInASpare(t *testing.T) {
	sizes := []fleet.Bytes{blockSize, blockSize}
	staged := must.Get(NewStaged(nil))
	defer staged.Close()
	blocks, want := must.Get(staged.Divide(sizes)), [][]byte{make([]byte, blockSize), make([]byte, blockSize)}
	write := func(block int, offset, length fleet.Bytes) {
		rand.Read(want[block][offset:][:length])
		must.Get(blocks[block].WriteAt(want[block][offset:][:length], int64(offset)))
	}
	write(0, 3*page, fleet.MiB)
	write(1, blockSize-page, page)

	first, firstBlock := markedBlock(t, blockSize)
	second, secondBlock := markedBlock(t, blockSize)
	must.Do(t, staged.Pour(t.Context(), []Store{firstBlock, secondBlock}))
	if staged.Cached() != 0 || !firstBlock.IsHole(2*pieceSize, pieceSize) || firstBlock.IsHole(0, pieceSize) {
		t.Errorf("pouring has left %v in the cache, or has filled a hole", staged.Cached())
	}
	write(1, 0, 2*page)
	if !bytes.Equal(first, want[0]) || !bytes.Equal(second, want[1]) {
		t.Error("QEMU's memory is not what was written")
	}

	spare := must.Get(staged.Salvage())
	defer spare.Close()
	if _, err := blocks[0].WriteAt(want[0][:page], 0); err == nil {
		t.Error("a copy that has been given up still takes pages")
	}
	next := must.Get(NewStaged(spare))
	defer next.Close()
	for i, block := range must.Get(next.Divide(sizes)) {
		held := make([]byte, blockSize)
		if must.Get(block.ReadAt(held, 0)); !bytes.Equal(held, want[i]) {
			t.Errorf("block %d of the spare is not what was written", i)
		}
	}
}

func TestAProcessThatHasEndedHasNeitherMemoryNorHoles(t *testing.T) {
	cmd := exec.Command("sleep", "60")
	must.Do(t, cmd.Start())
	process := must.Get(Open(cmd.Process.Pid))
	defer process.Close()
	must.Do(t, cmd.Process.Kill())
	_ = cmd.Wait() // which says that it was killed

	// Its number has been given to this process.
	mapped, block := markedBlock(t, blockSize)
	process.pid, block.process = os.Getpid(), process
	_, writeErr := block.WriteAt([]byte{1}, page)
	_, readErr := block.ReadAt(make([]byte, page), 0)
	if !errors.Is(writeErr, unix.ESRCH) || !errors.Is(readErr, unix.ESRCH) || mapped[page] != 0 || block.IsHole(pieceSize, pieceSize) {
		t.Errorf("a write gave %v, and a read %v", writeErr, readErr)
	}
}

func BenchmarkPour(b *testing.B) {
	const size = 512 * fleet.MiB
	data := make([]byte, copySize)
	rand.Read(data)
	b.SetBytes(int64(size))
	for range b.N {
		b.StopTimer()
		staged := must.Get(NewStaged(nil))
		cached := must.Get(staged.Divide([]fleet.Bytes{size}))[0]
		for offset := int64(0); offset < int64(size); offset += copySize {
			must.Get(cached.WriteAt(data, offset))
		}
		mapped, block := markedBlock(b, size)
		b.StartTimer()
		must.Do(b, staged.Pour(b.Context(), []Store{block}))
		staged.Close()
		must.Do(b, unix.Madvise(mapped, unix.MADV_DONTNEED))
	}
}

func TestAProfileFindsWhatAGuestWritesAndHowItsMemoryShrinks(t *testing.T) {
	const size, written = 64 * fleet.MiB, 4 * fleet.MiB
	mapped, block := markedBlock(t, size)
	for at := 0; at < len(mapped)/2; at += page { // the other half is zeros, which do not count
		rand.Read(mapped[at:][:page/2])
	}
	var writing sync.WaitGroup
	t.Cleanup(writing.Wait)
	writing.Go(func() {
		for at := 0; t.Context().Err() == nil; at = (at + page) % int(written) {
			rand.Read(mapped[at:][:8])
		}
	})
	profile := must.Get(Profile(t.Context(), []Block{block}))
	// A starved writer may not have come round.
	if last := profile.Curve[len(profile.Curve)-1]; last.Written == 0 || last.Written > written || profile.Compression.Ratio < 1.7 || profile.Compression.Ratio > 2 {
		t.Errorf("the profile is %+v", profile)
	}
}

func TestTheLargestAlignedMappingIsTakenForTheGuestsMemory(t *testing.T) {
	_, block := markedBlock(t, 3*fleet.GiB)
	blocks := must.Get(block.process.LikelyBlocks(1 << 60))
	if !slices.ContainsFunc(blocks, func(b Block) bool { return b.Address == block.Address && b.Size == block.Size }) {
		t.Errorf("%v is not among %v", block, blocks)
	}
	if first := must.Get(block.process.LikelyBlocks(block.Size)); len(first) != 1 || first[0].Size != block.Size {
		t.Error("one block would do, and there are", first)
	}
}

// A controller takes no profile that claims more.
func TestAProfileClaimsNoMoreThanEightfoldCompression(t *testing.T) {
	mapped, block := markedBlock(t, blockSize)
	copy(mapped, bytes.Repeat([]byte{1}, len(mapped)))
	if ratio := must.Get(Profile(t.Context(), []Block{block})).Compression.Ratio; ratio != 8 {
		t.Error("the ratio is", ratio)
	}
}
