package libvirt

import (
	"cmp"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

// This file lists what a definition takes from its host. surroundings.go looks each thing up.

// A dependency is one thing of its host that a definition names.
type dependency struct {
	kind dependencyKind
	name string

	mtu    int    // of an interface that sets its own
	format string // of a disk
	isBase bool   // the disk is another's backing file
}

func (d dependency) String() string { return string(d.kind) + " " + d.name }

// A dependencyKind is also the word for it in a refusal. Hosts exchange these, so none may change.
type dependencyKind string

const (
	machineType  dependencyKind = "machine type"
	cpuModel     dependencyKind = "CPU with all the features of"
	deviceModel  dependencyKind = "support in QEMU for"
	hostCPUs     dependencyKind = "CPUs"
	numaNodes    dependencyKind = "NUMA nodes"
	hugePagePool dependencyKind = "pool of huge pages of"

	bridge         dependencyKind = "bridge"
	hostInterface  dependencyKind = "interface"
	virtualNetwork dependencyKind = "active network"
	portGroup      dependencyKind = "port group"
	networkFilter  dependencyKind = "network filter"

	plainFile    dependencyKind = "file"
	directory    dependencyKind = "directory"
	firmware     dependencyKind = "firmware"
	optionROM    dependencyKind = "option ROM"
	readOnlyDisk dependencyKind = "read-only disk"
	writableDisk dependencyKind = "disk"
	secret       dependencyKind = "secret"
)

var fileKinds = []dependencyKind{plainFile, directory, firmware, optionROM, readOnlyDisk, writableDisk}

// deviceModels leads from an attribute of a device to the list of its values in a host's capabilities.
var deviceModels = []struct{ kind, attribute, list string }{
	{"devices/graphics", "type", "graphics type"},
	{"devices/video/model", "type", "video modelType"},
	{"devices/disk/target", "bus", "disk bus"},
	{"devices/rng/backend", "model", "rng backendModel"},
	{"devices/tpm", "model", "tpm model"},
	{"devices/tpm/backend", "type", "tpm backendModel"},
	{"devices/redirdev", "bus", "redirdev bus"},
}

// madeForEachRun matches the directories that libvirt makes as it starts a domain.
var madeForEachRun = regexp.MustCompile(`/libvirt/qemu/(channel/(target/)?)?(domain-)?\d+-[^/]*$`)

// dependenciesOf reads a definition. That of a running domain leaves out its disks and its CPU, for
// which there are stricter checks, and its firmware must fit the memory that QEMU has loaded it into.
func dependenciesOf(definition string, running bool) (all []dependency, err error) {
	add := func(kind dependencyKind, name string) {
		if name != "" {
			all = append(all, dependency{kind: kind, name: name})
		}
	}
	addDirectoryOf := func(path string) {
		if dir := filepath.Dir(path); filepath.IsAbs(path) && !madeForEachRun.MatchString(dir) {
			add(directory, dir)
		}
	}
	addLoaded := func(kind dependencyKind, path string) {
		if !running {
			kind = plainFile
		}
		add(kind, path)
	}
	_, err = vet.Walk(definition, func(p vet.Part) {
		for _, model := range deviceModels {
			if p.Kind == model.kind {
				add(deviceModel, model.list+" "+p.Get(model.attribute))
			}
		}
		switch p.Kind {
		case "os/type":
			add(machineType, p.Get("machine"))
		case "cpu/model":
			if !running {
				add(cpuModel, p.Text())
			}
		case "vcpu", "cputune/vcpupin", "cputune/emulatorpin", "cputune/iothreadpin":
			add(hostCPUs, p.Get("cpuset"))
		case "numatune/memory", "numatune/memnode":
			add(numaNodes, p.Get("nodeset"))
		case "devices/memory/source/nodemask":
			add(numaNodes, p.Text())
		case "memoryBacking/hugepages":
			add(hugePagePool, hugePageSize(p.Child("page")).String())
		case "memoryBacking/hugepages/page":
			add(hugePagePool, hugePageSize(p).String())

		case "devices/interface":
			all = append(all, linkOf(p)...)
		case "devices/interface/filterref":
			add(networkFilter, p.Get("filter"))
		case "devices/graphics/listen":
			add(virtualNetwork, p.Get("network"))

		case "os/kernel", "os/initrd", "devices/rng/backend":
			add(plainFile, p.Text())
		case "sysinfo/entry":
			add(plainFile, p.Get("file"))
		case "blkiotune/device/path":
			if path := filepath.Clean(p.Text()); strings.HasPrefix(path, "/dev/") { // package vet lets any text pass
				add(plainFile, path)
			}
		case "os/loader":
			addLoaded(firmware, p.Text())
		case "devices/interface/rom":
			addLoaded(optionROM, p.Get("file"))
		case "os/nvram":
			add(plainFile, p.Get("template"))
			addDirectoryOf(cmp.Or(p.Child("source").Get("file"), p.Text()))
		case "devices/serial":
			if kind := p.Get("type"); kind == "file" || kind == "unix" {
				addDirectoryOf(p.Child("source").Get("path"))
			}
			addDirectoryOf(p.Child("log").Get("file"))
		case "devices/filesystem/source":
			add(directory, p.Get("dir"))
		case "devices/disk":
			if source := p.Child("source"); !running && source.Get("startupPolicy") != "optional" {
				kind := writableDisk
				if p.Child("readonly").Exists() {
					kind = readOnlyDisk
				}
				if path := cmp.Or(source.Get("file"), source.Get("dev")); path != "" {
					all = append(all, dependency{kind: kind, name: path, format: p.Child("driver").Get("type"), isBase: !p.Child("target").Exists()})
				}
			}
		case "devices/tpm/backend/encryption":
			add(secret, p.Get("secret"))
		}
		if strings.HasSuffix(p.Kind, "/secret") {
			add(secret, cmp.Or(p.Get("uuid"), p.Get("usage")))
		}
	})
	return all, err
}

// linkOf returns what one of a domain's interfaces is plugged into.
func linkOf(card vet.Part) []dependency {
	source := card.Child("source")
	mtu, _ := strconv.Atoi(card.Child("mtu").Get("size")) // most set none
	switch card.Get("type") {
	case "bridge":
		return []dependency{{kind: bridge, name: source.Get("bridge"), mtu: mtu}}
	case "direct":
		return []dependency{{kind: hostInterface, name: source.Get("dev"), mtu: mtu}}
	case "network":
		links := []dependency{{kind: virtualNetwork, name: source.Get("network"), mtu: mtu}}
		if group := source.Get("portgroup"); group != "" {
			links = append(links, dependency{kind: portGroup, name: source.Get("network") + "/" + group})
		}
		return links
	}
	return nil
}
