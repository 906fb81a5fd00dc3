// Package ram reads and writes the memory of a domain, which is private to its QEMU.
//
// It tracks no writes: QEMU's own stream says which pages have changed (package relay).
package ram

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

const page = fleet.PageSize

// A Location says where a QEMU has mapped one block of its guest's memory.
type Location struct {
	Name    string      `json:"name"`
	Size    fleet.Bytes `json:"size"`
	Address uintptr     `json:"address"`
}

// A Process is a QEMU whose memory can be read and written. It is safe for concurrent use.
type Process struct {
	pid     int
	pagemap *os.File // which stays with this process, whereas its number can be used again
	memory  *os.File // likewise; see merged.go
	merged  atomic.Pointer[merged]
	nodes   func() *unix.CPUSet // see nodes.go
}

// Open returns the process that has this number now.
func Open(pid int) (*Process, error) {
	pagemap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", pid))
	if err != nil {
		return nil, fmt.Errorf("open the memory of the domain's QEMU: %w", err)
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if err != nil {
		pagemap.Close()
		return nil, fmt.Errorf("open the memory of the domain's QEMU: %w", err)
	}
	p := &Process{pid: pid, pagemap: pagemap, memory: memory}
	p.nodes = sync.OnceValue(p.findNodes)
	return p, nil
}

// Close makes every later access fail.
func (p *Process) Close() {
	p.pagemap.Close()
	p.memory.Close()
}

func (p *Process) checkAlive() error {
	var entry [8]byte
	_, err := p.pagemap.ReadAt(entry[:], 0)
	if errors.Is(err, io.EOF) {
		return unix.ESRCH
	}
	return err
}

func (p *Process) writableMappings() ([]*procfs.ProcMap, error) {
	process, err := procfs.NewProc(p.pid)
	if err != nil {
		return nil, err
	}
	mappings, err := process.ProcMaps()
	return slices.DeleteFunc(mappings, func(m *procfs.ProcMap) bool { return !m.Perms.Write }), errors.Join(err, p.checkAlive())
}

// A Block is one block of a guest's memory, in its QEMU.
type Block struct {
	Location
	process   *Process
	private   bool // so KSM may merge its pages
	anonymous bool // so a page that is neither present nor swapped out is zeros
}

// Block returns the block at a location. It fails unless the process has a writable mapping that
// begins there.
func (p *Process) Block(at Location) (Block, error) {
	mappings, err := p.writableMappings()
	if err != nil {
		return Block{}, fmt.Errorf("list the mappings of the domain's QEMU: %w", err)
	}
	i := slices.IndexFunc(mappings, func(m *procfs.ProcMap) bool { return m.StartAddr == at.Address })
	if i < 0 {
		return Block{}, fmt.Errorf("the domain's QEMU has no memory at %#x, where the block %q should be", at.Address, at.Name)
	}
	return Block{at, p, mappings[i].Perms.Private, mappings[i].Inode == 0 && mappings[i].Perms.Private}, nil
}

// ReadAt reads all or fails. The guest may be writing meanwhile.
func (b Block) ReadAt(into []byte, offset int64) (n int, err error) {
	if b.private && b.holds(offset, into) && b.process.hasMergedPages() {
		n, err = b.process.readUnpinned(into, b.Address+uintptr(offset))
	} else {
		n, err = b.access(unix.ProcessVMReadv, into, offset)
	}
	if err == nil {
		err = b.process.checkAlive()
	}
	return n, b.explain("read", offset, err)
}

// WriteAt writes all or fails.
func (b Block) WriteAt(data []byte, offset int64) (n int, err error) {
	if err = b.process.checkAlive(); err == nil {
		n, err = b.access(b.process.writeNear, data, offset)
	}
	return n, b.explain("write", offset, err)
}

func (b Block) explain(verb string, offset int64, err error) error {
	if err != nil {
		return fmt.Errorf("%s the domain's memory at page %d of %q: %w", verb, offset/page, b.Name, err)
	}
	return nil
}

func (b Block) holds(offset int64, data []byte) bool {
	return offset >= 0 && offset+int64(len(data)) <= int64(b.Size)
}

func (b Block) access(call func(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error), data []byte, offset int64) (done int, err error) {
	if !b.holds(offset, data) {
		return 0, unix.ERANGE
	}
	for n := 0; done < len(data); done += n {
		local := unix.Iovec{Base: &data[done]}
		local.SetLen(len(data) - done)
		remote := unix.RemoteIovec{Base: b.Address + uintptr(offset) + uintptr(done), Len: len(data) - done}
		if n, err = call(b.process.pid, []unix.Iovec{local}, []unix.RemoteIovec{remote}, 0); err != nil {
			return done, err
		}
	}
	return done, nil
}

// IsHole reports whether some whole pages are known to be zeros. Unlike reading them, it maps none.
func (b Block) IsHole(offset, length int64) bool {
	const presentOrSwapped = 3 << 62
	if length < shortestHole {
		return false
	}
	var entries [page]byte
	for first, left := (int64(b.Address)+offset)/page, length/page; left > 0 && b.anonymous; {
		read := entries[:min(8*left, page)]
		if _, err := b.process.pagemap.ReadAt(read, 8*first); err != nil {
			return false
		}
		for entry := range slices.Chunk(read, 8) {
			if binary.NativeEndian.Uint64(entry)&presentOrSwapped != 0 {
				return false
			}
		}
		first, left = first+int64(len(read)/8), left-int64(len(read)/8)
	}
	return b.anonymous
}

// FindMarked returns the block that begins with a marker, and false if there is none yet. Blocks of
// the same size look alike from outside, so QEMU is first made to write a marker into each.
func (p *Process) FindMarked(name string, size fleet.Bytes, marker []byte) (found Block, ok bool, err error) {
	mappings, err := p.writableMappings()
	held := make([]byte, len(marker))
	for _, m := range mappings {
		at := Location{name, size, m.StartAddr}
		if fleet.Bytes(m.EndAddr-m.StartAddr) < size {
			continue
		}
		if _, err := (Block{Location: at, process: p}).ReadAt(held, 0); err == nil && slices.Equal(held, marker) {
			found, err = p.Block(at)
			return found, err == nil, err
		}
	}
	return Block{}, false, err
}
