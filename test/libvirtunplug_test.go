package test

import (
	"bytes"
	"fmt"
	"net"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// In these tests virsh reports an unplug as done, and the guest obeys during a move.

func TestADiskThatAGuestGivesUpInMidCopyStaysUnplugged(t *testing.T) {
	_, here, there := newLibvirtLab(t)
	here.unplugInMidCopy(there, func() bool { return !here.hasSecondDisk() })
}

// QEMU's event can come after the pause. Here it never reaches the keeper.
func TestADiskThatAGuestGivesUpUnheardStaysUnplugged(t *testing.T) {
	_, here, there := newLibvirtLab(t)
	here.garbleFromLibvirt("DEVICE_DELETED")
	here.unplugInMidCopy(there, func() bool {
		return !here.succeeds("virsh qemu-monitor-command --hmp db info pci | grep -q virtio-disk1")
	})
}

func (h *libvirtHost) hasSecondDisk() bool { return h.succeeds("virsh domblklist db | grep vdb") }

// unplugInMidCopy lets the move go on once the disk is gone.
func (h *libvirtHost) unplugInMidCopy(there *libvirtHost, isGone func() bool) {
	image := h.obedientImage("db.raw", []byte{
		0xba, 0x10, 0xae, 0x66, 0x31, 0xc0, 0x66, 0xef, // select the first PCI bus
		0xb2, 0x04, 0x66, 0xed, 0xb2, 0x08, 0x66, 0xef, // eject the slots that are asked for
		0xfb, // sti
	})
	h.adopt(diskXML(image, "raw", "vda", "") + diskXML(h.image("data.raw", 'D'), "raw", "vdb", ""))
	h.awaitTicks("db")
	h.sh("virsh detach-disk db vdb --live --config")
	// The move is held before its stream begins, since QEMU finishes no unplug while it is stuck on that.
	there.sh(`mkdir -p /etc/libvirt/hooks/qemu.d; cd /etc/libvirt/hooks/qemu.d
		echo '#!/bin/sh
		cat >/dev/null
		if [ "$1 $2" = "db prepare" ]; then touch /run/held; until [ -e /run/go ]; do sleep 0.05; done; fi' >hold; chmod +x hold`)
	h.ferry("move", "db", "--to", there.name, "--id", "held", "--detach")
	h.eventually("the destination has the definition", func() bool { return there.succeeds("test -e /run/held") })
	h.sh("printf P | dd of=%s bs=1 seek=1024 conv=notrunc", image)
	soon(isGone)
	there.sh("touch /run/go")
	h.ferry("attach", "held")
	if there.awaitTicks("db"); there.hasSecondDisk() {
		h.t.Error("the disk has come back on the destination")
	}
}

// garbleFromLibvirt puts a relay in front of libvirt's socket, which changes a word in all that libvirt says.
func (h *libvirtHost) garbleFromLibvirt(word string) {
	dir := fmt.Sprintf("/proc/%d/root/run/libvirt/", h.anchor)
	h.sh("mv /run/libvirt/libvirt-sock /run/libvirt/behind-sock")
	listener := must.Get(net.ListenUnix("unix", &net.UnixAddr{Name: dir + "libvirt-sock"}))
	h.t.Cleanup(func() { listener.Close() })
	relay := func(to, from *net.UnixConn) {
		defer to.Close()
		for text, files := make([]byte, 1<<20), make([]byte, 64); ; {
			n, filesLength, _, _, err := from.ReadMsgUnix(text, files)
			if err != nil || n == 0 {
				return
			}
			// A file belongs to the last byte that was read. The other direction notices a failure.
			garbled := bytes.ReplaceAll(text[:n], []byte(word), bytes.ToLower([]byte(word)))
			_, _ = to.Write(garbled[:n-1])
			_, _, _ = to.WriteMsgUnix(garbled[n-1:], files[:filesLength], nil)
			for _, message := range must.Get(syscall.ParseSocketControlMessage(files[:filesLength])) {
				must.Work(syscall.Close(must.Get(syscall.ParseUnixRights(&message))[0]))
			}
		}
	}
	go func() {
		for client, err := listener.AcceptUnix(); err == nil; client, err = listener.AcceptUnix() {
			if daemon, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: dir + "behind-sock"}); err == nil {
				go relay(client, daemon)
				go relay(daemon, client)
			}
		}
	}()
}
