package test

import (
	"fmt"
	"testing"
)

// These tests are about what the hosts do while a domain is paused.

// Bug 1208. The name server is on the destination's own loopback, and never answers.
func TestADestinationThatWaitsForItsNameServerIsRefused(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	there.daemon("dns", "python3", "-c", `import socket, time
server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 53))
time.sleep(900)`)
	there.sh(`echo nameserver 127.0.0.1 >/run/resolv.conf; mount --bind /run/resolv.conf /etc/resolv.conf
cp /run/hosts /run/hosts.whole; echo 127.0.0.1 localhost >/run/hosts`)
	there.awaitRefusal("own name", "/etc/hosts")
	if l.moveUntilRefused("own name"); l.vm("db").Host != here.name {
		t.Fatal("the domain has moved")
	}
	there.sh("cat /run/hosts.whole >/run/hosts")
	l.moveDomain("move", "db", "--to", there.name)
}

// Bug 1241.
func TestTheForecastOfAPauseCountsTheDisks(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	disks := diskXML(l.image("db.raw", 'A'), "raw", "vda", "") + "<controller type='scsi' model='virtio-scsi'/>"
	for i := range 60 {
		disks += fmt.Sprintf(`<disk type='file'><driver type='raw'/><source file='%s'/><target dev='sd%c%c' bus='scsi'/><address type='drive' unit='%d'/></disk>`,
			l.image(fmt.Sprint(i, ".raw"), 'B'), 'a'+i/26, 'a'+i%26, i)
	}
	here.adopt(disks, "--max-silence", "50ms")
	there.awaitRefusal("its disks add")
	l.ferry("move", "db", "--to", there.name, "--max-silence", "1m", "--reason", "test", "--dry-run")
}
