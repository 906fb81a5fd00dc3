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

// baseWriters keeps a VM from arriving on a base image that is another VM's own disk here. The two files
// may be equal today, and the other VM's next write would change both disks.
type baseWriters struct {
	records localvm.Records
	domains domain.Config

	mu       sync.Mutex
	listed   []libvirt.Writer
	listedAt time.Time
}

// check fails if another VM of this host writes one of a set's read-only files, or would once it boots.
func (w *baseWriters) check(ctx context.Context, set localdisk.Set, maxAge time.Duration) error {
	oldest := time.Now().Add(-maxAge)
	for _, path := range set.ReadOnlyHere() {
		var writer string
		err := disk.AwaitStorage("of another VM", func() (err error) {
			writer, err = w.find(ctx, path, set.ID, oldest)
			return err
		})
		if err != nil {
			return fmt.Errorf("cannot tell whether another VM writes %s: %w", path, err)
		}
		if writer != "" && maxAge > 0 {
			return w.check(ctx, set, 0) // no old listing refuses a VM
		}
		if writer != "" {
			return fmt.Errorf("%s is a disk that %s writes on this host, so no other VM may depend on it; give that disk another name", path, writer)
		}
	}
	return nil
}

// find names a writer of a file, or nobody. It passes over the domain with that ID, whose definition the move replaces.
func (w *baseWriters) find(ctx context.Context, path, id string, oldest time.Time) (string, error) {
	domains, err := w.domainsSince(ctx, oldest)
	if err != nil {
		return "", err
	}
	if i := slices.IndexFunc(domains, func(d libvirt.Writer) bool { return d.UUID != id && guestfile.IsSame(d.Path, path) }); i >= 0 {
		return domains[i].Name, nil
	}
	if guest := disk.GuestOf(path); guest != "" {
		if record, err := w.records.Read(ctx, guest); err != nil || guestfile.IsSame(record.VM.Guest.Disk, path) {
			return guest, err
		}
	}
	return "", nil
}

func (w *baseWriters) domainsSince(ctx context.Context, oldest time.Time) ([]libvirt.Writer, error) {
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
