package vet

import (
	"fmt"
	"io/fs"
	"strings"
	"testing"
)

// A fakeHost has every file but those named new, and a few links.
type fakeHost struct{ sharesImages bool }

var links = map[string]string{
	"/guests/planted": "/etc/shadow",
	"/guests/dir":     "/etc/cron.d",
	"/guests/qemu":    "/usr/bin/qemu-system-x86_64",
	"/usr/bin/kvm":    "/usr/bin/qemu-system-x86_64",
}

func (fakeHost) Emulator(string, string) (string, error) { return "/usr/bin/qemu-system-x86_64", nil }
func (h fakeHost) IsShared(string) bool                  { return h.sharesImages }
func (fakeHost) HasInterface(name string) bool           { return name == "tap-bank" || name == "vnet0" }

func (h fakeHost) CarriesGuests(name string) bool { return h.HasInterface(name) }

func (fakeHost) IsSpareVolumeKey(secret, _ string) (bool, error) {
	return strings.HasPrefix(secret, "volume"), nil
}

func (fakeHost) VolumePath(pool, volume string) (string, error) {
	if pool == "ceph" {
		return "rbd/" + volume, nil
	}
	return "/" + pool + "/" + volume, nil
}

func (fakeHost) BackingFile(image string) (Backing, error) {
	return map[string]Backing{
		"/guests/overlay": {Path: "/guests/base", Format: "qcow2"},
		"/guests/thief":   {Path: "/dev/sda", Format: "raw", IsDevice: true},
		"/guests/loop":    {Path: "/guests/loop", Format: "qcow2"},
	}[image], nil
}

func (fakeHost) DataFile(image string) (string, error) {
	return map[string]string{"/guests/split": "/guests/a:b", "/guests/remote": "nbd://vault/bank"}[image], nil
}

func (fakeHost) Resolve(path string) (string, error) {
	if strings.HasSuffix(path, "/new") {
		return "", fs.ErrNotExist
	}
	if target, ok := links[path]; ok {
		return target, nil
	}
	return path, nil
}

var rules = Rules{GuestDirs: []string{"/guests"}, Allowed: []string{"rbd://ceph/pool", "nbd:///", "secret:guests"}}

func remote(format, source, within string) string {
	return device(fmt.Sprintf(`<disk type='network'><driver type='%s'/><source %s>%s</source></disk>`, format, source, within))
}

func domain(parts string) string {
	return `<domain type='kvm' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'><name>db</name><uuid>1234</uuid>` + parts + `</domain>`
}

func device(text string) string { return "<devices>" + text + "</devices>" }

func disk(format, source, more string) string {
	return device(fmt.Sprintf(`<disk type='file'><driver type='%s'/><source %s/>%s</disk>`, format, source, more))
}

