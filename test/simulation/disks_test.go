package simulation

import (
	"fmt"
	"maps"
	"slices"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
)

// In these runs every VM has a local disk, and many are stopped.

const ruleDisks rule = "disks"

// Seeds from diskSeeds on stand for these runs.
const diskSeeds = 16_000_000_000

var (
	diskCommands = []*kind{
		{6, (*world).drain},
		{1, (*world).prepareDrain},
		{5, (*world).returnVMs},
		{3, (*world).undrain},
		{1, (*world).cordon},
		{2, (*world).uncordon},
		{2, (*world).moveVM},
		{1, (*world).cancel},
		{1, (*world).pauseOrResume},
		{4, (*world).checkHost},
		{6, (*world).stopOrStartVM},
		{3, (*world).stopVM},
		{1, (*world).markDownOrUp},
		{1, (*world).recoverVMs},
	}
	diskFaults = []*kind{
		{1, (*world).killLeader},
		{1, (*world).cutController},
		{1, (*world).troubleStore},
		{2, (*world).restoreStore},
		{1, (*world).restoreDriveWithStore},
		{1, (*world).killAgent},
		{1, (*world).cutPower},
		{1, (*world).cutHost},
		{3, (*world).ambushNextDisk},
	}
)

func drawLocalDisks(seed int) script {
	d := newDice(uint64(seed), 1)
	s := script{seed: seed, racks: 3, steps: []step{{kind: &kind{do: (*world).createVMsWithDisks}, choice: d.Uint64()}}}
	some := []*kind{patience, patience}
	for _, k := range slices.Concat(diskCommands, diskFaults) {
		if slices.Contains(diskCommands, k) || d.oneIn(2) {
			some = append(some, slices.Repeat([]*kind{k}, k.weight)...)
		}
	}
	for range stepsPerRun - 1 {
		s.steps = append(s.steps, step{kind: pick(d, some...), wait: pick(d, waits...), choice: d.Uint64()})
	}
	return s
}

type diskBook struct {
	written  map[string]int       // by VM: the version that has all its writes
	repaired []string             // the VMs whose old copy an operator has deleted
	ambush   func(from, to *host) // strikes as the next stopped VM's disk leaves
}

func pathOfDisk(vm string) string { return "/disks/" + vm + ".raw" }

// createVMsWithDisks makes only as many as fit on one host, so that each can always boot beside its disk.
func (w *world) createVMsWithDisks(d dice) {
	w.written = map[string]int{}
	for i := range int(hostMemory / smallVM) {
		name, h := fmt.Sprint("vm", i), w.hosts[min(d.IntN(len(w.hosts)), d.IntN(len(w.hosts)))]
		w.written[name], h.disks[name] = 1, diskCopy{version: 1}
		spec := &ferryv1.Spec{Name: name, Memory: int64(smallVM), Hypervisor: &ferryv1.Spec_Qemu{Qemu: &ferryv1.Qemu{Cpus: 1, Disk: pathOfDisk(name)}}}
		if _, r := tell(w, ferryv1.FerryServiceClient.CreateVMs, &ferryv1.CreateVMsRequest{Vms: []*ferryv1.NewVM{{Spec: spec, At: h.Name}}}); !r.done() {
			w.fail(ruleDisks, "%s cannot be created: %v", name, r.err)
		}
	}
	w.takeBackup()
}

// writeDisk is told of each copy as it begins to run. Its guest writes at once.
func (w *world) writeDisk(h *host, vm string) {
	d := h.disks[vm]
	switch latest, hasDisk := w.written[vm]; {
	case !hasDisk:
	case d.version != latest:
		w.fail(ruleDisks, "%s runs on %s with version %d of its disk, and has written version %d", vm, h.Name, d.version, latest)
	default:
		d.version++
		w.written[vm], h.disks[vm] = d.version, d
	}
}

// ambushNextDisk aims a fault at the few milliseconds in which a stopped VM's disk changes hands.
func (w *world) ambushNextDisk(d dice) {
	w.ambush = func(from, to *host) {
		h, n := pick(d, from, to), w.likelyLeader()
		switch d.IntN(4) {
		case 0:
			w.strike(d, n.name+" is killed", func() { n.process.kill() }, n.start)
		case 1:
			w.cutPowerOf(d, h)
		case 2:
			w.raise(d, h.Name+" is cut off from the controllers", &h.cutFromControllers)
		default:
			w.raise(d, "the store is down", &w.store.down)
		}
	}
}

