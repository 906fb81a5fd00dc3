package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 871. The next backup has already made its overlay, under the same name.
func TestARebootIgnoresAReplacedFileThatItsBootDoesNotName(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	here.sh("virsh snapshot-create-as db backup --disk-only --no-metadata")
	rebooted := make(chan result, 1)
	go func() { rebooted <- l.try("vm", "reboot", "db", "--timeout", "5m") }()
	l.eventually("the shutdown has begun", func() bool { return l.countInLogs("r0h0*", "has been told to shut down") > 0 })
	here.sh("virsh blockcommit db vda --active --pivot; mv %s %s/db.backup; virsh destroy db", l.image("next.raw", 'B'), l.shared)
	if r := <-rebooted; r.code != 0 {
		t.Fatal("a file that the domain no longer uses has kept it off:", r)
	}
	here.awaitTicks("db")
}

// Bug 781. A macvtap has the MAC of its guest, but no address.
func TestNoDomainThatHasTheControllersCardIsAdopted(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.start("db", domainXML("db", diskXML(l.image("db.raw", 'A'), "raw", "vda", "")))
	onControllers := func(script string) {
		for _, name := range []string{"controller0", "controller1"} {
			l.shIn(fmt.Sprintf("--net=/proc/%d/ns/net", l.pid(name)), script)
		}
	}
	onControllers("ip link add card address " + domainMAC + " type bridge; ip address add 192.0.2.1/32 dev card")
	l.expect(1, "vm adopt db --at r0h0", "leading controller")
	onControllers("ip address flush dev card")
	l.expect(0, "vm adopt db --at r0h0")
}

// Bug 22.
func TestTheDoctorNamesAShareThatFollowsLinks(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	settings := fmt.Sprintf("memory: 1GiB\nguest-dirs: [%s]\ndata: %s\n", l.shared, here.data)
	must.Do(t, os.WriteFile(filepath.Join(here.disk, "agent.yaml"), []byte(settings), 0o600))
	if said, _ := here.attempt("%s doctor --dir %s | grep isolation", here.bin, here.disk); !strings.HasPrefix(said, "warn") {
		t.Errorf("the doctor says %q", said)
	}
}

// Bug 111. agent.TestARestartedAgentStillRefusesAFormerLeader shows what the next agent does with the file.
func TestAnAgentWritesDownWhichControllerLeads(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	l.eventually("the agent has noted the term", func() bool { return here.succeeds("test -s %s/term", here.data) })
}
