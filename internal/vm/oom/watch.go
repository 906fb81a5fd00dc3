package oom

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This is all that a guard runs while its host has no memory. Go's runtime may need a new page
// whenever it is entered, so these functions never enter it: they check no stack, and their system
// calls are raw. The runtime therefore cannot stop their thread, and a guard collects no garbage.
//
// See journal/bugs/bug-990-a-guard-that-needs-memory.md.

// watch writes the bait's score to scoreFd, waits for the bait to be killed, and frees the memory unless that is kept.
//
//go:nosplit
//go:norace
func watch(bait, scoreFd int, score, ballast []byte, size int64) syscall.Errno {
	if _, _, errno := syscall.RawSyscall(unix.SYS_WRITE, uintptr(scoreFd), uintptr(unsafe.Pointer(&score[0])), uintptr(len(score))); errno != 0 {
		return errno
	}
	awaitStop(bait)
	if takeToken(tokenFd) {
		free(fileFd, ballast, size)
	}
	return 0
}

// awaitStop returns once the bait has stopped again, or has ended.
//
//go:nosplit
//go:norace
func awaitStop(bait int) {
	for {
		if _, _, errno := syscall.RawSyscall6(unix.SYS_WAIT4, uintptr(bait), 0, 0, 0, 0, 0); errno != unix.EINTR {
			return
		}
	}
}

//go:nosplit
//go:norace
func takeToken(fd int) bool {
	var count uint64
	_, _, errno := syscall.RawSyscall(unix.SYS_READ, uintptr(fd), uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
	return errno == 0
}

// free gives the ballast back first. A write to the file may be waiting for memory, and holds the
// file's lock until it has some. The calls on the file fail only for the rehearsal.
//
//go:nosplit
//go:norace
func free(file int, ballast []byte, size int64) {
	const punch = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
	_, _, _ = syscall.RawSyscall(unix.SYS_MADVISE, uintptr(unsafe.Pointer(unsafe.SliceData(ballast))), uintptr(len(ballast)), unix.MADV_DONTNEED)
	end, _, _ := syscall.RawSyscall(unix.SYS_LSEEK, uintptr(file), 0, unix.SEEK_END) // a domain's cache is a little larger than its memory
	for at := int64(0); at < max(size, int64(end)); at += int64(freeingPiece) {
		_, _, _ = syscall.RawSyscall6(unix.SYS_FALLOCATE, uintptr(file), punch, uintptr(at), uintptr(freeingPiece), 0, 0)
	}
}