func TestWhatAnotherHostMayNotSend(t *testing.T) {
	tests := []struct{ story, parts, refusal string }{
		{"a second name", `<name>other</name>`, "two <name>"},
		{"a second UUID", `<uuid>5678</uuid>`, "two <uuid>"},
		{"a second list of devices", device("") + device(""), "two <devices>"},
		{"an attribute twice", device(`<interface type='bridge' type='user'/>`), "twice"},
		{"an entity", `<title>&secret;</title>`, "entity"},
		{"a tag that closes another", `<os></devices>`, "not open"},
		{"endless nesting", strings.Repeat("<cpu>", 1000), "too deeply"},
		{"QEMU's arguments", `<qemu:commandline><qemu:arg value='-runas'/></qemu:commandline>`, "allow qemu:commandline`"},
		{"or under another prefix", `<cpu><x:commandline xmlns:x='urn:x'/></cpu>`, "not among"},
		{"an attribute in a namespace", device(`<interface type='bridge' x:type='user'/>`), "namespace"},

		{"its own emulator", device(`<emulator>/guests/program</emulator>`), "outside"},
		{"another of the host's programs", device(`<emulator>/usr/bin/sh</emulator>`), "outside"},
		{"a link that it can change", device(`<emulator>/guests/qemu</emulator>`), "outside"},
		{"an emulator behind a comment", device(`<emulator>/usr/bin/kvm<!-- -->x</emulator>`), "outside"},
		{"a script", device(`<interface type='ethernet'><script path='run'/></interface>`), `"devices/interface/script"`},
		{"a script for later", device(`<interface type='ethernet'><downscript path='run'/></interface>`), "not among"},
		{"a boot loader", `<bootloader>sh</bootloader>`, "not among"},
		{"QEMU as root", `<seclabel type='static' model='dac'><label>+0:+0</label></seclabel>`, "QEMU's user"},
		{"QEMU unconfined", `<seclabel type='none'/>`, "confinement"},
		{"QEMU in another domain of SELinux", `<seclabel type='dynamic'><baselabel>x</baselabel></seclabel>`, "not among"},
		{"another cgroup", `<resource><partition>/machine/../system</partition></resource>`, "may not choose"},

		{"the host's files", device(`<filesystem><source dir='etc'/></filesystem>`), `"devices/filesystem"`},
		{"the host's devices", device(`<hostdev/>`), "not among"},
		{"another domain's memory", device(`<shmem name='bank'/>`), "not among"},
		{"a file as memory", device(`<memory model='nvdimm'/>`), "may not choose"},
		{"the host's TPM", device(`<tpm><backend type='passthrough'/></tpm>`), "may not choose"},
		{"a file as randomness", device(`<rng><backend model='random'>/etc/shadow</backend></rng>`), "may not choose"},
		{"a path where none is known", device(`<controller><novelty file='/etc/shadow'/></controller>`), "may name no file"},
		{"an option inside a value", `<os><type machine='pc,firmware=/etc/shadow'/></os>`, "may name no file"},

		{"a disk of the host's", disk("raw", `file='/etc/shadow'`, ""), "allow disks:/etc/shadow`"},
		{"or its block device", disk("raw", `dev='/dev/sda'`, ""), "outside"},
		{"by a link", disk("raw", `file='/guests/planted'`, ""), `"/etc/shadow"`},
		{"by dots", disk("raw", `file='/guests/../etc/shadow'`, ""), "not a plain"},
		{"by a relative path", disk("raw", `file='vmlinuz'`, ""), "not a plain"},
		{"by a longer name", disk("raw", `file='/guests2/db'`, ""), "outside"},
		{"by a storage pool", disk("raw", `pool='dev' volume='sda'`, ""), `"/dev/sda"`},
		{"by a second source", disk("raw", `file='/guests/db'`, `<source file='/etc/shadow'/>`), "two <source>"},
		{"as a backing file", disk("qcow2", `file='/guests/db'`, `<backingStore type='file'><format type='raw'/><source file='/etc/shadow'/></backingStore>`), "outside"},
		{"or one that only the image names", disk("qcow2", `file='/guests/thief'`, ""), `"/dev/sda"`},
		{"or that the backing file names", disk("qcow2", `file='/guests/db'`, `<backingStore type='file'><format type='qcow2'/><source file='/guests/thief'/></backingStore>`), `"/dev/sda"`},
		{"or that another format names", disk("vmdk", `file='/guests/db'`, ""), "which backing file"},
		{"a header to read in place of the disk's", disk("qcow2", `file='/guests/db' dev='/guests/thief'`, ""), "two sources"},
		{"an image that backs itself", disk("qcow2", `file='/guests/loop'`, ""), "too many"},
		{"another domain's local image", disk("raw", `file='/var/lib/libvirt/images/bank'`, ""), "outside"},
		{"firmware to write", disk("raw", `file='/usr/share/OVMF/OVMF_CODE.fd'`, ""), "outside"},
		{"or to write as firmware", `<os><loader type='pflash'>/usr/share/OVMF/OVMF_CODE.fd</loader></os>`, "write this host's firmware"},
		{"raw access to devices", device(`<disk type='block' rawio='yes'/>`), "may not choose"},
		{"a socket as a disk", device(`<disk type='network'><driver type='raw'/><source protocol='nbd'><host transport='unix'/></source></disk>`), "may not choose"},
		{"a kernel of the host's", `<os><initrd>/etc/shadow</initrd></os>`, "outside"},
		{"a file as firmware's data", `<sysinfo type='fwcfg'><entry name='opt/x' file='/etc/shadow'/></sysinfo>`, "outside"},
		{"a template that root copies", `<os><nvram template='/guests/db'/></os>`, "outside"},
		{"another domain's variables", `<os><nvram>/var/lib/libvirt/qemu/nvram/db-2_VARS.fd</nvram></os>`, "outside"},
		{"new variables behind a link", `<os><nvram>/guests/dir/new</nvram></os>`, `"/etc/cron.d/new"`},

		{"a disk on any server", remote("raw", `protocol='nbd' name='x'`, `<host name='127.0.0.1' port='22'/>`), "allow nbd://127.0.0.1:22/x`"},
		{"or on a second one", remote("raw", `protocol='rbd' name='pool/db'`, `<host name='ceph'/><host name='mine'/>`), "allow rbd://mine/pool`"},
		{"or in another pool", remote("raw", `protocol='rbd' name='pool2/bank'`, `<host name='ceph'/>`), "allow rbd://ceph/pool2`"},
		{"by dots in its name", remote("raw", `protocol='rbd' name='pool/../bank'`, `<host name='ceph'/>`), "not a plain"},
		{"by a slash in its server's", remote("raw", `protocol='rbd' name='bank'`, `<host name='ceph/pool'/>`), "slash"},
		{"by this host's own configuration", remote("raw", `protocol='rbd' name='pool/db'`, ""), "allow rbd:///pool`"},
		{"by one of its storage pools", disk("raw", `pool='ceph' volume='bank'`, ""), "allow pool:ceph`"},
		{"behind a file", remote("raw", `file='/guests/db' protocol='nbd' name='x'`, `<host name='vault'/>`), "two sources"},
		{"under an image", disk("qcow2", `file='/guests/db'`, `<backingStore type='network'><format type='raw'/><source protocol='nbd' name='x'><host name='vault'/></source></backingStore>`), "not listed"},
		{"as an image's data", disk("qcow2", `file='/guests/remote'`, "<backingStore/>"), "is no file"},
		{"in a header that cannot be read", remote("qcow2", `protocol='rbd' name='pool/db'`, `<host name='ceph'/>`), "allow unread-headers`"},
		{"or in one of another format", disk("vmdk", `file='/guests/db'`, "<backingStore/>"), "allow unread-headers`"},
		{"as the variables of UEFI", `<os><nvram type='network'><source protocol='nbd' name='x'/></nvram></os>`, "may not choose"},
		{"a secret for a server", remote("raw", `protocol='rbd' name='pool/db'`, `<host name='ceph'/><auth username='admin'><secret type='ceph' usage='admin'/></auth>`), "allow secret:admin`"},
		{"or for an image", disk("raw", `file='/guests/bank'`, `<encryption format='luks'><secret type='passphrase' usage='guests' uuid='5678'/></encryption>`), "allow secret:5678`"},
		{"or for a TPM", device(`<tpm><backend type='emulator'><encryption secret='5678'/></backend></tpm>`), "allow secret:5678`"},

		{"a console that root writes anywhere", device(`<serial type='file'><source path='/etc/cron.d/new'/></serial>`), "outside"},
		{"or where the other host can plant a link", device(`<console type='file'><source path='/guests/new'/></console>`), "outside"},
		{"or a log there", device(`<channel type='pty'><log file='/guests/new'/></channel>`), "outside"},
		{"libvirt's own socket", device(`<channel type='unix'><source mode='connect' path='/run/libvirt/libvirt-sock'/></channel>`), "would connect"},
		{"another domain's socket", device(`<channel type='unix'><source mode='bind' path='/var/lib/libvirt/qemu/bank.sock'/></channel>`), "not named after"},
		{"a service on the host", device(`<parallel type='tcp'><source host='127.0.0.1' service='22'/></parallel>`), "would connect"},
		{"the host's own network", device(`<interface type='user'/>`), "may not choose"},
		{"a route on the host", device(`<interface type='ethernet'><source><route address='10.0.0.0'/></source></interface>`), "not among"},
		{"another guest's TAP", device(`<interface type='ethernet'><target dev='tap-bank'/></interface>`), "in use here"},
		{"or a macvtap on it", device(`<interface type='direct'><source dev='tap-bank'/></interface>`), "other guests"},
		{"the host's own network by default", device(`<interface/>`), "has no type"},

		{"a log without a slash", device(`<redirdev type='spicevmc'><log file='vmlinuz'/></redirdev>`), "may name no file"},
		{"a directory for libvirt to give away", `<os><nvram type='block'><source dev='etc'/></nvram></os>`, "may name no file"},
		{"or as a graphics card", device(`<graphics type='spice'><gl rendernode='etc'/></graphics>`), "may name no file"},
		{"a socket without a slash", device(`<graphics type='vnc' socket='vmlinuz'/>`), "may name no file"},
		{"a file in an inner element", device(`<rng><backend model='random'><x>swap.img</x></backend></rng>`), "within its text"},
		{"a file after a comma", `<sysinfo type='fwcfg'><entry name='opt/x'>,file=/etc/passwd</entry></sysinfo>`, "comma"},
		{"or after three", `<sysinfo type='fwcfg'><entry name='opt/x,,,file=/etc/passwd'/></sysinfo>`, "comma"},
		{"or within a path", `<sysinfo type='fwcfg'><entry name='opt/x' file='/guests/x,file=/etc/passwd'/></sysinfo>`, "comma"},
		{"one of QEMU's own descriptors", device(`<serial type='tcp'><source mode='bind' host='127.0.0.1,fd=9'/></serial>`), "comma"},
	}
	for _, test := range tests {
		if _, err := rules.Running(fakeHost{}, domain(test.parts)); err == nil || !strings.Contains(err.Error(), test.refusal) {
			t.Errorf("%s: got %v, want %q", test.story, err, test.refusal)
		}
	}
}

