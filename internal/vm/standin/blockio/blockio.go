// Package blockio reads a stand-in's disk through a function that is called as QEMU's blk_aio_preadv is.
//
// So the probe that watches QEMU can watch a stand-in, which tells it nothing.
package blockio

import (
	"bytes"
	"debug/elf"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// A Disk is for one thread. The assembly knows its fields.
type Disk struct {
	fd      uintptr
	bounce  []byte
	request vectors
	list    [1024]unix.Iovec
	file    *os.File
}

// vectors is a QEMUIOVector.
type vectors struct {
	list  *unix.Iovec
	count int
	_     [2]uintptr
	size  int
}

// New takes over a file, for reads of up to some size.
func New(file *os.File, longestRead int) (*Disk, error) {
	bounce, err := unix.Mmap(-1, 0, longestRead, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS) // aligned, for O_DIRECT
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Disk{fd: file.Fd(), bounce: bounce, file: file}, nil
}

// Close frees what Read has returned.
func (d *Disk) Close() error { return errors.Join(unix.Munmap(d.bounce), d.file.Close()) }

// Read reads the bytes that are meant for some pieces of memory, or returns nil. The caller copies them there, as
// QEMU does from a bounce buffer. It allocates nothing, and blocks without telling Go's scheduler.
func (d *Disk) Read(offset int64, into [][]byte) []byte {
	d.request = vectors{list: &d.list[0], count: len(into)}
	for i, piece := range into {
		d.list[i].Base = &piece[0]
		d.list[i].SetLen(len(piece))
		d.request.size += len(piece)
	}
	if read := d.bounce[:d.request.size]; preadv(d, offset, &d.request) == len(read) {
		return read
	}
	return nil
}

// marked is the machine code with which the function begins.
const marked = "\x55\x48\xb8preadv\x00\x7f"

// Functions is a probe.Functions for any build of Ferry, even one that has no symbols.
func Functions(program *elf.File) (map[string]uint64, error) {
	text := program.Section(".text")
	if text == nil {
		return nil, errors.New("the program has no code")
	}
	code, err := text.Data()
	if err != nil || bytes.Count(code, []byte(marked)) != 1 {
		return nil, err
	}
	return map[string]uint64{"blk_aio_preadv": text.Addr + uint64(bytes.Index(code, []byte(marked)))}, nil
}
