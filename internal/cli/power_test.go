package cli

import (
	"context"
	"encoding/json"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

func (a listAgent) ShutDown(ctx context.Context, req *connect.Request[agentv1.ShutDownRequest]) (*connect.Response[agentv1.ShutDownResponse], error) {
	if first, set := a.rig.onPowerButton.LoadAndDelete(req.Msg.Vm); set {
		first.(func())()
	}
	if _, err := a.held(); err != nil {
		return nil, err
	}
	if req.Msg.Term == nil {
		a.rig.Error("a request to shut a VM down names no term")
	}
	if a.holds(req.Msg.Vm) {
		a.rig.hold(a.host, req.Msg.Vm, nil)
		a.rig.editRecord(req.Msg.Vm, func(vm *fleet.VM) { vm.Stopped = true })
	}
	if then, set := a.rig.onShutDown.LoadAndDelete(req.Msg.Vm); set {
		then.(func())()
	}
	return connect.NewResponse(&agentv1.ShutDownResponse{}), nil
}

func (a listAgent) ConfirmAbsent(_ context.Context, req *connect.Request[agentv1.ConfirmAbsentRequest]) (*connect.Response[agentv1.ConfirmAbsentResponse], error) {
	if first, set := a.rig.onConfirmAbsent.LoadAndDelete(req.Msg.Vm); set {
		first.(func())()
	}
	_, err := a.held()
	if a.holds(req.Msg.Vm) {
		err = connect.NewWireError(connect.CodeFailedPrecondition, errors.New("the VM runs here"))
	}
	if _, launching := a.rig.launching.Load(req.Msg.Vm); launching {
		err = connect.NewWireError(connect.CodeFailedPrecondition, errors.New("the VM is being launched here"))
	}
	return connect.NewResponse(&agentv1.ConfirmAbsentResponse{}), err
}

// IdentifyDisk finds one device under every path in /dev, and each host's own file under any other.
func (a listAgent) IdentifyDisk(_ context.Context, req *connect.Request[agentv1.IdentifyDiskRequest]) (*connect.Response[agentv1.IdentifyDiskResponse], error) {
	id := "file-on-" + a.host
	if strings.HasPrefix(a.rig.record(req.Msg.Vm).Guest.Disk, "/dev/") {
		id = fleet.DevicePrefix + "1"
	}
	return connect.NewResponse(&agentv1.IdentifyDiskResponse{Id: id}), nil
}

// InspectDisk finds no layers, unless a test has an answer.
func (a listAgent) InspectDisk(_ context.Context, req *connect.Request[agentv1.InspectDiskRequest]) (*connect.Response[agentv1.InspectDiskResponse], error) {
	if inspect, set := a.rig.onInspect.Load(req.Msg.Vm); set {
		layers := []*agentv1.DiskLayer{inspect.(func() *agentv1.DiskLayer)()}
		if backing, set := a.rig.backingFiles.Load(req.Msg.Vm); set {
			layers = append(layers, backing.(*agentv1.DiskLayer))
		}
		return connect.NewResponse(&agentv1.InspectDiskResponse{Layers: layers}), nil
	}
	return connect.NewResponse(&agentv1.InspectDiskResponse{}), nil
}

func (a listAgent) Probe(_ context.Context, req *connect.Request[agentv1.ProbeRequest]) (*connect.Response[agentv1.ProbeResponse], error) {
	if answer := a.rig.probeAnswer.Load(); answer != nil {
		return connect.NewResponse((*answer)(req.Msg)), nil
	}
	if probe, set := a.rig.onProbe.Load(a.host); set {
		answers, err := probe.(func() (bool, error))()
		return connect.NewResponse(&agentv1.ProbeResponse{Answered: slices.Repeat([]bool{answers}, len(req.Msg.Addrs))}), err
	}
	return nil, connect.NewError(connect.CodeUnimplemented, nil) // the rig has no network
}

func (a listAgent) holds(vm string) bool {
	a.rig.mu.Lock()
	defer a.rig.mu.Unlock()
	return a.rig.copies[a.host][vm] != nil
}

func TestAStoppedVMKeepsItsAddressesAndGivesUpItsRoom(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, createDB+" --memory 1GiB")
	before := r.record("db")
	for range 2 {
		r.expect(0, "vm stop db", "stopped")
	}
	r.expect(3, "recover db --boot", "ferry vm start db")
	for range 2 {
		r.expect(0, "vm start db", "r0h0", "running")
	}
	r.expect(3, "vm start db --at r1", "ferry move db --to r1")
	r.expect(0, "vm reboot db", "r0h0", "running")

	r.expect(0, "vm stop db")
	r.expect(0, "vm create web --at r0h0 --memory 1GiB")
	r.expect(3, "vm start db --at r0h0", "db needs 1GiB")
	r.expect(0, "vm start db", "r0h1", "running")
	r.wantBoots("db@r0h0 db@r0h0 db@r0h0 web@r0h0 db@r0h1")
	r.wantRebooted(before)
}

