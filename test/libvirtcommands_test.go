package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
)

// In these tests an operator uses virsh on a domain that Ferry has adopted.

// obligingImage boots the ticker, which at each tick also gives up the PCI devices that are being unplugged.
func (l *libvirtLab) obligingImage(name string) (path string) {
	path = l.image(name, 'A')
	code := slices.Concat(ticker[:len(ticker)-3], []byte{
		0xba, 0x10, 0xae, 0x66, 0x31, 0xc0, 0x66, 0xef, // select bus 0
		0xb2, 0x04, 0x66, 0xed, 0xb2, 0x08, 0x66, 0xef, // read which slots are to go, and eject them
		0xf4, 0xeb, // hlt; and again
	})
	disk := must.Get(os.ReadFile(filepath.Join(l.behind, name)))
	copy(disk, append(code, byte(7-(len(code)+1))))
	must.Do(l.t, os.WriteFile(filepath.Join(l.behind, name), disk, 0o644))
	return path
}

// A new libvirtd gives out the name of a TAP that has gone.
func TestATAPThatHasAnUnpluggedOnesNameJoinsNoTenant(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	const secondMAC = "52:54:00:00:00:61"
	second := "<interface type='bridge'><mac address='" + secondMAC + "'/><source bridge='tenant'/><model type='virtio'/><rom enabled='no'/></interface>"
	here.adopt(diskXML(l.obligingImage("db.raw"), "raw", "vda", "")+second, slices.Concat(onATenantsNetwork, []string{"--ip", secondMAC + "=100.64.0.61"})...)
	here.sh("virsh detach-interface db bridge --mac %s; while [ -e /sys/class/net/vnet0 ]; do sleep 0.05; done", domainMAC)
	here.kill(here.pids(l.bin)...)
	here.sh("ip tuntap add vnet0 mode tap; ip link set vnet1 group 0") // the next agent puts each port into its group
	here.startAgent()
	l.eventually("the domain's other interface is connected", func() bool { return here.succeeds("grep -x 4789 /sys/class/net/vnet1/netdev_group") })
	if filters := here.sh("tc filter show dev vnet0 ingress"); filters != "" {
		t.Errorf("another guest's TAP is on the tenant's network: %s", filters)
	}
}

const (
	hasAutostart  = "virsh list --all --autostart --name | grep db"
	autostartLink = "/etc/libvirt/qemu/autostart/db.xml"
)

// awaitSettled returns once no move owes db anything here.
func (h *libvirtHost) awaitSettled() {
	h.t.Helper()
	h.eventually("the marker has gone", func() bool { return h.sh("ls %s/moving", h.data) == "" })
}

func TestAutostartThatIsTurnedOffDuringAMoveStaysOff(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	here.sh("virsh autostart db")
	const bootsWithItsHost = "unshare --mount sh -c 'mount -t tmpfs tmpfs /run; test -e " + autostartLink + "'" // as after a boot
	moveAndCancel := func(job string, meanwhile func()) {
		copying, cancelled := make(chan struct{}), make(chan struct{})
		l.at(trace.Copying, func() {
			close(copying)
			<-cancelled
		})
		l.ferry("move", "db", "--to", there.name, "--id", job, "--detach")
		l.eventually("the move has come to the copy", func() bool { return l.hasStruck(result{}) })
		if <-copying; !here.succeeds(hasAutostart) || here.succeeds(bootsWithItsHost) {
			t.Error("during the move, the flag must show as on, and must boot nothing")
		}
		meanwhile()
		l.try("cancel", job)
		close(cancelled)
		l.try("attach", job)
		here.awaitSettled()
	}
	if moveAndCancel("untouched", func() {}); !here.succeeds(hasAutostart) || !here.succeeds(bootsWithItsHost) {
		t.Error("a move that was cancelled has turned the flag off")
	}
	var disabling sync.WaitGroup
	moveAndCancel("disabled", func() { disabling.Go(func() { here.sh("until virsh autostart --disable db; do :; done") }) })
	if disabling.Wait(); here.succeeds(hasAutostart) || here.succeeds(bootsWithItsHost) {
		t.Error("a move that was cancelled has turned the flag on again")
	}

	here.sh("virsh autostart db")
	answer := here.askDuringTheCopy("virsh autostart --disable db")
	l.ferry("move", "db", "--to", there.name)
	said, err := answer()
	if there.awaitSettled(); (err == nil) == there.succeeds(hasAutostart) {
		t.Errorf("virsh has said %q, and the destination has %s", said, there.sh("virsh dominfo db | grep Autostart"))
	}
}

