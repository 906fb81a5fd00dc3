package audit

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/test/audit/guest/wire"
)

const (
	// guestSilence allows for an emulator on a busy machine, and for comparing two memories in the pause.
	guestSilence = "5s"

	// guestTimeout takes the place of hangTimeout for guests, which are slow to boot and to copy.
	guestTimeout = 3 * time.Minute

	kernelOptions = "console=ttyS0 quiet tsc=reliable no_timer_check cryptomgr.notests pti=off mitigations=off"
)

var guestEpisodes = []string{
	"moves:",
	"drain: copying attack r2h1 0s, paused attack r2h1 0s, committed attack r2h1 0s",
	"move: paused outwait source 0s",
	"move: transferred kill source 300ms, committed kill destination 600ms",
	"move: advertised crash destination 300ms",
	"move: 0s crash source 300ms",
	"scheduled return:",
}

// TestGuests audits Linux guests under QEMU. Each has a disk, and is on one of two tenants'
// networks, which use the same addresses.
func TestGuests(t *testing.T) {
	if !enterLab(t, labPlan{racks: 3}) {
		return
	}
	a := begin(t, scale{memory: 128 << 20, deadline: 20 * time.Second, patience: guestTimeout})
	a.image = buildGuest()
	for _, tenant := range []string{"shop", "rival"} {
		must(ferry(nil, "network", "create", tenant, "--subnet", "10.1.0.0/16", "--subnet6", "fd00:1::/64"))
		a.clients[tenant] = newClient(t, tenant, "r2h0")
	}
	a.create("r0h0", model{tenant: "shop", format: "raw"})
	a.create("r0h1", model{tenant: "shop", format: "qcow2"})
	a.create("r0h0", model{tenant: "rival", format: "qcow2"})
	a.rest()

	defer a.sumUp()
	if a.playAll(guestEpisodes); t.Failed() {
		return
	}
	a.checkLeasesWithoutControlPlane()
	a.judgeNetworks()
	a.judgeDisks()
	if *only == "" && (a.boots == 0 || a.refusals.Load() == 0) {
		t.Errorf("%d guests were booted again and %d attacks refused, and the written episodes call for both", a.boots, a.refusals.Load())
	}
}

// buildGuest makes the initrd, and a place for the disks. That is in memory, so that a
// busy machine's storage cannot stall a move.
func buildGuest() linux.Image {
	dir, program := filepath.Join(home, "guests"), filepath.Join(home, "guest")
	must(os.Mkdir(dir, 0o755))
	must(unix.Mount("tmpfs", dir, "tmpfs", 0, "mode=755"))
	const script = "ip -4 address flush dev eth0; ip address add $virtual/32 dev lo; exec /bin/ferry" // the recipe's name for the program
	return get(linux.Recipe{Ferry: program, Script: script}.Build(filepath.Join(dir, "initrd")))
}

func (v *vm) isGuest() bool { return v.format != "" }

func (v *vm) virtualIP() netip.Addr { return netip.AddrFrom4([4]byte{10, 1, 50, v.ip.As4()[3]}) }

// diskOnHost is the path at which hosts find a guest's disk.
func (v *vm) diskOnHost() string {
	if v.localTo != nil {
		return filepath.Join(ownDrive(), v.name+"."+v.format)
	}
	return guestFile(v.name + "." + v.format)
}

// disk is the path at which the audit finds a guest's disk.
func (v *vm) disk() string {
	if v.localTo != nil {
		return filepath.Join(v.localTo.drive(), filepath.Base(v.diskOnHost()))
	}
	return v.diskOnHost()
}

// ownDrive is where each host sees its own drive, and no other host's.
func ownDrive() string { return filepath.Join(home, "drive") }

func (n *node) drive() string { return ownDrive() + "-" + n.name }

// mountDrive restarts the host's agent with a drive of its own.
func (n *node) mountDrive() {
	n.isolate(`mkdir -p $1 $2; mount --bind $1 $2; echo; exec sleep infinity`, n.drive(), ownDrive())
	n.start()
}

