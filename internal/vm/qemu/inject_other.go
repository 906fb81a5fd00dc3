//go:build !amd64

package qemu

import (
	"errors"
	"os"

	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

func takeFaults(*hypervisor.Process) (*os.File, error) {
	return nil, errors.New("QEMU guests need an x86-64 host")
}
