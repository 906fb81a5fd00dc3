package localdisk

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file guards the disks that only a running domain's next boot has. QEMU neither locks them nor
// logs their writes, so the move ends if anybody else uses or changes one.

func statEach(files []openFile) (all []os.FileInfo, err error) {
	for _, f := range files {
		status, err := f.Stat()
		if err != nil {
			return nil, err
		}
		all = append(all, status)
	}
	return all, nil
}

// checkClosedFilesAreUnused fails if another VM names a closed file, or a program has one open.
func (o *Outgoing) checkClosedFilesAreUnused() error {
	for _, f := range o.files {
		if !f.Closed {
			continue
		}
		if err := o.host.config.CheckUnused(o.set, f.Path); err != nil {
			return err
		}
		if err := f.checkNobodyElseHasOpen(); err != nil {
			return err
		}
	}
	return nil
}

// lockClosedFiles keeps QEMU and its tools from opening the closed files until the move ends.
func (o *Outgoing) lockClosedFiles() error {
	if o.hasLockedClosed {
		return nil
	}
	for _, f := range o.files {
		if !f.Closed {
			continue
		}
		if err := disk.LockAlone(f.handle); err != nil {
			return err
		}
	}
	o.hasLockedClosed = true
	return o.checkClosedFilesAreUnused()
}

// checkClosedFiles fails if a closed file has changed since the move began. Once a pause is near, it
// also fails if a program has one open, since that could write to the spare later.
func (o *Outgoing) checkClosedFiles() error {
	for i, f := range o.files {
		if !f.Closed {
			continue
		}
		if o.hasLockedClosed {
			if err := f.checkNobodyElseHasOpen(); err != nil {
				return err
			}
		}
		if now, err := os.Stat(f.Path); err != nil || !IsUnchanged(o.atFirst[i], now) {
			return f.changed()
		}
	}
	return nil
}

// checkNobodyElseHasOpen takes a lease for an instant, which the kernel grants only to a file's sole user.
func (f openFile) checkNobodyElseHasOpen() error {
	for _, lease := range []int{unix.F_WRLCK, unix.F_UNLCK} {
		if _, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, lease); err != nil {
			return fmt.Errorf("another program has %s open: %w", f.Path, err)
		}
	}
	return nil
}
