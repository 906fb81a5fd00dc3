package hosts

import (
	"strings"
	"testing"
)

func TestAHostShutsItsGuestDownFirst(t *testing.T) {
	c := newCluster(t, "r0h0")
	db := c.createGuest("db", "r0h0", debianRaw)
	db.run("echo only in memory so far >/root/note")

	c.on(addressOf["r0h0"], "systemd-run --on-active=1 systemctl poweroff")
	select {
	case <-c.Off(addressOf["r0h0"]):
	case <-c.context().Done():
		t.Fatal("the host has not powered off")
	}
	checkFilesystem(c, "debian.img", "raw")

	// If the agent could not tell the store before the host went, the next one does.
	c.boot(addressOf["r0h0"])
	c.awaitState("db", "stopped")
	c.until(func() error {
		_, err := c.try("ferry vm start db")
		return err
	})
	db.awaitShell()
	if note := db.run("cat /root/note"); !strings.Contains(note, "only in memory") {
		t.Errorf("the guest's last write was lost: %q", note)
	}
	if console := c.run("ferry vm console db"); console == "" {
		t.Error("the guest's console is empty after a boot")
	}
}
