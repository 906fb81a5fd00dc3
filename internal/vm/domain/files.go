package domain

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// An agent dials a domain's keeper for every request, and the keeper does nothing that it cannot note
// down. So a keeper whose directory has been cleared puts its files back, or its guest could stay paused.

// takeLock fails if the copy has another keeper. The lock lasts as long as the process.
func (f files) takeLock() error {
	lock, err := unix.Open(f.lock(), unix.O_CREAT|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	return unix.Flock(lock, unix.LOCK_EX|unix.LOCK_NB)
}

// listen serves a new socket. The caller holds mu.
func (k *domainKeeper) listen() error {
	os.Remove(k.files.socket())
	listener, err := ipc.Listen(k.files.socket())
	if err != nil {
		return err
	}
	k.listening = true
	go func() {
		for {
			if conn, err := ipc.Accept(listener); err == nil {
				go k.serve(conn)
			}
		}
	}()
	return nil
}

func (k *domainKeeper) keepFiles() {
	for range time.Tick(tendInterval) {
		k.mu.Lock()
		k.restoreFiles()
		k.mu.Unlock()
	}
}

// restoreFiles puts the note back last: an agent that finds one without a socket starts another keeper.
// What fails is tried again the next time. The caller holds mu.
func (k *domainKeeper) restoreFiles() {
	if !k.listening {
		return
	}
	if isMissing(k.files.lock()) && (os.MkdirAll(filepath.Dir(k.files.lock()), 0o700) != nil || k.files.takeLock() != nil) {
		return
	}
	if isMissing(k.files.socket()) && k.listen() != nil {
		return
	}
	if isMissing(k.files.note()) {
		_ = k.files.write(k.note)
	}
}

func isMissing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, os.ErrNotExist)
}
