package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/tallowmere/ferry/internal/agent/localdisk"
	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/keeper"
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
	paths, err := disk.Paths(l.dirs, g.Disk, g.DiskID)
	if err != nil || g.DiskID.IsDevice() || !disk.IsLocal(g.Disk) {
		return set, err == nil, err
	}
	for layer, path := range paths {
		if disk.IsLocal(path) {
			err = errors.Join(err, set.Add(path, layer > 0))
		}
	}
	return set, true, cmp.Or(err, set.ReadEpoch())
}

// ofRunning lists the files that a move could take along. It leaves out any that cannot move, since the
// destination may have those after all. If it has not, the move's own checks say so.
func (l localFiles) ofRunning(ctx context.Context, vm *localvm.Copy) localdisk.Set {
	spec := vm.Spec()
	switch {
	case vm.Domain() != nil:
		set := localdisk.Set{VM: spec.Name}
		for _, path := range l.domains.LocalImages(ctx, spec) {
			if set.Add(path, true) != nil {
				return localdisk.Set{}
			}
		}
		return set
	case vm.Keeper() != nil && spec.Guest.DiskID != "":
		if status, _ := vm.Keeper().DiskStatus(); status.MayBeCopied {
			if set, _, err := l.ofGuest(spec); err == nil {
				return set
			}
		}
	}
	return localdisk.Set{}
}

// expectRunning is the localdisk.Expect of a VM whose move is open.
func (l localFiles) expectRunning(vm fleet.VM, offered localdisk.Set) (localdisk.Admit, error) {
	switch {
	case vm.Hypervisor == fleet.Libvirt && !slices.ContainsFunc(offered.Files, isWritable):
		return func(context.Context, func(string) string) error { return nil }, nil
	case vm.Guest.DiskID == "" || offered.ID != vm.DisksID():
		return nil, fmt.Errorf("%s has offered other disks than those of %s", vm.Host, vm.Name)
	}
	if here, visible, _ := l.ofGuest(vm.Spec); visible && (len(here.Files) == 0 || here.Epoch == offered.Epoch) {
		return nil, nil
	}
	return l.expectGuest(vm, offered)
}

func isWritable(f localdisk.File) bool { return !f.ReadOnly }

func (l localFiles) expectGuest(vm fleet.VM, offered localdisk.Set) (localdisk.Admit, error) {
	if first := offered.Files[0]; first.Path != filepath.Clean(vm.Guest.Disk) || first.ReadOnly || slices.ContainsFunc(offered.Files[1:], isWritable) {
		return nil, fmt.Errorf("%s has offered other disks than that of %s", vm.Host, vm.Name)
	}
	diskless := vm.Spec
	diskless.Guest.Disk, diskless.Guest.DiskID = "", ""
	return func(_ context.Context, find func(string) string) error {
		return disk.Adopt(l.dirs, find(offered.Files[0].Path), vm.Guest.DiskID, vm.DiskGeneration)
	}, keeper.Admit(diskless, l.dirs)
}

// admitGuest takes what the guest's host has said of its local files, if anything.
func (a *api) admitGuest(vm fleet.VM, needs []byte) error {
	var offered localdisk.Set
	_ = json.Unmarshal(needs, &offered) // most guests have no such files
	if len(offered.Files) == 0 {
		return keeper.Admit(vm.Spec, a.guestDirs)
	}
	admit, err := a.files().expectRunning(vm, offered)
	if err != nil || admit == nil {
		return cmp.Or(err, keeper.Admit(vm.Spec, a.guestDirs))
	}
	return a.disks.CheckRoom(offered)
}

func (a *api) files() localFiles { return localFiles{a.guestDirs, a.domains} }
