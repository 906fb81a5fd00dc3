// Package fill lets the destination of a move read pages from the VM's own disks, so that they need not be sent.
//
// Much of a guest's memory is a cache of its disks. The source knows from a [Note] which page may
// hold which block. It orders reads of those blocks on a connection of their own, and the
// destination answers each with the keyed hashes of the pages that it has stored. Nothing rests on
// a note or a read being true: package pages compares those hashes, and sends what differs.
//
// The storage takes the reads from the front of their list. A wire that has nothing else to carry
// takes them from the back. When the two meet, the source stops the fill, which waits for no read.
// See journal/filling-from-disks.md.
package fill

import (
	"io"

	"github.com/tallowmere/ferry/internal/fleet"
)

const page = fleet.PageSize

// A Note says that a run of pages may hold consecutive bytes of one of the VM's disks.
type Note struct {
	// Page is the run's first, as the engine numbers it: by its offset in the VM's memfd, or in
	// a domain's blocks of memory laid end to end.
	Page, Pages int

	// Disk is a place in the VM's list of disks, and never a path. A stand-in and a guest of
	// Ferry's have only disk 0. A domain's list is every <disk> of its live definition, in order.
	Disk int

	// Offset is in bytes, as the guest sees the disk. It is a multiple of 512.
	Offset int64
}

func (n Note) end() int64 { return n.Offset + int64(n.Pages)*page }

// Part returns the note of some of its pages.
func (n Note) Part(first, end int) Note {
	return Note{Page: first, Pages: end - first, Disk: n.Disk, Offset: n.Offset + int64(first-n.Page)*page}
}

// Fits reports whether a note could be true of a memory of so many pages.
func (n Note) Fits(pages int) bool {
	return n.Page >= 0 && n.Pages > 0 && n.Pages <= pages && n.Page <= pages-n.Pages && n.Disk >= 0 && n.Disk < maxDisks && n.Offset >= 0 && n.Offset < maxOffset
}

// CountPages counts the pages of some notes.
func CountPages(notes []Note) (pages int) {
	for _, n := range notes {
		pages += n.Pages
	}
	return pages
}

// A Disk reads one of a VM's disks as the guest sees it, past this host's cache. It writes nothing
// and takes no lock. Reads may overlap each other and Close, and one may never return.
type Disk interface {
	io.ReaderAt
	io.Closer

	// Size is as the guest sees it. What lies beyond reads as zeros.
	Size() int64

	// IsLocal reports whether the disk is wholly on this host's own drives.
	IsLocal() bool
}

// A Conn is the connection of one fill. A write may only fill a buffer.
type Conn interface {
	io.ReadWriteCloser
	Flush() error
}