func TestAVMStartsElsewhereOnlyOnceItCannotBeRunning(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, createDB)
	r.expect(0, "vm create web --at r0h0")
	r.expect(0, "vm stop db")
	r.setDead("r0h0", true)
	r.expect(3, "vm start db --at r1", "ferry host down r0h0")
	r.expect(3, "vm start web --at r1 --fenced", "ferry host down r0h0")

	r.expect(0, "host down r0h0")
	r.expect(0, "vm start db --at r1", "r1h0", "running")
	r.expect(3, "vm start web --at r1", "may still be running", "--fenced")
	r.expect(0, "vm start web --at r1 --fenced", "r1h0", "running")
	r.wantBoots("db@r0h0 web@r0h0 db@r1h0 web@r1h0")
}

func TestAVMThatIsInDoubtOrRunsDespiteItsRecordIsNotStarted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, createDB)
	r.editRecord("db", func(vm *fleet.VM) { vm.Stopped = true })
	r.expect(3, "vm start db --at r1")

	r.editRecord("db", func(vm *fleet.VM) { vm.Stopped = false })
	r.leaveInDoubt("db")
	r.expect(0, "host down r1h0")
	r.expect(3, "vm start db --fenced", "in doubt")
	r.expect(3, "vm stop db", "in doubt")
	r.wantBoots("db@r0h0")
}

func TestALostVMCanBeStoppedOrStartedOffItsCordonedHost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --count 2 --at r0h0")
	r.hold("r0h0", "web-0", nil)
	r.hold("r0h0", "web-1", nil)
	r.expect(0, "cordon r0")
	r.expect(0, "vm stop web-0", "stopped")
	r.expect(0, "vm start web-1", "r1h0", "running")

	r.expect(0, "cordon r1")
	r.expect(3, "vm reboot web-1", "was left running")
}

func TestAVMKeepsTheDiskOfItsFirstBootUntilItIsGivenANewOne(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for _, step := range []struct {
		command string
		want    fleet.DiskID
	}{
		{"vm create db --at r0h0 --disk /d", "file-on-r0h0"},
		{"vm create db --at r0h0 --disk /d", "file-on-r0h0"},
		{"vm start db --at r1h0", "file-on-r0h0"},
		{"vm start db --at r1h0 --new-disk", "file-on-r1h0"},
	} {
		r.expect(0, step.command)
		r.expect(0, "vm stop db")
		if got := r.record("db").Guest.DiskID; got != step.want {
			t.Errorf("after %s the disk is %q", step.command, got)
		}
	}
}

// These agents take no locks, as if the storage had lost them all.
func TestABlockDeviceIsNotGivenToASecondVM(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0 --disk /dev/sda")
	r.expect(3, "vm create web --at r1h0 --disk /dev/sdb", "is in use by the VM db")
	r.expect(0, "vm delete db")
	r.expect(0, "vm create web --at r0h1 --disk /dev/sdb")
	r.wantBoots("db@r0h0 web@r0h1")
}

// The host may only be cut off, from the lock file too, and still have its path to the device.
func TestABlockDeviceIsNotFreedWhileItsVMMayStillRun(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0 --disk /dev/sda")
	r.expect(0, "vm create file --at r0h0 --disk /d")
	r.setDead("r0h0", true)
	r.expect(0, "host down r0h0")
	r.expect(0, "vm delete file")
	r.expect(3, "vm delete db", "/dev/sda", "--fenced")
	r.expect(3, "vm create web --at r1h0 --disk /dev/sda", "is in use by the VM db")
	r.expect(0, "vm delete db --fenced")
	r.expect(0, "vm create web --at r1h0 --disk /dev/sda")
}

func TestShowGivesTheCommandThatCreatesTheSameVM(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for _, flags := range []string{
		"--memory 5124KiB --dirty-rate 1.5MB/s --pattern zipf --working-set 0.25 --group web --spread-racks --max-silence 1.5s",
		"--kernel /k --initrd /i --cmdline quiet --disk /d --cpus 3 --device pvpanic --device virtio-rng-pci --accelerator tcg --tenant acme --max-slowdown 0",
		"--interface veth0 --at r1h0",
	} {
		r.expect(0, "vm create one "+flags)
		before := r.record("one")
		var shown struct{ Create []string }
		must.Do(t, json.Unmarshal([]byte(r.expect(0, "vm show one --json")), &shown))
		r.expect(0, "vm show one", "To create it again", before.MAC.String())
		r.expect(0, "vm delete one")
		r.expect(0, strings.Join(shown.Create[1:], " "))
		after := r.record("one")
		after.Signed = before.Signed // each VM has its own
		if after.Spec != before.Spec {
			t.Errorf("%v\ncreated %+v\nand not %+v", shown.Create, after.Spec, before.Spec)
		}
		r.expect(0, "vm delete one")
	}
}