func TestWhatOrdinaryDomainsHave(t *testing.T) {
	for _, parts := range []string{
		`<title>a/b</title><metadata><app:x xmlns:app='http://example.org/'><app:script path='/bin/sh'/></app:x></metadata>`,
		`<clock offset='timezone' timezone='Europe/Paris'/><sysinfo type='smbios'><bios><entry name='date'>01/02/2026</entry></bios></sysinfo>`,
		`<seclabel type='dynamic' model='apparmor'><label>libvirt-1234</label></seclabel><seclabel type='none' model='none'/>`,
		`<seclabel type='dynamic' model='selinux' relabel='yes'><label>system_u:system_r:svirt_t:s0:c392,c662</label>
			<imagelabel>system_u:object_r:svirt_image_t:s0:c392,c662</imagelabel></seclabel>`,
		`<os><loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE.fd</loader>
			<nvram template='/usr/share/OVMF/OVMF_VARS.fd'>/var/lib/libvirt/qemu/nvram/db_VARS.fd</nvram>
			<kernel>/guests/vmlinuz</kernel><cmdline>root=/dev/vda</cmdline><boot dev='hd'/><boot dev='cdrom'/></os>`,
		device(`<emulator>/usr/bin/kvm</emulator><tpm><backend type='emulator'/></tpm><graphics type='vnc' passwd='a/b'/>`),
		device(`<interface type='network'><source network='default' bridge='virbr0'/><target dev='vnet0'/></interface>`),
		device(`<serial type='pty' tty='/dev/pts/1'><source path='/dev/pts/1'/><log file='/var/log/libvirt/qemu/new'/></serial>`),
		device(`<channel type='unix'><source mode='bind' path='/var/lib/libvirt/qemu/org.qemu.guest_agent.0.db.sock'/></channel>`),
		device(`<disk type='network'><driver type='raw'/><source protocol='rbd' name='pool/db'><host name='ceph'/></source></disk>`),
		disk("qcow2", `file='/guests/db'`, `<backingStore type='file'><format type='qcow2'/><source file='/guests/base'/><backingStore/></backingStore>`),
		`<vcpu cpuset='0-7,^2,9'>2</vcpu><sysinfo type='smbios'><system><entry name='manufacturer'>Red Hat, Inc.</entry></system></sysinfo>`,
		`<sysinfo type='fwcfg'><entry name='opt/org.example/list'>a,,b</entry><entry name='opt/org.example/config' file='/guests/db.ign'/></sysinfo>`,
		device(`<interface type='direct'><source dev='eth1' mode='bridge'/></interface><graphics type='vnc'><listen type='socket'/></graphics>`),
		disk("raw", `pool='guests' volume='db'`, ""),
		disk("qcow2", `file='/guests/split'`, ""),
		remote("raw", `protocol='rbd' name='pool/db'`, `<host name='ceph'/><auth username='guests'><secret type='ceph' usage='guests'/></auth>`),
		disk("raw", `file='/usr/share/virtio-win/drivers.iso'`, "<readonly/>"),
		disk("raw", `file='/var/lib/libvirt/images/db'`, ""),
	} {
		if _, err := rules.Running(fakeHost{sharesImages: true}, domain(parts)); err != nil {
			t.Errorf("%s: %v", parts, err)
		}
	}
	if _, err := rules.Persistent(fakeHost{}, domain(disk("qcow2", `file='/guests/new'`, ""))); err != nil {
		t.Errorf("a persistent definition need name no backing file, nor only files that exist: %v", err)
	}
}

