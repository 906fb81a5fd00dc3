package hosts

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/test/rig"
)

// keepChecking makes a guest write to its disk, discard, and read back, until it is stopped.
// Each round that went well adds a line to /tmp/good, and anything else goes to /tmp/bad.
const keepChecking = `
	touch /tmp/good /tmp/bad
	for round in $(seq 100000); do
		head -c 65536 /dev/urandom >/tmp/wrote
		dd if=/tmp/wrote of=/dev/vda bs=64k seek=$((round % 500 * 2)) oflag=direct conv=fsync status=none &&
			blkdiscard -o $(((round % 500 * 2 + 1) * 65536)) -l 65536 /dev/vda &&
			dd if=/dev/vda bs=64k skip=$((round % 500 * 2)) count=1 iflag=direct status=none | cmp - /tmp/wrote &&
			echo >>/tmp/good || echo "round $round failed"
		sleep 1
	done >/tmp/bad 2>&1 &`

// awaitGoodRounds fails if the guest has ever found anything wrong with its disk.
func (g *guest) awaitGoodRounds() {
	g.cluster.t.Helper()
	g.run(`
		want=$(($(wc -l </tmp/good) + 2))
		until [ -s /tmp/bad ] || [ $(wc -l </tmp/good) -ge $want ]; do sleep 1; done
		cat /tmp/bad
		[ ! -s /tmp/bad ]`)
}

// restartServer is a script. The grace period ends early once every host has reclaimed its locks.
func restartServer(grace time.Duration) string {
	return fmt.Sprintf("rpc.nfsd 0; rpc.nfsd --no-nfs-version 3 --lease-time 20 --grace-time %.0f 8", grace.Seconds())
}

// awaitEndOfGrace is a script too. Until it ends no host can open a file, and so no VM can be created.
const awaitEndOfGrace = "until grep -q Y /proc/fs/nfsd/v4_end_grace; do sleep 1; done"

// cutFromStorage drops all that a host sends to the NFS server, until mend is called.
func (c *cluster) cutFromStorage(host string) (mend func()) {
	c.t.Helper()
	c.on(rig.Storage, "nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in ip saddr %s drop'", addressOf[host])
	return func() { c.on(rig.Storage, "nft delete table ip cut") }
}

// wantNoMove runs a command that must fail, say why, and leave the guest working where it was.
func (g *guest) wantNoMove(command, why string) {
	c := g.cluster
	c.t.Helper()
	before := c.vm(g.name).Host
	if _, err := c.try("%s", command); err == nil || !strings.Contains(err.Error(), why) || c.vm(g.name).Host != before {
		c.t.Fatalf("want `%s` to fail because %q; got %v", command, why, err)
	}
	c.logf("no move, because %q", why)
	g.awaitGoodRounds()
}