// newGuest makes a guest's disk, and returns the flags that create the guest.
func (v *vm) newGuest(image linux.Image) []string {
	must(qemuImg("create", "-f", v.format, v.disk(), fmt.Sprint(wire.DiskSize)))
	return []string{
		"--max-silence", guestSilence, "--accelerator", "tcg", "--disk", v.diskOnHost(), "--kernel", image.Kernel, "--initrd", image.Initrd,
		"--virtual-ip", v.virtualIP().String(), "--cmdline", fmt.Sprintf("%s vm=%s tenant=%s virtual=%s", kernelOptions, v.name, v.tenant, v.virtualIP()),
	}
}

func qemuImg(args ...string) error {
	if out, err := exec.Command("qemu-img", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("qemu-img %s: %w\n%s", strings.Join(args, " "), err, out)
	}
	return nil
}

// boot starts a lost guest from its disk. /proc has shown that it has no copy.
func (a *audit) boot(name string) {
	a.watch.look(func() { a.watch.vms[name].booted = true })
	if err := ferry(nil, "vm", "start", name); err != nil {
		a.t.Logf("  %v", err)
	}
}

// judgeDisks cuts every guest's power, and then looks on its disk for each write that it confirmed.
func (a *audit) judgeDisks() {
	for _, name := range a.names() {
		a.await(func() error { return ferry(nil, "vm", "stop", "--force", name) })
	}
	confirmed := 0
	for _, v := range a.everyVM {
		history := slices.DeleteFunc(v.client.histories()[v.name], func(r request) bool { return r.values == nil })
		confirmed += len(history)
		if err := onDisk(history, v.readDisk(a.t)); err != nil {
			a.t.Errorf("disk: %s: %v", v.name, err)
		}
	}
	a.t.Logf("%d confirmed writes were looked for on %d disks; guests booted again %d times", confirmed, len(a.everyVM), a.boots)
}

func (v *vm) readDisk(t *testing.T) []byte {
	const onlyLeaks = "exit status 3" // which a power cut may leave
	if v.format == "qcow2" {
		if err := qemuImg("check", "--force-share", v.disk()); err != nil && !strings.Contains(err.Error(), onlyLeaks) {
			t.Errorf("disk: %v", err)
		}
	}
	plain := v.disk() + ".plain"
	defer os.Remove(plain)
	must(qemuImg("convert", "--force-share", "-f", v.format, "-O", "raw", v.disk(), plain))
	return get(os.ReadFile(plain))
}

// onDisk checks that a disk's log has each confirmed request, at the value that its client was told.
func onDisk(confirmed []request, disk []byte) error {
	var ids []uint64
	for bytes := range slices.Chunk(disk, wire.SectorSize) {
		sector := wire.Decode(bytes)
		if len(sector.IDs) == 0 || sector.Before != uint64(len(ids)) {
			break
		}
		ids = append(ids, sector.IDs...)
	}
	for _, r := range confirmed {
		if value := r.values[0]; value > uint64(len(ids)) || ids[value-1] != r.id {
			return fmt.Errorf("write %d was confirmed at %s, and is not among the %d on the disk", value, clock(r.answered), len(ids))
		}
	}
	return nil
}

func TestTheDiskCheck(t *testing.T) {
	confirmed := []request{{id: 7, values: []uint64{1}}, {id: 9, values: []uint64{3}}}
	first := wire.Sector{IDs: []uint64{7, 8}}
	for name, story := range map[string]struct {
		sectors []wire.Sector
		holds   bool
	}{
		"every write is there":       {[]wire.Sector{first, {Before: 2, IDs: []uint64{9, 10}}}, true},
		"the last is lost":           {[]wire.Sector{first, {}}, false},
		"an earlier one is lost":     {[]wire.Sector{{}, {Before: 2, IDs: []uint64{9}}}, false},
		"a second copy overwrote it": {[]wire.Sector{first, {Before: 2, IDs: []uint64{10}}}, false},
	} {
		var disk []byte
		for _, sector := range story.sectors {
			disk = append(disk, sector.Encode()...)
		}
		if err := onDisk(confirmed, disk); story.holds != (err == nil) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