func TestAutostartThatIsTurnedOffAsADomainArrivesStaysOff(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	here.sh("virsh autostart db")
	l.at(trace.Resumed, func() { there.sh("virsh autostart --disable db") }) // the move has yet to settle
	l.ferry("move", "db", "--to", there.name)
	if there.awaitSettled(); there.succeeds(hasAutostart) {
		t.Error("the move has turned the flag on again")
	}
}

// The keeper and the agent are away, so the command surely comes before they have seen to the move.
func TestAutostartThatIsTurnedOffAfterARestartInAMoveStaysOff(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*libvirtHost){
		"libvirtd": func(h *libvirtHost) { h.kill(h.pids("libvirtd", "ferry-domain-keeper", h.bin)...) },
		"host": func(h *libvirtHost) {
			if h.cutPower(); h.succeeds("test -e " + autostartLink) {
				h.t.Error("without the hook, the flag would boot the domain")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, here, _ := newLibvirtLab(t)
			here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
			here.sh("virsh autostart db")
			struck := make(chan struct{})
			l.at(trace.Copying, func() {
				fault(here)
				close(struck)
			})
			l.moveUntil(struck)
			l.try("cancel", "struck")
			here.startLibvirt()
			here.sh("virsh autostart --disable db")
			if starts := here.sh("grep -c 'starting up' /var/log/libvirt/qemu/db.log"); starts != "1" {
				t.Errorf("the domain has been started %s times", starts)
			}
			here.startAgent()
			if here.awaitSettled(); here.succeeds(hasAutostart) || here.succeeds("test -L "+autostartLink) {
				t.Error("the move has turned the flag on again")
			}
		})
	}
}

// libvirt has the second flag since 11.2.
func TestEachAutostartFlagFollowsItsDomain(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	here.sh("virsh autostart db --once || virsh autostart db")
	const links = "find /etc/libvirt/qemu/autostart -type l -exec readlink {} +"
	const describe = "virsh dominfo db | grep Autostart; virsh dumpxml --inactive db; " + links
	before := here.sh(describe)
	l.ferry("move", "db", "--to", there.name)
	here.awaitSettled()
	there.awaitSettled()
	if now, left := there.sh(describe), here.sh(links); now != before || left != "" {
		t.Errorf("the domain had\n%s\nand has\n%s\nIts source has the links %q", before, now, left)
	}
}

// destroyAt has virsh destroy db once it is sealed, in a phase of its move. It returns what virsh has said.
func (h *libvirtHost) destroyAt(phase trace.Phase) (said string) {
	h.t.Helper()
	struck, done := make(chan struct{}), make(chan struct{})
	h.at(phase, func() {
		defer close(struck)
		h.sh("until %s; do sleep 0.05; done", isSealed)
		go func() {
			defer close(done)
			said, _ = h.attempt("virsh destroy db")
		}()
		h.sh("while grep -q 'ShdPnd:.0*$' /proc/$(cat /run/libvirt/qemu/db.pid)/status; do sleep 0.05; done") // until its signal has come
	})
	h.moveUntil(struck)
	<-done
	return said
}

func TestADomainThatIsDestroyedInThePauseRunsNowhere(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""), "--max-silence", "2m")
	said := here.destroyAt(trace.Transferred)
	l.eventually("the domain is stopped, or runs on", func() bool { return l.vm("db").State == "stopped" || there.console("db") != "" })
	if there.console("db") != "" || !strings.Contains(said, "destroyed") {
		t.Errorf("virsh has said %q, and on the destination the guest prints %.9q", said, there.console("db"))
	}
}
