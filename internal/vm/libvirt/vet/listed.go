package vet

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// This file lists what a definition may have. Left out are the parts that run a program, give the
// guest a piece of its host, or have QEMU connect from the host's own network.

// listed has the kinds of element that may appear. A kind that ends in /* stands for all within it too.
var listed = strings.Fields(`
	name uuid hwuuid genid title description
	maxMemory memory currentMemory memoryBacking/* memtune/* numatune/* blkiotune/* resource/*
	vcpu vcpus/* iothreads iothreadids/* defaultiothread cputune/* cpu/* features/* clock/* perf/* pm/*
	on_poweroff on_reboot on_crash on_lockfailure sysinfo/*
	seclabel seclabel/label seclabel/imagelabel

	os os/type os/firmware/* os/loader os/nvram os/nvram/source os/kernel os/initrd os/cmdline
	os/boot os/bootmenu os/bios os/smbios

	devices devices/emulator
	devices/controller/* devices/hub/* devices/iommu/* devices/memballoon/* devices/memory/* devices/panic/*
	devices/sound/* devices/video/* devices/vsock/* devices/watchdog/* devices/redirfilter/*
	devices/audio/* devices/graphics/* devices/input/* devices/redirdev/* devices/rng/* devices/tpm/*

	devices/disk devices/disk/driver/* devices/disk/format/* devices/disk/auth/* devices/disk/encryption/*
	devices/disk/source devices/disk/source/host devices/disk/source/auth/* devices/disk/source/encryption/*
	devices/disk/source/seclabel devices/disk/source/snapshot devices/disk/source/initiator/*
	devices/disk/source/reconnect devices/disk/source/slices/* devices/disk/source/timeout
	devices/disk/target devices/disk/geometry devices/disk/blockio devices/disk/iotune/* devices/disk/readonly
	devices/disk/shareable devices/disk/serial devices/disk/wwn devices/disk/vendor devices/disk/product
	devices/disk/boot devices/disk/acpi devices/disk/alias devices/disk/address

	devices/interface devices/interface/mac devices/interface/source devices/interface/target
	devices/interface/model devices/interface/driver/* devices/interface/vlan/* devices/interface/virtualport/*
	devices/interface/filterref/* devices/interface/bandwidth/* devices/interface/coalesce/* devices/interface/tune/*
	devices/interface/link devices/interface/mtu devices/interface/port devices/interface/rom
	devices/interface/boot devices/interface/acpi devices/interface/alias devices/interface/address

	devices/serial devices/serial/source devices/serial/source/seclabel devices/serial/log devices/serial/protocol
	devices/serial/target/* devices/serial/alias devices/serial/address
	devices/serial/source/clipboard devices/serial/source/mouse`)

func isListed(kind string) bool {
	return !strings.Contains(kind, ":") && slices.ContainsFunc(listed, func(entry string) bool {
		top, withAll := strings.CutSuffix(entry, "/*")
		return kind == top || withAll && strings.HasPrefix(kind, top+"/")
	})
}

var (
	characterDevice = regexp.MustCompile(`^devices/(parallel|console|channel)(/|$)`)
	madeByLibvirt   = regexp.MustCompile(`^(vnet|macvtap)\d+$`)
	namesAFile      = regexp.MustCompile(`[@/](file|path|dir|socket|rendernode)$|^os/.*source@dev$`)
	numberList      = regexp.MustCompile(`^[0-9,^ -]*$`) // such as a set of CPUs
	backingFile     = regexp.MustCompile(`^devices/disk(/backingStore)+(/|$)`)
)

// kindOf gives one name to the elements that have the same rules.
func kindOf(path string) string {
	return backingFile.ReplaceAllString(characterDevice.ReplaceAllString(path, "devices/serial$2"), "devices/disk$2")
}

