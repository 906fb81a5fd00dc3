package diskreader

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/fill"
	"github.com/tallowmere/ferry/internal/system/priority"
)

const (
	processName = "ferry-disk-reader"

	// workers is how many reads a child has at the storage.
	workers = 32
)

// An Owner is who a child opens its image as if root is refused, since a server may squash root. It may be zero.
type Owner struct{ UID, GID int }

// OpenFile reads a file or a device until ctx ends. It closes the file, even after an error. The child
// opens the file anew, so the caller should have it open only with O_PATH, whose closing asks the storage nothing.
func OpenFile(ctx context.Context, file *os.File, owner Owner, local bool) (*Reader, error) {
	r, err := start(ctx, &exec.Cmd{Path: "/proc/self/exe", Args: []string{processName, fmt.Sprint(owner.UID, owner.GID)}, ExtraFiles: []*os.File{file}})
	if file.Close(); err != nil {
		return nil, err
	}
	r.local = local
	return r, r.describe()
}

func init() {
	if os.Args[0] == processName {
		priority.ResetProcess(os.Getpid())
		var owner Owner
		_, _ = fmt.Sscan(os.Args[1], &owner.UID, &owner.GID) // which OpenFile has printed
		file, err := owner.reopen(3)
		if err != nil {
			fmt.Fprintln(os.Stderr, "open the image:", errors.Unwrap(err))
			unix.Exit(1)
		}
		serve(file)
		unix.Exit(0)
	}
}

// reopen may change the thread's user, and an init function has its thread to itself.
func (o Owner) reopen(descriptor int) (*os.File, error) {
	path := fmt.Sprint("/proc/self/fd/", descriptor)
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if errors.Is(err, os.ErrPermission) && o != (Owner{}) && unix.Setfsgid(o.GID) == nil && unix.Setfsuid(o.UID) == nil {
		return os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	}
	return file, err
}

// serve is the life of a child.
func serve(file *os.File) {
	var answering sync.Mutex
	ordered := make(chan order)
	for range workers {
		go func() {
			var buffer []byte
			for o := range ordered {
				data, err := o.read(file, &buffer)
				head, _ := binary.Append(nil, binary.BigEndian, answer{o.Serial, uint32(len(data)), err != nil}) // of a fixed size, so it cannot fail
				answering.Lock()
				_, _ = os.Stdout.Write(head) // a child whose parent has gone gets SIGPIPE
				_, _ = os.Stdout.Write(data)
				answering.Unlock()
			}
		}()
	}
	for orders, o := bufio.NewReader(os.Stdin), (order{}); binary.Read(orders, binary.BigEndian, &o) == nil; {
		ordered <- o
	}
}

// read returns the bytes up to the file's end. It reads whole blocks, as O_DIRECT needs.
func (o order) read(file *os.File, buffer *[]byte) ([]byte, error) {
	const block = fleet.PageSize
	if o.Offset == sizeOffset {
		size, err := file.Seek(0, io.SeekEnd)
		return binary.BigEndian.AppendUint64(nil, uint64(size)), err
	}
	first := int(o.Offset % block)
	end := first + int(o.Length)
	whole := (end + block - 1) / block * block
	if len(*buffer) < whole {
		*buffer = fill.AlignedBuffer(whole)
	}
	n, err := file.ReadAt((*buffer)[:whole], o.Offset-int64(first))
	if err != nil && err != io.EOF && n%block == 0 { // otherwise the file has ended, and a second read was out of line
		return nil, err
	}
	return (*buffer)[first:max(first, min(n, end))], nil
}
