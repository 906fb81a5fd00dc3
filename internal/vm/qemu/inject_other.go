//go:build !amd64

package qemu

import (
	"errors"
	"os"

	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

func takeFaults(*hypervisor.Process, *disk.Disk) (*os.File, error) {
	return nil, errors.New("QEMU guests need an x86-64 host")
}
