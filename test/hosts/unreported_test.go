package hosts

import "testing"

// Bugs 164 and 689, where the agent has its machine to itself.
func TestAHostReportsAGuestInAContainerAndACrashAfterItsAgentHadStopped(t *testing.T) {
	c := newCluster(t, "r0h0")
	host := addressOf["r0h0"]
	c.run("ferry drain r0h0")

	// Under another name, only its KVM VM gives this QEMU away.
	c.on(host, `cp /usr/bin/qemu-system-x86_64 /usr/bin/other-vmm
		unshare --net other-vmm -accel kvm -m 16 -S -nodefaults -display none -daemonize -pidfile /run/other.pid`)
	c.expect(3, "ferry host check r0h0 --wait 0", "(other-vmm) runs a guest")
	c.on(host, "kill $(cat /run/other.pid)")
	c.run("ferry host check r0h0")

	bootIs := func(unclean string) {
		t.Helper()
		c.boot(host)
		c.on(host, `until grep "$(cat /proc/sys/kernel/random/boot_id)" /run/ferry/unclean-boot; do sleep 0.2; done; grep -w %s /run/ferry/unclean-boot`, unclean)
	}
	c.on(host, "systemctl stop ferry-agent")
	c.CutPower(host)
	bootIs("true")

	c.on(host, "systemctl stop ferry-agent; systemd-run --on-active 1 systemctl poweroff")
	select {
	case <-c.Off(host):
	case <-c.context().Done():
		t.Fatal("the host has not powered off")
	}
	bootIs("false")
}