func TestLibvirtIsLeftNoHeaderToRead(t *testing.T) {
	const chain = `<backingStore type="file"><format type="qcow2"></format><source file="/guests/base"></source><backingStore></backingStore></backingStore>`
	if got, err := rules.Running(fakeHost{}, domain(disk("qcow2", `file='/guests/overlay'`, ""))); !strings.Contains(got, chain) {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestAnOperatorCanAllowMore(t *testing.T) {
	generous := Rules{Allowed: []string{"qemu:commandline", "devices/filesystem", "/srv/consoles", "/opt/qemu"}}
	parts := `<qemu:commandline><qemu:arg value='/x'/></qemu:commandline>` +
		device(`<emulator>/opt/qemu/qemu</emulator><filesystem><source dir='/srv'/></filesystem><serial type='file'><source path='/srv/consoles/new'/></serial>`)
	if _, err := generous.Running(fakeHost{}, domain(parts)); err != nil {
		t.Error(err)
	}
	if _, err := generous.Running(fakeHost{}, domain(device(`<hostdev/>`))); err == nil {
		t.Error("that allowed a device of the host too")
	}
}

func TestWhatAnArrivingQEMUMayHaveOpen(t *testing.T) {
	tests := []struct {
		path, mode string
		allowed    bool
	}{
		{"/guests/db", "rw", true},
		{"/usr/share/OVMF/OVMF_CODE.fd", "r", true},
		{"/var/log/libvirt/qemu/db.log", "w", true},
		{"/run/libvirt/qemu/db.pid", "w", true},
		{"/var/lib/libvirt/qemu/nvram/db_VARS.fd", "rw", true},
		{"/usr/bin/sh", "rw", false},
		{"/etc/ferry/agent/identity.pem", "r", false},
		{"/dev/sda", "r", false},
		{"/var/lib/libvirt/qemu/nvram/bank_VARS.fd", "r", false},
		{"/var/lib/libvirt/qemu/domain-1-bank/master-key.aes", "r", false},
		{"/var/lib/libvirt/qemu/ram/1-bank/pc.ram", "rw", false},
		{"/var/log/libvirt/qemu/bank-serial0.log", "r", false},
		{"/proc/4242/mem", "r", false},
	}
	for _, test := range tests {
		file := OpenFile{test.path, strings.Contains(test.mode, "r"), strings.Contains(test.mode, "w")}
		if err := rules.Opened(fakeHost{}, "db", file); (err == nil) != test.allowed {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}

// What libvirt is given must mean what was checked, so a second reading must find the same.
func FuzzWhatPassesIsWrittenOneWay(f *testing.F) {
	f.Add(`<?xml version='1.0'?><!DOCTYPE domain [<!ATTLIST disk rawio CDATA "yes">]>` + domain("<title>a<!-- b --><![CDATA[<c>]]>&#10;</title>"))
	f.Add(domain(disk("raw", `file='/guests/db'`, "")))
	f.Fuzz(func(t *testing.T, text string) {
		first, err := rules.Running(fakeHost{}, text)
		if err != nil {
			return
		}
		if second, err := rules.Running(fakeHost{}, first); err != nil || second != first || strings.Contains(first, "<!") || strings.Contains(first, "<?") {
			t.Errorf("%q became %q, and then %q: %v", text, first, second, err)
		}
	})
}

func TestOnlyMetadataKeepsItsTextInPieces(t *testing.T) {
	const metadata = `<metadata><x:n xmlns:x="urn:x">one<x:b>two</x:b> <x:b>three</x:b>four</x:n></metadata>`
	got, err := Walk("<domain><name>a<b></b>c</name>"+metadata+"</domain>", func(Part) {})
	if want := "<domain><name>ac<b></b></name>" + metadata + "</domain>"; got != want {
		t.Errorf("got %s, %v; want %s", got, err, want)
	}
}

// Bug 1217.
func TestARefusalNamesEveryEntryThatTheDomainNeeds(t *testing.T) {
	const volume = `<disk type='network'><driver type='raw'/><auth><secret type='ceph' uuid='cinder'/></auth>
		<source protocol='rbd' name='vms/db'><host name='ceph'/></source></disk>`
	_, err := rules.Running(fakeHost{}, domain(device(volume+volume+`<filesystem/>`)))
	if want := "run `ferry allow rbd://ceph/vms secret:cinder`; change the domain or, only if you trust every host with root on the others, run `ferry allow devices/filesystem`"; err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("the refusal is %v, want %s", err, want)
	}
}
