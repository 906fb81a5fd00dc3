// Diskload keeps a guest's disk busy at a fixed queue depth, for BenchmarkDisk. Twice a second
// it prints how many requests have finished, and the longest wait between two.
//
//	diskload read|write DEPTH STRIDE
package main

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

// These are the kernel's struct iocb and struct io_event.
type (
	request struct {
		index, _                uint64
		operation, _            uint16
		fd                      uint32
		buffer, size, offset, _ uint64
		_                       uint64
	}
	event struct{ index, _, result, _ int64 }
)

const block = 4096

func call(number uintptr, a, b, c, d uintptr) int {
	for {
		result, _, errno := unix.Syscall6(number, a, b, c, d, 0, 0)
		if errno == 0 {
			return int(result)
		} else if errno != unix.EINTR {
			panic(errno)
		}
	}
}

// The kernel is given these by their addresses, so they must not be on a stack, which moves.
var (
	queue    uintptr
	requests [256]request
	batch    [256]*request
	events   [256]event
)

func main() {
	operation := map[string]uint16{"read": 0, "write": 1}[os.Args[1]]
	depth, stride := must.Get(strconv.Atoi(os.Args[2])), must.Get(strconv.ParseUint(os.Args[3], 10, 64))
	disk := must.Get(os.OpenFile("/dev/vda", os.O_RDWR|unix.O_DIRECT, 0))
	size := uint64(must.Get(disk.Seek(0, io.SeekEnd)))
	buffers := must.Get(unix.Mmap(-1, 0, depth*block, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	call(unix.SYS_IO_SETUP, uintptr(depth), uintptr(unsafe.Pointer(&queue)), 0, 0)
	for i := range depth {
		buffers[i*block] = 1
		requests[i] = request{index: uint64(i), operation: operation, fd: uint32(disk.Fd()), buffer: uint64(uintptr(unsafe.Pointer(&buffers[i*block]))), size: block}
		events[i] = event{index: int64(i), result: block}
	}

	var offset uint64
	var finished int
	var longest time.Duration
	told, last := time.Now(), time.Now()
	for free := depth; ; {
		for i, e := range events[:free] {
			if e.result != block {
				fmt.Println("FAILED", e.result)
			}
			batch[i] = &requests[e.index]
			batch[i].offset = offset
			offset = (offset + stride) % size
		}
		call(unix.SYS_IO_SUBMIT, queue, uintptr(free), uintptr(unsafe.Pointer(&batch)), 0)
		free = call(unix.SYS_IO_GETEVENTS, queue, 1, uintptr(depth), uintptr(unsafe.Pointer(&events)))
		finished += free
		longest = max(longest, time.Since(last))
		last = time.Now()
		if took := last.Sub(told); took > time.Second/2 {
			fmt.Printf("rate %.0f gap %.1f\n", float64(finished)/took.Seconds(), longest.Seconds()*1000)
			told, finished, longest = last, 0, 0
		}
	}
}