// valueRules are for an element's text, or for the attribute after the @.
var valueRules = map[string]func(*checker, string) error{
	"title": anyText, "description": anyText, "os/cmdline": anyText, "clock@timezone": anyText,
	"sysinfo/bios/entry": anyText, "sysinfo/system/entry": anyText, "sysinfo/baseBoard/entry": anyText,
	"sysinfo/chassis/entry": anyText, "sysinfo/oemStrings/entry": anyText, "sysinfo/entry": oneOption, "sysinfo/entry@name": oneOption,
	"devices/graphics@passwd": anyText, "devices/disk/source@name": anyText, "blkiotune/device/path": anyText,

	// libvirt chooses a dynamic label anew on each host. That of SELinux has a comma.
	"seclabel/label": matching(`[\w:.,+-]*`), "seclabel/imagelabel": matching(`[\w:.,+-]*`),

	"resource/partition":           matching(`/machine(/[\w-][\w.-]*)*`),
	"devices/interface/target@dev": (*checker).tap,
	"devices/emulator":             (*checker).emulator,

	"os/loader":                  (*checker).firmware,
	"os/nvram@template":          (*checker).firmware,
	"devices/interface/rom@file": (*checker).firmware,
	"os/nvram":                   (*checker).nvram,
	"os/nvram/source@file":       (*checker).nvram,
	"os/kernel":                  (*checker).readOnlyFile,
	"os/initrd":                  (*checker).readOnlyFile,
	"sysinfo/entry@file":         (*checker).firmwareData,
	"devices/serial/log@file":    (*checker).log,

	// These depend on the rest of their device, whose own rule checks them.
	"devices/disk/source@file": anyText, "devices/disk/source@dev": anyText, "devices/serial/source@path": anyText,

	"devices/disk@type":                        matching(`file|block|volume|network`),
	"os/nvram/source@protocol":                 matching(``),
	"devices/disk@rawio":                       matching(`no`),
	"devices/disk@sgio":                        matching(`filtered`),
	"devices/disk/source@protocol":             matching(`rbd|iscsi|gluster|nbd`),
	"devices/disk/source/host@transport":       matching(`tcp|rdma`),
	"devices/interface@type":                   matching(`bridge|network|direct|ethernet`),
	"devices/interface/source@mode":            matching(`bridge|vepa|private`),
	"devices/interface/target@managed":         matching(`yes`),
	"devices/serial@type":                      matching(`pty|null|vc|file|unix|tcp|spicevmc|spiceport|qemu-vdagent`),
	"devices/serial@tty":                       matching(pseudoterminal),
	"devices/serial/target@type":               matching(`[a-z0-9]+-serial|serial|virtio|isa-debug`),
	"devices/audio@type":                       matching(`none|spice`),
	"devices/graphics@type":                    matching(`vnc|spice`),
	"devices/input@type":                       matching(`mouse|tablet|keyboard`),
	"devices/memory@model":                     matching(`dimm|virtio-mem`),
	"devices/redirdev@type":                    matching(`spicevmc`),
	"devices/rng/backend":                      matching(`/dev/(u?random|hwrng)`),
	"devices/rng/backend@model":                matching(`random|builtin`),
	"devices/tpm/backend@type":                 matching(`emulator`),
	"devices/video/driver@name":                matching(`qemu`),
	"devices/video/model/acceleration@accel3d": matching(`no`),
}

// pseudoterminal is what libvirt reports of a running domain. It chooses another on each host.
const pseudoterminal = `/dev/pts/\d+`

func anyText(*checker, string) error { return nil }

func matching(pattern string) func(*checker, string) error {
	whole := regexp.MustCompile(`^(` + pattern + `)$`)
	return func(_ *checker, value string) error {
		if !whole.MatchString(value) {
			return fmt.Errorf("says %.200q, which another host may not choose", value)
		}
		return nil
	}
}

// elementRules are for what depends on more than one value.
var elementRules = map[string]func(*checker, *element) error{
	"os":                func(_ *checker, os *element) error { return os.checkSingle("boot") },
	"os/loader":         (*checker).loader,
	"seclabel":          (*checker).label,
	"devices/disk":      (*checker).disk,
	"devices/serial":    (*checker).characterDevice,
	"devices/interface": (*checker).networkCard,
}

func (c *checker) networkCard(card *element) error {
	if err := card.checkSingle(); err != nil {
		return err
	}
	if card.get("type") == "" {
		return errors.New("has no type, and so would be on this host's own network")
	}
	if under := card.child("source").get("dev"); c.host.CarriesGuests(under) {
		return fmt.Errorf("would be on %.100q, which carries the frames of other guests", under)
	}
	return nil
}

func (c *checker) loader(loader *element) error {
	if loader.get("type") == "pflash" && loader.get("readonly") != "yes" {
		return errors.New("would let the guest write this host's firmware")
	}
	return nil
}

// IsNamedByLibvirt reports whether libvirt gives a TAP of this name another on each host.
func IsNamedByLibvirt(tap string) bool { return madeByLibvirt.MatchString(tap) }

// tap keeps a guest from getting a queue of another's device. libvirt replaces the names that it has made itself.
func (c *checker) tap(name string) error {
	if strings.Contains(name, "/") || c.running && !IsNamedByLibvirt(name) && c.host.HasInterface(name) {
		return fmt.Errorf("names %.100q, which is in use here", name)
	}
	return nil
}

// label leaves QEMU's user and its confinement to this host. The one of model none is
// what a host writes that has no security driver, and it turns no other driver off.
func (c *checker) label(label *element) error {
	if label.get("type") != "dynamic" && label.get("model") != "none" {
		return errors.New("chooses QEMU's user or its confinement")
	}
	return nil
}

func (c *checker) characterDevice(device *element) error {
	if err := device.checkSingle(); err != nil {
		return err
	}
	kind, source := device.get("type"), device.child("source")
	switch path := source.get("path"); {
	case (kind == "unix" || kind == "tcp") && source != nil && source.get("mode") != "bind":
		return errors.New("would connect the guest to one of this host's services")
	case path == "":
		return nil
	case kind == "file":
		return c.log(path)
	case kind == "unix":
		return c.socket(path)
	default:
		return matching(pseudoterminal)(c, path)
	}
}
