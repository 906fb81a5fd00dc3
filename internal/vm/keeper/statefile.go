package keeper

import (
	"encoding/json"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// A stateFile holds one value, which a writer that is killed at any instant leaves whole. It is
// written in place, so that costs a pause only microseconds, and works in a directory that has
// filled up or been deleted. It need not outlast its host's power, since the guest does not.
//
// Its first byte is the number of the slot that holds the value: 1 or 2, or 0 if there is none.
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
	// A lock belongs to an open file, and agents share f.
	own, err := unix.Open(fmt.Sprint("/proc/self/fd/", f.Fd()), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		err = unix.Flock(own, unix.LOCK_EX|unix.LOCK_NB)
	}
	if err != nil {
		return fmt.Errorf("lock the copy's state, which another keeper may have: %w", err)
	}
	return nil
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

// write leaves the last value after an error.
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
