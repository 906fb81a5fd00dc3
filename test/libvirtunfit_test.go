package test

import (
	"fmt"
	"testing"
)

// In these tests the destination has all that a domain names, but in a state that the domain cannot use.

// passesDryRun reports whether db may move to this host.
func (h *libvirtHost) passesDryRun() bool {
	for range 3 { // a dry run also fails if a busy host is late
		if h.try("move", "db", "--to", h.name, "--dry-run").code == 0 {
			return true
		}
	}
	return false
}

// Bug 261.
func TestTheDryRunChecksThatWhatADomainNamesWorks(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	const (
		key       = "0a81f5b2-8403-7b23-c8d6-21ccc2f80d6f"
		secret    = `echo "<secret><uuid>` + key + `</uuid></secret>" | virsh secret-define /dev/stdin`
		withValue = `virsh secret-set-value ` + key + ` $(printf example | base64)`
		base      = "head -c 1M /dev/zero >/var/lib/base.raw"
	)
	network := func(gateway string) string {
		return fmt.Sprintf(`echo "<network><name>lan</name><forward mode='open'/><bridge name='lan'/><dns enable='no'/>
			<ip address='%s' prefix='24'/></network>" | virsh net-create /dev/stdin`, gateway)
	}
	for _, h := range l.hosts {
		h.sh("mkdir -p /var/lib/libvirt/dnsmasq; ip link add uplink up master tenant type vxlan id 1 dstport 4790")
		h.sh("%s; %s; %s; %s", network("198.51.100.1"), secret, withValue, base)
	}
	there.confine("secret:"+key, "/var/lib/base.raw")
	here.adoptNamed("db", `<interface type='network'><source network='lan'/><model type='virtio'/><rom enabled='no'/></interface>`)
	here.sh(`echo "%s" | virsh attach-device db /dev/stdin --config`,
		diskXML(l.image("vault.raw", 'C'), "raw", "vdb", "<encryption format='luks'><secret type='passphrase' uuid='"+key+"'/></encryption>"))
	here.sh(`qemu-img create -f qcow2 -F raw -b /var/lib/base.raw %s/top.qcow2
		virsh attach-disk db %[1]s/top.qcow2 vdc --subdriver qcow2 --config`, l.shared)

	for _, obstacle := range []struct{ name, make, remove string }{
		{"a bridge whose uplink is down", "ip link set uplink down", "ip link set uplink up"},
		{"a network with another subnet", "virsh net-destroy lan; " + network("203.0.113.1"), "virsh net-destroy lan; " + network("198.51.100.1")},
		{"a secret that has no value", "virsh secret-undefine " + key + "; " + secret, withValue},
		{"a disk that lacks its backing file", "rm /var/lib/base.raw", base},
	} {
		l.eventually("the dry run passes a fit host", there.passesDryRun)
		there.sh("%s", obstacle.make)
		if there.passesDryRun() {
			t.Errorf("the dry run passes %s", obstacle.name)
		}
		there.sh("%s", obstacle.remove)
	}
	l.ferry("move", "db", "--to", there.name)
}

// Bug 262. libvirt-guests leaves such an image if a host shuts down, and its domain starts elsewhere.
func TestNoDomainMovesToAHostThatWouldRestoreItsOldMemory(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.start("db", domainXML("db", diskXML(l.image("db.raw", 'A'), "raw", "vda", "")))
	here.sh("virsh managedsave db; install -D /var/lib/libvirt/qemu/save/db.save -t %s/lib/libvirt/qemu/save; virsh start db", there.disk)
	l.ferry("vm", "adopt", "db", "--at", here.name, "--max-silence", "10s")

	l.eventuallySays("move db --to r1h0", "saved memory of db")
	here.awaitTicks("db")
}
