package agent

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/agent/localdisk"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file tells the planner of local disks, and of the drives that hold them.

// withDisks has the plan take local disks for more cold pages, which do not compress.
func withDisks(p precopy.Profile, disks fleet.Bytes) precopy.Profile {
	if ratio := p.Compression.Ratio; ratio > 1 && disks > 0 {
		p.Compression.Ratio = float64(p.NonZero+disks) / (float64(p.NonZero)/ratio + float64(disks))
	}
	p.NonZero += disks
	return p
}

// localDisksOf returns nil for a set without a file that its VM writes.
func (a *api) localDisksOf(set localdisk.Set) *agentv1.LocalDisks {
	if !set.HasDisk() {
		return nil
	}
	known, _ := a.disks.Find(set.ID)
	return &agentv1.LocalDisks{Size: int64(set.Allocated()), CameFrom: known.CameFrom, Drive: a.driveFor(set)}
}

func (a *api) driveFor(set localdisk.Set) *agentv1.Drive {
	d := a.disks.DriveFor(set)
	return &agentv1.Drive{
		Id: d.ID, Free: int64(d.Free), Needs: int64(d.Needs), Has: int64(d.Has),
		ReadRate: float64(d.Read), WriteRate: float64(d.Write), FlushNs: int64(d.Flush),
	}
}

// describeStopped leaves out the VMs whose disks would not move.
func (a *api) describeStopped(ctx context.Context, names []string) map[string]*agentv1.LocalDisks {
	all := map[string]*agentv1.LocalDisks{}
	for _, name := range names {
		if record, err := a.records.Read(ctx, name); err == nil && record.VM.DisksID() != "" {
			if set, _, err := a.describeDisks(ctx, record.VM); err == nil && set.HasDisk() {
				all[name] = a.localDisksOf(set)
			} else if set.HasDisk() || errors.Is(err, domain.ErrTransient) {
				all[name] = &agentv1.LocalDisks{} // they cannot move, and a dry run will ask why
			}
		}
	}
	return all
}

// drivesFor takes what the hosts of some VMs have said that they need. It leaves out a VM whose disk this host sees already.
func (a *api) drivesFor(needs map[string][]byte, obstacles map[string]string) map[string]*agentv1.Drive {
	drives := map[string]*agentv1.Drive{}
	for name, text := range needs { // any order
		var domain libvirt.Needs
		if json.Unmarshal(text, &domain) == nil && domain.Type != "" {
			text = domain.Sends
		}
		var set localdisk.Set
		if json.Unmarshal(text, &set) == nil && set.HasDisk() && obstacles[name] == "" && a.disks.CheckRoom(set) == nil {
			drives[name] = a.driveFor(set)
		}
	}
	return drives
}