func (w *world) noteDiskLeaves(from, to *host) {
	if strike := w.ambush; strike != nil {
		w.ambush = nil
		strike(from, to)
	}
}

func (w *world) saveDrives() map[string]map[string]diskCopy {
	drives := map[string]map[string]diskCopy{}
	for _, h := range w.hosts {
		drives[h.Name] = maps.Clone(h.disks)
	}
	return drives
}

// restoreDriveWithStore brings back a host's live copies of the disks that have since left it. It spares
// the host's other disks, whose writes the fault itself would lose.
func (w *world) restoreDriveWithStore(d dice) {
	h := pick(d, w.hosts...)
	w.strike(d, "the store and the drive of "+h.Name+" are restored", func() { w.store.down++ }, func() {
		h.powerOff()
		for vm, old := range fleet.InOrder(w.backup.drives[h.Name]) {
			if old.isVisible() && old.version < w.written[vm] && h.disks[vm].label.MayDelete() {
				w.count("old disks that come back")
				w.note("%s: the disk of %s is back at version %d", h.Name, vm, old.version)
				h.disks[vm] = old
			}
		}
		h.powerOn()
		for _, n := range w.nodes[:pick(d, 0, len(w.nodes))] {
			w.note("%s loses its disk", n.name)
			n.process.kill()
			n.hosts, n.records = nil, nil
			n.start()
		}
		w.store.down--
		w.beginAgain(w.backup)
	})
}

// hasOldDisk reports whether a restored drive has an old copy of the VM's disk, which keeps the VM from that host.
func (w *world) hasOldDisk(h *host, vm string) bool {
	return h.disks[vm].isVisible() && h.disks[vm].version < w.written[vm]
}

func (w *world) hasOldDiskAnywhere(vm string) bool {
	return slices.ContainsFunc(w.hosts, func(h *host) bool { return w.hasOldDisk(h, vm) })
}

// checkDisksAreSettled is told of each host that is called safe. Another drain may still take a stopped VM
// from a safe host: a power cut then keeps that VM waiting for the host, as it would have anyway.
func (w *world) checkDisksAreSettled(answer string, h *host) {
	for vm, d := range fleet.InOrder(h.disks) {
		if d.label.AwaitsPeer() && !h.off && (d.label.State != handover.DiskLeaving || w.handedOver[d.label.Move]) {
			w.fail(ruleSafe, "%s says safe, and the disk of %s on %s is %v", answer, vm, h.Name, d.label)
		}
	}
}

// startVMsWithDisks fails until every VM that the ledger has runs, and its disk has settled.
func (w *world) startVMsWithDisks() error {
	list, r := ask(w, ferryv1.FerryServiceClient.ListVMs, &ferryv1.ListVMsRequest{})
	err := r.err
	for _, vm := range list.GetVms() {
		if name := vm.Spec.Name; vm.State == ferryv1.InDoubt {
			_, r = tell(w, ferryv1.FerryServiceClient.RecoverVM, &ferryv1.RecoverVMRequest{Name: name, Boot: true})
		} else if vm.State != ferryv1.Running {
			_, r = tell(w, ferryv1.FerryServiceClient.StartVMs, w.repairAndStart(name))
		} else {
			continue
		}
		err = fmt.Errorf("%s is %s: %v", vm.Spec.Name, vm.State, r.err)
	}
	for _, h := range w.hosts {
		for vm, d := range fleet.InOrder(h.disks) {
			if d.label.AwaitsPeer() {
				err = fmt.Errorf("the disk of %s on %s is %v", vm, h.Name, d.label)
			}
		}
	}
	return err
}

// repairAndStart does what the manual says of an old copy on a restored drive, if the VM has one.
func (w *world) repairAndStart(vm string) *ferryv1.StartVMsRequest {
	start := &ferryv1.StartVMsRequest{Names: []string{vm}}
	for _, h := range w.hosts {
		if w.hasOldDisk(h, vm) {
			if _, r := tell(w, ferryv1.FerryServiceClient.StartVMs, start); !r.done() {
				w.count("old disks that do not boot")
				delete(h.disks, vm)
				w.repaired = append(w.repaired, vm)
			}
		}
	}
	for _, h := range w.hosts {
		if slices.Contains(w.repaired, vm) && h.disks[vm].isVisible() {
			start.At, start.NewDisk = h.Name, true
		}
	}
	return start
}
