package test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/system/must"
)

// This file writes and checks the disks of a history's domain. A wide history has two more, which come
// and go. They are on SCSI, which needs no guest to unplug them.

const networkDisk = "sdb"

var (
	fixedDisks = []string{"vda", "vdb"}
	looseDisks = []string{"sda", networkDisk}

	// historyDevices has QEMU's name for each.
	historyDevices = map[string]string{
		"vda": "/machine/peripheral/virtio-disk0/virtio-backend", "vdb": "/machine/peripheral/virtio-disk1/virtio-backend",
		"sda": "scsi0-0-0-0", "sdb": "scsi0-0-0-1",
	}

	// historyPorts are those of the network disk's servers, which all have an image of the same name.
	historyPorts = []string{"10901", "10902", "10903"}
)

func networkDiskXML(port string) string {
	return "<disk type='network'><driver type='raw'/><target dev='sdb' bus='scsi'/><source protocol='nbd' name='db'><host name='127.0.0.1' port='" + port + "'/></source></disk>"
}

// makeLooseDisks returns their devices.
func (h *history) makeLooseDisks() string {
	h.here.sh("qemu-img create -q -f qcow2 %s/sda.0 4M", h.shared)
	for _, port := range historyPorts {
		h.here.sh("truncate -s 4M %s/served.%s", h.behind, port)
		h.ferry("allow", "nbd://127.0.0.1:"+port)
	}
	h.serve(h.here)
	h.serve(h.there)
	return "<controller type='scsi' model='virtio-scsi'/>" + networkDiskXML(historyPorts[0]) +
		strings.Replace(diskXML(h.shared+"/sda.0", "qcow2", "sda", ""), "virtio", "scsi", 1)
}

// serve gives a host that has booted its own way to each server's image.
func (h *history) serve(on *libvirtHost) {
	for _, port := range historyPorts {
		if h.isWide {
			on.sh("qemu-nbd --fork -t -e 8 -b 127.0.0.1 -p %s -x db --image-opts driver=raw,file.locking=off,file.filename=%s/served.%[1]s >/dev/null 2>&1", port, h.behind)
		}
	}
}

// drivesOf has the disks of a definition that the test writes, by target.
func (h *history) drivesOf(definition string) map[string]libvirtxml.DomainDisk {
	var domain libvirtxml.Domain
	must.Do(h.t, domain.Unmarshal(definition))
	drives := map[string]libvirtxml.DomainDisk{}
	for _, drive := range domain.Devices.Disks {
		if historyDevices[drive.Target.Dev] != "" {
			drives[drive.Target.Dev] = drive
		}
	}
	return drives
}

// cell is the arguments with which qemu-io writes or checks the number of a disk's nth write.
func cell(n int) string { return fmt.Sprintf("-P %d %d 512", n%255+1, (1+n%cells)<<16) }

// latest is cell for the place that every step writes, as a file system does its journal. Without it, an
// overlay that has been committed would by luck show the later writes to its base.
func latest(n int) string { return fmt.Sprintf("-P %d 0 512", n%255+1) }

func (h *history) write() {
	h.step++
	var orders []string
	for disk, drive := range h.drivesOf(h.here.sh("virsh dumpxml db --migratable")) {
		h.writes[disk]++
		h.lastDrives[disk] = drive
		for _, order := range []string{"write " + cell(h.writes[disk]), "write " + latest(h.writes[disk]), "flush"} {
			orders = append(orders, fmt.Sprintf(`qemu-monitor-command db --hmp 'qemu-io -d %s "%s"'`, historyDevices[disk], order))
		}
	}
	if said := h.here.sh("virsh \"$(cat <<'END'\n%s\nEND\n)\"", strings.Join(orders, ";")); said != "" {
		h.t.Fatalf("QEMU has not written after %q: %s", h.story, said)
	}
}

// hasAllWrites reads the disks of a definition through the backing files that it names.
func (h *history) hasAllWrites(on *libvirtHost, definition string) bool {
	script := ""
	for disk, drive := range h.drivesOf(definition) {
		last := h.writes[disk]
		reads := fmt.Sprintf("-c 'read -q %s'", latest(last))
		for n := max(1, last-cells+1); n <= last; n++ {
			reads += fmt.Sprintf(" -c 'read -q %s'", cell(n))
		}
		script += fmt.Sprintf("qemu-io -Ur %s 'json:%s'\n", reads, must.Get(json.Marshal(h.chainOf(drive.Source, drive.BackingStore))))
	}
	return on.succeeds("%s", script)
}

// topOf is empty if the definition lacks the disk.
func (h *history) topOf(definition, disk string) string {
	return h.fileOf(h.drivesOf(definition)[disk].Source)
}

func (h *history) fileOf(source *libvirtxml.DomainDiskSource) string {
	switch {
	case source != nil && source.File != nil:
		return source.File.File
	case source != nil && source.Network != nil:
		return h.behind + "/served." + source.Network.Hosts[0].Port
	}
	return ""
}

func (h *history) chainOf(source *libvirtxml.DomainDiskSource, below *libvirtxml.DomainDiskBackingStore) map[string]any {
	if h.fileOf(source) == "" {
		return nil
	}
	node := map[string]any{"driver": "qcow2", "file": map[string]string{"driver": "file", "filename": h.fileOf(source)}}
	if source.Network != nil {
		node["driver"] = "raw"
	} else if below != nil {
		node["backing"] = h.chainOf(below.Source, below.BackingStore)
	}
	return node
}

// snapshot leaves out the network disk.
func (h *history) snapshot(disks ...string) bool {
	specs := ""
	for disk := range strings.FieldsSeq(h.here.sh("virsh domblklist db | grep -Eo '^ [sv]d.'")) {
		if slices.Contains(disks, disk) && disk != networkDisk {
			specs += fmt.Sprintf(" --diskspec %s,file=%s/%[1]s.%[3]d", disk, h.shared, h.step)
		} else {
			specs += " --diskspec " + disk + ",snapshot=no"
		}
	}
	return h.here.succeeds("virsh snapshot-create-as db --disk-only --no-metadata %s", specs)
}

// copyDisk takes the network disk to another of its servers.
func (h *history) copyDisk(disk string) bool {
	if disk != networkDisk {
		return h.here.succeeds("virsh blockcopy db %s %s/%[1]s.%[3]d --format qcow2 --transient-job --wait", disk, h.shared, h.step)
	}
	now := slices.Index(historyPorts, h.lastDrives[disk].Source.Network.Hosts[0].Port)
	port := historyPorts[(now+1+h.dice.IntN(len(historyPorts)-1))%len(historyPorts)]
	return h.here.succeeds("virsh blockcopy db %s --xml /dev/stdin --reuse-external --transient-job --wait <<'END'\n%s\nEND", disk, networkDiskXML(port))
}

// plugOrUnplug detaches a loose disk, or attaches the image that it had last.
func (h *history) plugOrUnplug(disk string) bool {
	scope, drive := h.pick("--live", "--config", "--persistent", "--persistent"), h.lastDrives[disk]
	return h.here.succeeds("virsh detach-disk db %s %s || virsh attach-device db /dev/stdin %[2]s <<'END'\n%s\nEND", disk, scope, must.Get(drive.Marshal()))
}
