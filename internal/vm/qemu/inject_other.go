//go:build !amd64

package qemu

import (
	"errors"
	"os"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

type tracee struct{}

var errArchitecture = errors.New("QEMU guests need an x86-64 host")

func traceFromExec(*hypervisor.Process, launcher) (tracee, error) { return tracee{}, errArchitecture }
func (tracee) limitFileSize(int64) error                          { return errArchitecture }
func (tracee) takeFaults() (*os.File, error)                      { return nil, errArchitecture }
func (tracee) delegateCalls(*disk.Disk, uintptr, fleet.Bytes) (delegatedCalls, error) {
	return delegatedCalls{}, errArchitecture
}

type delegatedCalls struct {
	listener int
	served   *os.File
}

func (delegatedCalls) serve(int, *disk.Disk) error { return errArchitecture }
