package ram

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// This file reads small pieces from anywhere in the process.

// ReadAt reads from an address of the process, and leaves merged pages merged.
func (p *Process) ReadAt(into []byte, address int64) (int, error) {
	return p.readUnpinned(into, uintptr(address))
}

// ReadSamples fills into with a piece from each address, of which there may be 1,024. The pieces are
// of equal size, and must not cross pages. One that is not mapped reads as zeros.
func (p *Process) ReadSamples(addresses []uintptr, into []byte) error {
	if len(addresses) == 0 {
		return nil
	}
	size, merged := len(into)/len(addresses), p.hasMergedPages()
	remote := make([]unix.RemoteIovec, len(addresses))
	for i, address := range addresses {
		remote[i] = unix.RemoteIovec{Base: address, Len: size}
	}
	for len(remote) > 0 {
		var n int
		var err error
		if merged {
			n, err = p.readUnpinned(into[:size], remote[0].Base)
		} else {
			local := unix.Iovec{Base: &into[0]}
			local.SetLen(len(into))
			n, err = unix.ProcessVMReadv(p.pid, []unix.Iovec{local}, remote, 0)
		}
		if errors.Is(err, unix.EFAULT) {
			n = size
			clear(into[:n])
		} else if err != nil {
			return err
		}
		into, remote = into[n:], remote[n/size:]
	}
	return p.checkAlive()
}

// ReadResident visits those pages of a range that are in memory now, with their addresses. Reading any other
// would swap it in, or fill a hole. The range is as long as the buffer, which holds up to 1,024 pages.
func (p *Process) ReadResident(address uintptr, buffer []byte, visit func(address uintptr, data []byte)) error {
	const present, swapped, writeProtected = 1 << 63, 1 << 62, 1 << 57
	usesSwap := sync.OnceValue(p.usesSwap)
	entries := make([]byte, len(buffer)/page*8)
	if _, err := p.pagemap.ReadAt(entries, int64(address/page*8)); err != nil {
		return err
	}
	var addresses []uintptr
	for entry := range slices.Chunk(entries, 8) {
		// A page that the kernel is compacting shows as swapped, and so does a hole that is tracked.
		if bits := binary.NativeEndian.Uint64(entry); bits&present != 0 || bits&(swapped|writeProtected) == swapped && !usesSwap() {
			addresses = append(addresses, address)
		}
		address += page
	}
	if err := p.ReadSamples(addresses, buffer[:len(addresses)*page]); err != nil {
		return err
	}
	for i, address := range addresses {
		visit(address, buffer[i*page:][:page])
	}
	return nil
}

// usesSwap is true if that is not known.
func (p *Process) usesSwap() bool {
	process, err := procfs.NewProc(p.pid)
	if err != nil {
		return true
	}
	status, err := process.NewStatus()
	return err != nil || status.VmSwap > 0
}