// One guest goes through every fault in turn, since a cluster takes a minute to make. Its
// image and the backing file belong to root alone.
func TestADiskOnNFSSurvivesItsServersFaults(t *testing.T) {
	c := newCluster(t, "r0h0", "r1h0")
	c.on(rig.Storage, "%s", restartServer(time.Hour)+`
		cd `+rig.Export+`
		umask 077
		mkdir base-images
		touch base.img # for a mount, at the end
		truncate -s 64M base-images/base.img
		qemu-img create -q -f qcow2 -F raw -b base-images/base.img disk.qcow2`)
	for _, host := range []string{addressOf["r0h0"], addressOf["r1h0"], gateway} {
		c.on(host, "stat --file-system %s/", rig.Guests) // or an idle host would take minutes to notice the restart
	}
	c.on(rig.Storage, "%s", awaitEndOfGrace)
	g := c.createGuest("db", "r0h0", smallGuest+" --disk "+rig.Guests+"/disk.qcow2")
	g.run("%s", keepChecking)
	g.awaitGoodRounds()

	// The host of a prepared copy is the first to hear that the server has restarted.
	c.run("ferry drain r0h0 --prepare")
	mend := c.cutFromStorage("r0h0")
	c.on(rig.Storage, "%s", restartServer(time.Hour))
	c.on(addressOf["r1h0"], "sleep 10; ! ls -l /proc/[0-9]*/fd 2>&1 | grep disk.qcow2")
	mend()
	g.awaitGoodRounds()
	c.logf("the guest's disk has survived a restart of the server")

	// That host then loses its path to the server, for longer than its lease.
	mend = c.cutFromStorage("r1h0")
	g.wantNoMove("ferry drain r0h0 --deadline 45s", "disk.qcow2 has not answered")
	mend()
	c.run("ferry undrain r0h0")
	c.until(func() error {
		_, err := c.try("ferry move db --to r1h0")
		return err
	})
	g.awaitGoodRounds()

	c.on(rig.Storage, "cd %s; for size in 4G 256M 16M 1M 64K 4K; do while fallocate -l $size $(mktemp filler.XXXX) 2>/dev/null; do :; done; done", rig.Export)
	c.awaitState("db", "disk-error")
	c.on(addressOf["r1h0"], "journalctl -u ferry-agent | grep 'No space left on device'")
	c.on(rig.Storage, "rm %s/filler.*", rig.Export)
	c.awaitState("db", "running")
	g.awaitGoodRounds()
	c.logf("the guest has waited out a full server")

	// The other host has a file of its own at the same path, with the same contents.
	c.on(addressOf["r0h0"], "cp %[1]s/disk.qcow2 /root/; mount --bind /root/disk.qcow2 %[1]s/disk.qcow2", rig.Guests)
	g.wantNoMove("ferry move db --to r0h0", "is not the one that the guest is writing")
	c.on(addressOf["r0h0"], "umount %s/disk.qcow2", rig.Guests)

	if _, err := c.try("ferry vm create twin --at r0h0 %s %s --disk %s/disk.qcow2", emulatedCPU, smallGuest, rig.Guests); !strings.Contains(fmt.Sprint(err), "is in use") {
		t.Errorf("booting a second VM from the image gave %v", err)
	}
	c.run("ferry move db --to r0h0")
	g.awaitGoodRounds()

	// The guest's own host misses a restart of the server, and so loses its locks.
	g.run("echo confirmed | dd of=/dev/vda bs=1M seek=63 conv=fsync")
	mend = c.cutFromStorage("r0h0")
	c.on(rig.Storage, "%s; %s", restartServer(10*time.Second), awaitEndOfGrace)
	mend()
	c.awaitState("db", "disk-error")
	c.run("ferry vm stop --force db")
	c.on(rig.Storage, "qemu-img check %s/disk.qcow2 || [ $? = 3 ] # as after a power cut, clusters may have leaked", rig.Export)

	// The other host's own file has the same contents and attributes.
	c.on(addressOf["r1h0"], "cp -a %[1]s/disk.qcow2 /root/; mount --bind /root/disk.qcow2 %[1]s/disk.qcow2", rig.Guests)
	if _, err := c.try("ferry vm start db --at r1h0"); !strings.Contains(fmt.Sprint(err), "--new-disk") {
		t.Errorf("booting the VM from another file gave %v", err)
	}
	c.on(addressOf["r1h0"], "umount %s/disk.qcow2", rig.Guests)
	c.run("ferry vm start db --at r1h0")
	g.awaitShell()
	g.run("dd if=/dev/vda bs=1M skip=63 | grep -a confirmed")

	// Hosts that were cloned from one template have twins of its files, down to their handles.
	c.run("ferry vm delete db")
	for _, host := range []string{"r0h0", "r1h0"} {
		c.on(addressOf[host], "mount --bind %s/debian.img %s/base.img", rig.Export, rig.Guests)
	}
	c.run("ferry vm create local --at r0h0 %s %s --disk %s/base.img", emulatedCPU, smallGuest, rig.Guests)
	c.run("ferry vm stop --force local")
	if _, err := c.try("ferry vm start local --at r1h0"); !strings.Contains(fmt.Sprint(err), "lacks the VM's mark") {
		t.Errorf("booting a VM from a twin of its disk gave %v", err)
	}
	c.run("ferry vm start local --at r0h0")
}
