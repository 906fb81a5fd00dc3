package agent

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallowmere/ferry/internal/agent/localdisk"
	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/keeper"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// localFiles knows which files of a VM are on the host's own drives, and which another host may send.
type localFiles struct {
	dirs    guestfile.Dirs
	domains domain.Config
}

// ofGuest returns a set without files unless the guest's own disk is here, and is local. With files,
// an error says why they cannot move.
func (l localFiles) ofGuest(vm fleet.Spec) (set localdisk.Set, visible bool, err error) {
	set, g := localdisk.Set{VM: vm.Name, ID: vm.DisksID()}, vm.Guest
	bases, err := disk.Bases(l.dirs, g.Disk, g.DiskID)
	if err != nil || g.DiskID.IsDevice() || !disk.IsLocal(g.Disk) {
		return set, err == nil, err
	}
	set.Bases, err = bases, set.Add(g.Disk, false)
	for _, base := range bases {
		if base.Description == "" {
			err = errors.Join(err, set.Add(base.Name, true))
		}
	}
	set.Files[0].Qcow2 = disk.IsQcow2(g.Disk)
	err = cmp.Or(err, set.ReadLabel())
	return set, true, err
}

// ofDomain is for one that runs. The set's OnLive is for its destination.
func (l localFiles) ofDomain(ctx context.Context, vm fleet.Spec) (localdisk.Set, error) {
	set := localdisk.Set{VM: vm.Name, ID: vm.DisksID(), Linked: true}
	files, shutOff, err := l.domains.RunningFiles(ctx, vm)
	for i, f := range files {
		err = errors.Join(err, set.Add(f.Path, f.ReadOnly))
		set.Files[i].Qcow2, set.Files[i].Closed = f.Qcow2, f.Closed && !f.ReadOnly
		if f.OtherFormat != "" {
			set.Obstacle = fmt.Sprintf("%s has the format %s, and Ferry can copy only raw and qcow2 images while their domain runs; convert it with `virsh blockcopy`, or shut the domain off", f.Path, f.OtherFormat)
		}
	}
	if shutOff != nil {
		set.OnLive, _ = json.Marshal(shutOff) // of plain fields, so it cannot fail
	}
	return set, err
}

// ofRunning lists the files that a move could take along. It leaves out a guest's if they cannot move, since the
// destination may have those after all. If it has not, the move's own checks say so.
func (l localFiles) ofRunning(ctx context.Context, vm *localvm.Copy) (localdisk.Set, error) {
	spec := vm.Spec()
	switch {
	case vm.Domain() != nil:
		return l.ofDomain(ctx, spec)
	case vm.Keeper() != nil && spec.Guest.DiskID != "":
		if status, err := vm.Keeper().DiskStatus(); err == nil {
			return l.ofRunningGuest(spec, status), nil
		}
	}
	return localdisk.Set{}, nil
}

func (l localFiles) ofRunningGuest(vm fleet.Spec, status hypervisor.DiskStatus) localdisk.Set {
	switch {
	case status.NotLocal:
		return localdisk.Set{Hard: checkHardMount(vm) == nil}
	case !status.MayBeCopied:
		return localdisk.Set{Obstacle: fmt.Sprintf("its keeper is of an older Ferry; if the disk is local, run `ferry vm reboot %s`, and do not copy it by hand", vm.Name)}
	}
	set, _, err := l.ofGuest(vm)
	if err != nil && set.HasDisk() {
		return localdisk.Set{Obstacle: err.Error()}
	}
	return set
}

func checkHardMount(vm fleet.Spec) error {
	return disk.AwaitStorage(vm.Guest.Disk, func() error { return disk.CheckHardMount(vm.Guest.Disk) })
}

// expectRunning is the localdisk.Expect of a VM whose move is open.
func (l localFiles) expectRunning(ctx context.Context, vm fleet.VM, offered *localdisk.Set) (_ localdisk.Admit, err error) {
	switch {
	case offered.ID == "" || offered.ID != vm.DisksID():
		return nil, fmt.Errorf("%s has offered other disks than those of %s", vm.Host, vm.Name)
	case vm.Hypervisor == fleet.Libvirt:
		if offered.Places, err = l.placesOf(ctx, vm.Spec); err != nil {
			return nil, err
		}
		return expectRunningDomain(vm, offered)
	}
	offered.OnLive = nil
	if here, visible, _ := l.ofGuest(vm.Spec); visible && (len(here.Files) == 0 || here.Beside == offered.Beside) {
		return nil, nil
	}
	return l.expectGuest(vm, *offered, disk.Backing{Running: true})
}

// expectRunningDomain leaves the last word to the domain's keeper, which checks every file as it starts QEMU.
func expectRunningDomain(vm fleet.VM, offered *localdisk.Set) (_ localdisk.Admit, err error) {
	if first := offered.Files[0]; !first.ReadOnly && exists(first.Path) && !disk.IsLocal(first.Path) {
		return nil, nil // the source exports its drive to this host
	}
	if offered.Obstacle != "" {
		return nil, fmt.Errorf("%.600s", offered.Obstacle)
	}
	if offered.Linked = true; offered.OnLive != nil {
		var arrival domain.Arrival
		arrival, err = arrivalOf(vm, vm.Move.To, *offered)
		arrival.Ran = true
		offered.OnLive, _ = json.Marshal(arrival) // of plain fields, so it cannot fail
	}
	return func(context.Context, func(string) string) error { return nil }, err
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, os.ErrNotExist)
}

