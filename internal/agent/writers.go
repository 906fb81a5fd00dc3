package agent

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/agent/localdisk"
	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// writersLifetime is how long a dry run of many VMs relies on one listing of a host's domains. It is a guess.
const writersLifetime = time.Second

// diskWriters keeps a VM from arriving on a base image that is another VM's own disk here: the two files may be
// equal today, and the other VM's next write would change both disks. It also keeps a VM from leaving with such a disk.
type diskWriters struct {
	records localvm.Records
	domains domain.Config

	mu       sync.Mutex
	listed   []libvirt.Writer
	listedAt time.Time
}

// check fails if another VM of this host writes one of a set's read-only files, or would once it boots.
func (w *diskWriters) check(ctx context.Context, set localdisk.Set, maxAge time.Duration) error {
	return w.checkPaths(ctx, set, set.ReadOnlyHere(), maxAge, "so no other VM may depend on it; give that disk another name")
}

// checkOwn fails if a stopped VM would take another VM's disk away, as one may that a restore has brought back.
func (w *diskWriters) checkOwn(ctx context.Context, set localdisk.Set, maxAge time.Duration) error {
	var paths []string
	for _, f := range set.Files {
		if isWritable(f) {
			paths = append(paths, f.Path)
		}
	}
	return w.checkPaths(ctx, set, paths, maxAge, "so no other VM may take it away; delete the VM that should not have it")
}

func (w *diskWriters) checkPaths(ctx context.Context, set localdisk.Set, paths []string, maxAge time.Duration, advice string) error {
	oldest := time.Now().Add(-maxAge)
	for _, path := range paths {
		var writer string
		err := disk.AwaitStorage("of another VM", func() (err error) {
			writer, err = w.find(ctx, path, set, oldest)
			return err
		})
		switch {
		case err != nil:
			return fmt.Errorf("cannot tell whether another VM writes %s: %w", path, err)
		case writer != "" && maxAge > 0:
			return w.checkPaths(ctx, set, paths, 0, advice) // no old listing refuses a VM
		case writer != "":
			return fmt.Errorf("%s is a disk that %s writes on this host, %s", path, writer, advice)
		}
	}
	return nil
}

// find names a writer of a file, or nobody. It passes over the set's own VM.
func (w *diskWriters) find(ctx context.Context, path string, own localdisk.Set, oldest time.Time) (string, error) {
	domains, err := w.domainsSince(ctx, oldest)
	if err != nil {
		return "", err
	}
	if i := slices.IndexFunc(domains, func(d libvirt.Writer) bool { return d.UUID != own.ID && guestfile.IsSame(d.Path, path) }); i >= 0 {
		return domains[i].Name, nil
	}
	if guest := disk.GuestOf(path); guest != "" && guest != own.VM {
		if record, err := w.records.Read(ctx, guest); err != nil || guestfile.IsSame(record.VM.Guest.Disk, path) {
			return guest, err
		}
	}
	return "", nil
}

func (w *diskWriters) domainsSince(ctx context.Context, oldest time.Time) ([]libvirt.Writer, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if began := time.Now(); w.listedAt.Before(oldest) {
		all, err := w.domains.Writers(ctx)
		if err != nil {
			return nil, err
		}
		w.listed, w.listedAt = all, began
	}
	return w.listed, nil
}