func TestADrainReassignsStoppedVMsWithoutStartingThem(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --count 3 --at r0h0")
	r.expect(0, "vm stop web")
	r.expect(3, "move web-0 --to r1h0", "ferry vm start web-0 --at r1h0")
	r.expect(0, "drain r0h0 --exclude r0h1", "safe to power off")
	for _, name := range []string{"web-0", "web-1", "web-2"} {
		if vm := r.record(name); vm.Host != "r1h0" || !vm.Stopped {
			t.Errorf("after the drain: %+v", vm)
		}
	}
	r.expect(3, "vm start web-0 --at r0h0")
	r.expect(0, "vm start web-0", "r1h0", "running")

	// The store refuses too, whatever a controller that is out of date may try.
	entry := must.Get(r.ledger.VM(t.Context(), "web-1"))
	back := entry.VM
	back.Host = "r0h0"
	back.Stopped = false
	if _, swapped, err := r.ledger.Swap(t.Context(), entry, back); swapped || err == nil {
		t.Error("the store let a stopped VM start on a host that is safe to power off")
	}
}

func TestAReturnBringsStoppedVMsHomeWithoutStartingThem(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --count 2 --at r0h0")
	r.expect(0, "vm stop web")
	r.expect(0, "drain r0h0 --exclude r0h1", "safe to power off")
	r.expect(0, "vm start web-1 --at r0h1") // by hand, so it has no home any more
	r.expect(0, "undrain r0h0 --return", "back home, and still stopped: web-0")
	if vm := r.record("web-0"); vm.Host != "r0h0" || !vm.Stopped {
		t.Errorf("after the return: %+v", vm)
	}
	if vm := r.record("web-1"); vm.Host != "r0h1" {
		t.Errorf("the return has taken a VM that was placed by hand: %+v", vm)
	}
}

// A backup may say that a VM is stopped, or on a host that lacks it, although the VM has since
// been started on a host that is now cut off.
func TestARestoredRecordStartsNoVMBesideAHostThatWasDeclaredDown(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create web --count 2 --at r0h0")
	r.expect(0, "vm stop web-0")
	r.hold("r0h0", "web-1", nil)
	r.register(fleet.Host{Name: contradictedHost, Rack: "r2", Addr: netip.MustParseAddr("127.0.0.99")})
	r.setDead(contradictedHost, true)
	r.expect(0, "host down "+contradictedHost)
	for _, name := range []string{"web-0", "web-1"} {
		r.editRecord(name, func(vm *fleet.VM) { vm.Incarnation = "before the restore" })
		r.expect(3, "vm start "+name, contradictedHost, "--fenced")
	}
	r.expect(3, "vm create web --count 2 --at r0h0", "--fenced")
	r.expect(3, "recover web-1 --boot", "--fenced")
	r.expect(0, "recover web-1 --boot --fenced")
	r.expect(0, "vm stop web-1")

	r.expect(0, "drain r0h0") // which must not pass the record off as current
	r.expect(3, "vm start web-0", "--fenced")
	r.expect(0, "vm start web-0 --fenced", "running")
}

// Another VM takes the image, through a link, just after the host has read its marks.
func TestAnImageThatIsTakenWhileItIsInspectedIsNotTakenForATwin(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h1 --disk /d")
	r.onInspect.Store("web", func() *agentv1.DiskLayer {
		r.editRecord("db", func(vm *fleet.VM) { vm.Guest.DiskID = "file-on-r0h0.AAAAAAAAAAAAAAAA" })
		return &agentv1.DiskLayer{Path: "/link", Fingerprint: "file-on-r0h0"}
	})
	r.expect(3, "vm create web --at r0h0 --disk /link", "is in use by the VM db")
}

func (a listAgent) TryPaths(context.Context, *connect.Request[agentv1.TryPathsRequest]) (*connect.Response[agentv1.TryPathsResponse], error) {
	_, err := a.held()
	return connect.NewResponse(&agentv1.TryPathsResponse{}), err
}

// ShowDisks finds every disk on shared storage.
func (listAgent) ShowDisks(context.Context, *connect.Request[agentv1.ShowDisksRequest]) (*connect.Response[agentv1.ShowDisksResponse], error) {
	return connect.NewResponse(&agentv1.ShowDisksResponse{Visible: true}), nil
}
