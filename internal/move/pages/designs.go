package pages

import (
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A design is one way to learn what the destination's memory holds after a
// store. They are here only to be compared by BenchmarkReceiver.
type design int

const (
	throughFile       design = iota // read each run of pages back with pread
	unverified                      // trust the receive buffer
	throughView                     // hash the pages where they are, in the receiver's mapping
	throughHypervisor               // read the batch back with one process_vm_readv
	trailing                        // as throughFile, on another goroutine
	mixed                           // new pages as throughFile, and resent ones as throughView
)

func (r *Receiver) verify(b *batch, view memory.View) (err error) {
	landed := func(i int) []byte { return b.back[i*page:][:page] }
	design := r.design
	if design == mixed {
		if design = throughView; r.digest.hashes[b.index[0]] == 0 {
			design = throughFile
		}
	}
	switch design {
	case unverified:
		r.digest.set(b.index, b.hashes)
		return nil
	case trailing:
		r.digest.set(b.index, b.hashes)
		b.behind.pending.Add(1)
		b.behind.queue <- stored{slices.Clone(b.index), slices.Clone(b.hashes)}
		return nil
	case throughView:
		landed = func(i int) []byte { return view.Page(int(b.index[i])) }
	case throughFile:
		err = eachRun(b.index, func(first, end int) error { return r.region.Read(int(b.index[first]), b.back[first*page:end*page]) })
	case throughHypervisor:
		remote := make([]unix.RemoteIovec, 0, maxBatch)
		eachRun(b.index, func(first, end int) error {
			remote = append(remote, unix.RemoteIovec{Base: r.region.Base + uintptr(b.index[first])*page, Len: (end - first) * page})
			return nil
		})
		_, err = unix.ProcessVMReadv(r.region.Pid, []unix.Iovec{{Base: &b.back[0], Len: uint64(len(b.index) * page)}}, remote, 0)
	}
	if err != nil {
		return err
	}
	for i, index := range b.index {
		if hashPage(index, landed(i)) != b.hashes[i] {
			return fmt.Errorf("page %d does not hold what was stored in it", index)
		}
	}
	r.digest.set(b.index, b.hashes)
	return nil
}

func eachRun(index []uint32, do func(first, end int) error) error {
	for first, end := 0, 0; first < len(index); first = end {
		for end = first + 1; end < len(index) && index[end] == index[end-1]+1; {
			end++
		}
		if err := do(first, end); err != nil {
			return err
		}
	}
	return nil
}

type stored struct {
	index  []uint32
	hashes []uint64
}

type trailer struct {
	queue   chan stored
	pending sync.WaitGroup
}

func (r *Receiver) trail() *trailer {
	t := &trailer{queue: make(chan stored, 64)}
	go func() {
		back := make([]byte, maxBatch*page)
		for s := range t.queue {
			err := eachRun(s.index, func(first, end int) error { return r.region.Read(int(s.index[first]), back[first*page:end*page]) })
			for i, index := range s.index {
				if err == nil && hashPage(index, back[i*page:][:page]) != s.hashes[i] {
					err = fmt.Errorf("page %d does not hold what was stored in it", index)
				}
			}
			if err != nil {
				r.Fail(err)
			}
			t.pending.Done()
		}
	}()
	return t
}
