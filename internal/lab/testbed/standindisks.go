package testbed

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/standin/guest"
)

// standinDisks returns the directory in which the lab writes stand-ins' disks, and that in which hosts read them.
func (b *Testbed) standinDisks() (write, read string) {
	if b.HasStorageNode() {
		return b.SharedDisksSource(), b.DomainDisksDir()
	}
	return layout.SharedDisks, layout.SharedDisks
}

// standinDisk is the path by which hosts know a stand-in's disk, or empty if it has none.
func (b *Testbed) standinDisk(vm scenario.VM) string {
	if vm.Group.Fill.Disk == 0 || b.Scenario.Fleet.Modelled {
		return ""
	}
	_, dir := b.standinDisks()
	return filepath.Join(dir, vm.Name+".raw")
}

func (b *Testbed) writeStandinDisks() error {
	dir, _ := b.standinDisks()
	return wait.Each(b.Scenario.VMs(), func(vm scenario.VM) error {
		spec := b.specOf(vm)
		if spec.Workload.Disk == "" {
			return nil
		}
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return err
		}
		file, err := os.Create(filepath.Join(dir, filepath.Base(spec.Workload.Disk)))
		if err != nil {
			return err
		}
		return errors.Join(guest.WriteDisk(file, spec.Name, spec.Workload, spec.Memory), file.Close())
	})
}
