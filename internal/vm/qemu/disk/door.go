package disk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// A door is a listening socket that has no name. Only a process that has its address can connect.
//
// QEMU comes through one for each layer. Its connection ends with the keeper, and the door does not.
// So QEMU connects again, waits for the next keeper, and repeats each request that has had no answer.
type door struct{ listener, address *os.File }

func newDoor(privateDir string) (door, error) {
	name := filepath.Join(privateDir, rand.Text()[:10]+".nbd")
	defer os.Remove(name)
	server, noServer := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	d := door{listener: os.NewFile(uintptr(server), "listener")}
	const anyUser = 0o666 // QEMU has one of its own
	err := errors.Join(noServer, unix.Bind(server, &unix.SockaddrUnix{Name: name}), os.Chmod(name, anyUser), unix.Listen(server, 1))
	if err == nil {
		d.address, err = os.OpenFile(name, unix.O_PATH, 0)
	}
	if err != nil {
		d.listener.Close()
		return door{}, err
	}
	return d, nil
}

// Serve begins to serve a layer, unless it has begun. It returns an address that QEMU is to be lent, and
// to dial as /proc/self/fd/N.
func (d *Disk) Serve(layer int, privateDir string) (address *os.File, err error) {
	if d.doors[layer].address == nil {
		if d.doors[layer], err = newDoor(privateDir); err == nil {
			err = d.serveAt(layer)
		}
		if err != nil {
			return nil, fmt.Errorf("make a socket for the disk %s: %w", d.path, err)
		}
	}
	return d.doors[layer].address, nil
}

// serveAt serves one connection at a time, so no request overtakes its own first try.
func (d *Disk) serveAt(layer int) error {
	buffers, err := alignedBuffer(workers * maxRequest)
	if err != nil {
		return err
	}
	listener := d.doors[layer].listener
	do := func(write bool, data []byte, offset int64) error {
		if write {
			return d.write(layer, data, offset)
		}
		return d.read(layer, data, offset)
	}
	go func() {
		for {
			ours, err := acceptSocket(listener)
			if err != nil {
				time.Sleep(readRetryInterval)
				continue
			}
			s := &server{socket: ours, receiving: ours, size: d.layers[layer].size, alignment: d.layers[layer].alignment, do: do}
			s.serve(buffers)
			ours.free()
		}
	}()
	return nil
}
