package agent

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/agent/localdisk"
	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// writersLifetime is how long a dry run of many VMs relies on one listing of a host's domains. It is a guess.
const writersLifetime = time.Second

// diskWriters keeps a VM from arriving on a base image that is another VM's own disk here: the two files may be
// equal today, and the other VM's next write would change both disks. It also keeps a VM from leaving with
// another VM's disk or base image.
type diskWriters struct {
	self    string
	records localvm.Records
	domains domain.Config
	dirs    guestfile.Dirs
	kept    func() []fleet.VM
	clones  *cloneList

	overlays disk.OverlayFinder

	mu       sync.Mutex
	listed   []libvirt.Use
	listedAt time.Time
}

// check fails if another VM of this host writes one of a set's read-only files, or would once it boots.
func (w *diskWriters) check(ctx context.Context, set localdisk.Set, maxAge time.Duration) error {
	return w.checkPaths(ctx, set, set.ReadOnlyHere(), maxAge, w.findWriter, "%s is a disk that %s writes on this host, so no other VM may depend on it; give that disk another name")
}

// checkOwn fails if a stopped VM would take away a linked clone's base, or another VM's disk, as one may that a restore has brought back.
func (w *diskWriters) checkOwn(ctx context.Context, set localdisk.Set, maxAge time.Duration) error {
	var paths []string
	for _, f := range set.Files {
		if isWritable(f) {
			paths = append(paths, f.Path)
		}
	}
	if err := w.checkPaths(ctx, set, paths, maxAge, w.findWriter, "%s is a disk that %s writes on this host, so no other VM may take it away; delete the VM that should not have it"); err != nil {
		return err
	}
	return w.checkPaths(ctx, set, paths, writersLifetime, w.findReader, "%s is an image that %s reads on this host, as a linked clone does, so it has to stay here")
}

// checkSpare fails if any domain, even one with the set's own ID, would open a set's hidden copy.
func (w *diskWriters) checkSpare(ctx context.Context, set localdisk.Set, maxAge time.Duration) error {
	find := func(_ context.Context, path string, _ localdisk.Set, domains []libvirt.Use) (string, error) {
		return cmp.Or(findDomain(domains, path, localdisk.Set{}, false), findDomain(domains, path, localdisk.Set{}, true)), nil
	}
	return w.checkPaths(ctx, set, set.SoleCopies(), maxAge, find, "%s is an image of the domain %s, so Ferry neither deletes nor overwrites it; give that file a name of its own")
}

// checkUnused fails if any VM but a set's own reads or writes a file.
func (w *diskWriters) checkUnused(ctx context.Context, set localdisk.Set, path string) error {
	return w.checkPaths(ctx, set, []string{path}, 0, func(ctx context.Context, path string, own localdisk.Set, domains []libvirt.Use) (string, error) {
		writer, errWriter := w.findWriter(ctx, path, own, domains)
		reader, errReader := w.findReader(ctx, path, own, domains)
		return cmp.Or(writer, reader), cmp.Or(errWriter, errReader)
	}, "%s is an image of %s")
}

// A finder names a VM or an overlay that uses a file, or nobody. It passes over the set's own VM.
type finder func(ctx context.Context, path string, own localdisk.Set, domains []libvirt.Use) (string, error)

// checkPaths words its refusal by a format that takes the path and the VM.
func (w *diskWriters) checkPaths(ctx context.Context, set localdisk.Set, paths []string, maxAge time.Duration, find finder, refusal string) error {
	oldest := time.Now().Add(-maxAge)
	for _, path := range paths {
		var user string
		domains, err := w.domainsSince(ctx, oldest)
		if err == nil {
			err = disk.AwaitStorage("of another VM", func() (err error) {
				user, err = find(ctx, path, set, domains)
				return err
			})
		}
		switch {
		case err != nil:
			return fmt.Errorf("cannot tell whether another VM uses %s: %w", path, err)
		case user != "" && maxAge > 0:
			return w.checkPaths(ctx, set, paths, 0, find, refusal) // no old listing refuses a VM
		case user != "":
			return fmt.Errorf(refusal, path, user)
		}
	}
	return nil
}

func findDomain(domains []libvirt.Use, path string, own localdisk.Set, readOnly bool) string {
	for _, d := range domains {
		if d.UUID != own.ID && d.ReadOnly == readOnly && guestfile.IsSame(d.Path, path) {
			return d.Name
		}
	}
	return ""
}

func (w *diskWriters) findWriter(ctx context.Context, path string, own localdisk.Set, domains []libvirt.Use) (string, error) {
	if domain := findDomain(domains, path, own, false); domain != "" {
		return domain, nil
	}
	if guest := disk.GuestOf(path); guest != "" && guest != own.VM {
		if record, err := w.records.Read(ctx, guest); err != nil || guestfile.IsSame(record.VM.Guest.Disk, path) {
			return guest, err
		}
	}
	return "", nil
}

func (w *diskWriters) findReader(_ context.Context, path string, own localdisk.Set, domains []libvirt.Use) (string, error) {
	if domain := findDomain(domains, path, own, true); domain != "" {
		return domain, nil
	}
	shares, err := disk.ListShares()
	for _, vm := range w.kept() {
		if vm.Name != own.VM && shares.Includes(shares.BasesOf(w.dirs, vm.Guest.Disk), path) {
			return vm.Name, nil
		}
	}
	if clone := w.clones.findStalled(shares, path, own.VM); clone != "" || err != nil {
		return clone, err
	}
	if err := w.checkNoImageIsUnread(shares, own, domains); err != nil {
		return "", err
	}
	return w.overlays.Find(shares, append(slices.Clone(w.dirs), libvirt.ImagesDir), path)
}

// checkNoImageIsUnread fails if another VM has a qcow2 image whose header this host has never been able to read.
func (w *diskWriters) checkNoImageIsUnread(shares disk.Shares, own localdisk.Set, domains []libvirt.Use) (err error) {
	for _, d := range domains {
		if d.UUID != own.ID && d.Unread != "" {
			err = cmp.Or(err, w.clones.checkHasRead(d.Name, d.Unread))
		}
	}
	for _, vm := range w.kept() {
		if vm.Name != own.VM && disk.IsQcow2(vm.Guest.Disk) && shares.Stalls(vm.Guest.Disk) {
			err = cmp.Or(err, w.clones.checkHasRead(vm.Name, vm.Guest.Disk))
		}
	}
	return err
}

// domainsSince gives up on a listing that stalls, which then holds up no later one.
func (w *diskWriters) domainsSince(ctx context.Context, oldest time.Time) ([]libvirt.Use, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if began := time.Now(); w.listedAt.Before(oldest) {
		var all []libvirt.Use
		if err := disk.AwaitStorage("of another domain", func() (err error) {
			all, err = w.domains.Uses(ctx, func(m libvirt.Marker) bool {
				record, err := w.records.Read(ctx, m.Name)
				return err == nil && record.VM.Domain.UUID == m.UUID && record.VM.Host != w.self
			})
			return err
		}); err != nil {
			return nil, err
		}
		w.listed, w.listedAt = all, began
	}
	return w.listed, nil
}