func arrivalOf(vm fleet.VM, to string, offered localdisk.Set) (domain.Arrival, error) {
	arrival := domain.Arrival{ID: rand.Text(), VM: vm.Spec, Move: fleet.Move{From: vm.Host, To: to}}
	for _, f := range offered.Files {
		if arrival.Paths = append(arrival.Paths, f.Path); f.ReadOnly {
			arrival.ReadOnly = append(arrival.ReadOnly, f.Path)
		}
	}
	err := json.Unmarshal(offered.OnLive, &arrival.ShutOff)
	return arrival, err
}

func forLibvirt(files []localdisk.File) (all []libvirt.LocalFile) {
	for _, f := range files {
		all = append(all, libvirt.LocalFile{Path: f.Path, ReadOnly: f.ReadOnly})
	}
	return all
}

func isWritable(f localdisk.File) bool { return !f.ReadOnly }

func (l localFiles) expectGuest(vm fleet.VM, offered localdisk.Set, backing disk.Backing) (localdisk.Admit, error) {
	if first := offered.Files[0]; first.Path != filepath.Clean(vm.Guest.Disk) || first.ReadOnly || slices.ContainsFunc(offered.Files[1:], isWritable) {
		return nil, fmt.Errorf("%s has offered other disks than that of %s", vm.Host, vm.Name)
	}
	backing.Bases, backing.OnlyLocal = offered.Bases, offered.Bases == nil
	if backing.OnlyLocal {
		for _, f := range offered.Files[1:] {
			backing.Bases = append(backing.Bases, disk.Base{Name: f.Path})
		}
	}
	for _, base := range backing.Bases {
		if err := base.Check(l.dirs); err != nil {
			return nil, err
		}
	}
	diskless := vm.Spec
	diskless.Guest.Disk, diskless.Guest.DiskID = "", ""
	return func(_ context.Context, find func(string) string) error {
		copied := find(offered.Files[0].Path)
		return cmp.Or(disk.Adopt(l.dirs, copied, vm.Guest.DiskID, vm.DiskGeneration, backing), disk.NoteGuest(copied, vm.Name))
	}, keeper.Admit(diskless, l.dirs)
}

// checkStopped is the localdisk.Config's CheckStopped.
func (l localFiles) checkStopped(ctx context.Context, set localdisk.Set) error {
	if set.OnLive == nil { // a guest, whose ID covers its backing files
		return disk.Check(l.dirs, set.Files[0].Path, fleet.DiskID(set.ID))
	}
	var arrival domain.Arrival
	if err := json.Unmarshal(set.OnLive, &arrival); err != nil {
		return err
	}
	return l.domains.CheckPrepared(ctx, arrival, set.Find)
}

// admitGuest takes what the guest's host has said of its local files, if anything.
func (a *api) admitGuest(ctx context.Context, vm fleet.VM, needs []byte) error {
	var offered localdisk.Set
	_ = json.Unmarshal(needs, &offered) // most guests have no such files
	if len(offered.Files) == 0 {
		err := keeper.Admit(vm.Spec, a.guestDirs)
		if missing, is := errors.AsType[*os.PathError](err); is && os.IsNotExist(missing) && missing.Path == vm.Guest.Disk && offered.Obstacle != "" {
			return fmt.Errorf("%s is not here, and cannot be copied while %s runs: %.400s", vm.Guest.Disk, vm.Name, offered.Obstacle)
		}
		if err == nil && offered.Hard {
			return checkHardMount(vm.Spec)
		}
		return err
	}
	admit, err := a.files().expectRunning(ctx, vm, &offered)
	if err != nil || admit == nil {
		return cmp.Or(err, keeper.Admit(vm.Spec, a.guestDirs))
	}
	return a.admitFiles(ctx, offered)
}

// admitFilesOfDomain checks that there is room for those that its move would copy, and adds them to the reception's.
func (a *api) admitFilesOfDomain(ctx context.Context, reception *libvirt.Reception, vm fleet.Spec, sends []byte) error {
	var offered localdisk.Set
	if json.Unmarshal(sends, &offered) != nil || len(offered.Files) == 0 {
		return nil
	}
	if admit, err := expectRunningDomain(fleet.VM{Spec: vm}, &offered); admit == nil {
		return err
	}
	for _, f := range offered.Files {
		// The copy of a disk compares the images that are here already, wherever they are.
		if !exists(f.Path) || !f.ReadOnly || isWritable(offered.Files[0]) && filepath.Dir(f.Path) == libvirt.ImagesDir {
			reception.Coming = append(reception.Coming, f.Path)
		}
	}
	reception.Coming = append(reception.Coming, a.disks.OutdatedBases(offered)...)
	offered.Places = placesIn(reception.Rules)
	err := a.admitFiles(ctx, offered)
	if outside, is := errors.AsType[localdisk.OutsideError](err); is {
		return reception.Rules.RefuseCopy(outside.Path, outside.ReadOnly, err)
	}
	return err
}

// admitFiles says, for a dry run, why the host could not take a set.
func (a *api) admitFiles(ctx context.Context, set localdisk.Set) error {
	err := cmp.Or(a.disks.CheckRoom(set), a.writers.check(ctx, set, writersLifetime))
	if known, _ := a.disks.Find(set.ID); err == nil && known.Label.MayDelete() {
		return a.writers.checkSpare(ctx, known.Set, writersLifetime)
	}
	return err
}

func (a *api) files() localFiles { return localFiles{a.guestDirs, a.domains} }
