package keeper

import (
	"encoding/json"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// A stateFile holds one value, and stays valid even if its writer is killed midway. It is written
// in place, which costs a pause only microseconds, and works even if the directory is full or has
// been deleted. It need not survive a power cut, since the guest does not.
//
// The file has two slots. Its first byte is the number of the slot that holds the value: 1 or 2, or
// 0 if there is no value.
type stateFile struct{ *os.File }

const stateSlotSize = 32 << 10

func slotOffset(slot byte) int64 { return 1 + int64(slot-1)*stateSlotSize }

func createStateFile(path string) (stateFile, error) {
	if err := os.WriteFile(path, make([]byte, slotOffset(3)), 0o600); err != nil {
		return stateFile{}, err
	}
	return openStateFile(path)
}

func openStateFile(path string) (stateFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	return stateFile{file}, err
}

// lock fails if another process has the lock, and otherwise takes it until this process ends.
func (f stateFile) lock() error {
	if err := lockForLife(f.Fd()); err != nil {
		return fmt.Errorf("lock the copy's state, which another keeper may have: %w", err)
	}
	return nil
}

// keeperPid returns the pid of the copy's keeper, or zero if it has none.
func (f stateFile) keeperPid() int { return lockHolder(f.Fd()) }

// lockForLife takes a POSIX lock, which belongs to the process and not to an open file that others
// share. So the caller must never close a descriptor of that file.
func lockForLife(file uintptr) error {
	return unix.FcntlFlock(file, unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
}

// lockHolder is the process that has that lock, or zero.
func lockHolder(file uintptr) int {
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if unix.FcntlFlock(file, unix.F_GETLK, &lock) != nil || lock.Type == unix.F_UNLCK {
		return 0
	}
	return int(lock.Pid)
}

func (f stateFile) slot() (byte, error) {
	var slot [1]byte
	_, err := f.ReadAt(slot[:], 0)
	return slot[0], err
}

func (f stateFile) setSlot(slot byte) error {
	_, err := f.WriteAt([]byte{slot}, 0)
	return err
}

// read reports false if the file has no value.
func (f stateFile) read() (s state, found bool, err error) {
	slot, err := f.slot()
	if err != nil || slot == 0 {
		return s, false, err
	}
	err = json.NewDecoder(io.NewSectionReader(f, slotOffset(slot), stateSlotSize)).Decode(&s)
	return s, err == nil, err
}

// write replaces the value. After an error, the file still holds the previous value.
func (f stateFile) write(s state) error {
	text, err := json.Marshal(s)
	if err != nil || len(text) > stateSlotSize {
		return fmt.Errorf("the copy's state takes %d bytes of at most %d: %v", len(text), stateSlotSize, err)
	}
	slot, err := f.slot()
	if err != nil {
		return err
	}
	other := slot%2 + 1
	if _, err := f.WriteAt(text, slotOffset(other)); err != nil {
		return err
	}
	return f.setSlot(other)
}

func (f stateFile) clear() error { return f.setSlot(0) }
