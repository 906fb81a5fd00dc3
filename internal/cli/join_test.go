package cli

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

func (r *rig) token(flags string) string {
	r.Helper()
	return strings.TrimSpace(r.expect(0, "token "+flags))
}

func wantLines(t *testing.T, path string, lines ...string) {
	t.Helper()
	text := string(must.Get(os.ReadFile(path)))
	for _, line := range lines {
		if !strings.Contains("\n"+text, "\n"+line+"\n") {
			t.Errorf("%s lacks the line %q:\n%s", filepath.Base(path), line, text)
		}
	}
}

func appendTo(path, text string) {
	must.Work(os.WriteFile(path, append(must.Get(os.ReadFile(path)), text...), 0o644))
}

func TestJoiningAgainKeepsAHostsSettings(t *testing.T) {
	t.Parallel()
	r, dir := newRig(t), t.TempDir()
	config := filepath.Join(dir, "agent.yaml")
	expect(t, 0, "join "+r.token("")+" --name r2h0 --addr 10.0.2.1 --rack r2 --memory 480GiB --link 25Gbit --uplink 100Gbit --pod p1 --pod-uplink 400Gbit --dir "+dir, "systemctl enable")
	appendTo(config, "# until the flapping is understood\nlog-level: debug\n")
	kept := []string{"addr: 10.0.2.1", "rack: r2", "link: 25Gbit", "uplink: 100Gbit", "pod: p1", "pod-uplink: 400Gbit", "# until the flapping is understood", "log-level: debug"}

	again := ferry(t, "join "+r.token("--name r2h0")+" --dir "+dir)
	wantLines(t, config, append(kept, "memory: 480GiB")...)
	if !strings.Contains(again.stdout, "systemctl restart ferry-agent") {
		t.Errorf("joining again does not say to restart the agent: %+v", again)
	}

	expect(t, 0, "join "+r.token("--name r2h0")+" --memory 500GiB --dir "+dir)
	wantLines(t, config, append(kept, "memory: 500GiB")...)
	expect(t, 0, "join "+r.token("--name r2h0")+" --addr 10.0.2.2 --dir "+dir, "still lead to 10.0.2.1", "ferry host readdress r2h0 --addr 10.0.2.2")
}

func TestAJoinWritesAndKeepsTheSettingsOfAdoptAll(t *testing.T) {
	t.Parallel()
	r, dir := newRig(t), t.TempDir()
	config, join := filepath.Join(dir, "agent.yaml"), "join "+r.token("")+" --name r2h0 --addr 10.0.2.1 --rack r2 --memory 4GiB --adopt-all --dir "+dir
	expect(t, 2, join+" --tenant-from nova/project", "--tenant-from takes")
	expect(t, 2, join+" --adopt-max-silence -1s", "--adopt-max-silence")
	expect(t, 0, join+" --tenant-from nova:project@uuid --adopt-max-silence 250ms")
	expect(t, 0, "join "+r.token("--name r2h0")+" --dir "+dir)
	wantLines(t, config, "adopt-all: true", "tenant-from: nova:project@uuid", "adopt-max-silence: 250ms")
	expect(t, 0, "join "+r.token("--name r2h0")+" --adopt-all=false --dir "+dir)
	wantLines(t, config, "adopt-all: false")
}

func TestAReinstalledHostGetsItsSettingsFromTheCluster(t *testing.T) {
	t.Parallel()
	r, dir := newRig(t), t.TempDir()
	host := must.Get(r.ledger.Host(t.Context(), "r0h0"))
	host.Memory, host.Link, host.Uplink = 1000*fleet.GiB+fleet.MiB, 2550*fleet.Mbit, 40*fleet.Gbit
	host.Pod, host.PodUplink = "p0", 400*fleet.Gbit
	host.MoveNetwork = fleet.MoveNetwork{Addr: netip.MustParseAddr("127.0.0.9"), Link: 2 * fleet.Gbit}
	r.register(host)
	expect(t, 0, "join "+r.token("--name r0h0")+" --uplink 100Gbit --dir "+dir)
	wantLines(t, filepath.Join(dir, "agent.yaml"), "rack: r0", "memory: 1024001MiB", "link: 2550Mbit", "uplink: 100Gbit", "pod: p0", "pod-uplink: 400000Mbit",
		"move-addr: 127.0.0.9", "move-link: 2000Mbit")
}

func TestAJoinFindsMistakesInTheNetworkForMoves(t *testing.T) {
	t.Parallel()
	r, dir := newRig(t), t.TempDir()
	join := "join " + r.token("") + " --name r2h0 --addr 127.0.0.8 --rack r2 --memory 4GiB --dir " + dir
	expect(t, 2, join+" --move-addr 127.0.0.9", "both --move-addr and --move-link")
	expect(t, 2, join+" --move-link 25Gbit", "both --move-addr and --move-link")
	expect(t, 2, join+" --move-link 25Gbit --move-addr 127.0.0.8", "as --addr is")
	expect(t, 2, join+" --move-link 25Gbit --move-addr ::1", "IPv4")
	expect(t, 2, join+" --move-link 25Gbit --move-addr 192.0.2.1", "cannot use its --move-addr")
	expect(t, 0, join+" --move-link 25Gbit --move-addr 127.0.0.9")
	wantLines(t, filepath.Join(dir, "agent.yaml"), "move-addr: 127.0.0.9", "move-link: 25Gbit")
	expect(t, 0, "join "+r.token("--name r2h0")+" --move-link 40Gbit --dir "+dir)
	wantLines(t, filepath.Join(dir, "agent.yaml"), "move-addr: 127.0.0.9", "move-link: 40Gbit")
}

func TestJoiningNeverChangesWhoAMachineIs(t *testing.T) {
	t.Parallel()
	r, other, dir := newRig(t), newRig(t), t.TempDir()
	expect(t, 0, "join "+r.token("")+" --name r2h0 --rack r2 --memory 4GiB --dir "+dir)
	expect(t, 0, "join "+r.token("--role viewer --name dana")+" --dir "+dir)
	files := []string{"agent/identity.pem", "agent.yaml", "viewer/identity.pem", "operator.yaml"}
	contents := func() (all string) {
		for _, name := range files {
			all += string(must.Get(os.ReadFile(filepath.Join(dir, name))))
		}
		return all
	}
	before := contents()

	expect(t, 3, "join "+r.token("")+" --dir "+dir, "ferry token --name r2h0")
	expect(t, 2, "join "+r.token("--name r2h1")+" --dir "+dir, "has joined as host r2h0")
	expect(t, 2, "join "+other.token("--name r2h0")+" --dir "+dir, "another cluster")
	expect(t, 2, "join "+other.token("--role operator --name dana")+" --dir "+dir, "another cluster")
	if contents() != before {
		t.Error("a join that was refused has changed the machine's files")
	}
}

func TestAMistakenJoinDoesNotSpendTheToken(t *testing.T) {
	t.Parallel()
	r, dir := newRig(t), t.TempDir()
	join := "join " + r.token("--name r2h0") + " --dir " + dir
	expect(t, 2, join+" --memory 4GiB", "--rack")
	expect(t, 2, join+" --rack r2 --memory 4GB", "4GB", "not a size")
	must.Do(t, os.WriteFile(filepath.Join(dir, "agent.yaml"), []byte("rack: [r2"), 0o644))
	expect(t, 2, join+" --rack r2 --memory 4GiB", "agent.yaml")
	must.Do(t, os.Remove(filepath.Join(dir, "agent.yaml")))
	expect(t, 0, join+" --rack r2 --memory 4GiB")
}

func TestAViewerJoinsReadsAndIsRefusedChanges(t *testing.T) {
	t.Parallel()
	r, dir := newRig(t), t.TempDir()
	expect(t, 0, "join "+r.token("--role viewer --name dana")+" --dir "+dir, "viewer dana")
	asDana := " --config " + filepath.Join(dir, "operator.yaml")
	expect(t, 0, "renew"+asDana, "renewed: viewer dana")
	expect(t, 0, "host list"+asDana, "r1h0")
	expect(t, 3, "cordon r0"+asDana, "refused")
	expect(t, 3, "token"+asDana, "refused")
	r.expect(3, "revoke operator ann", "yourself")
	r.expect(0, "revoke viewer dana", "revoked: viewer dana")
}

func TestATokenForNewHostsDoesNotGiveAwayAForgottenHostsName(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	r.afterPowerCut(r.store.Wipe)
	r.await("the controller misses r0h0", func() bool { return strings.Contains(r.run("host list").stdout, "r0h0") })

	settings := " --addr 10.0.0.1 --rack r0 --memory 1GiB --link 10Gbit --dir "
	if got := ferry(t, "join "+r.token("")+" --name r0h0"+settings+t.TempDir()); got.code == 0 || !strings.Contains(got.stderr, "has joined before") {
		t.Errorf("a token for new hosts took the name of one that runs a VM: %+v", got)
	}
	expect(t, 0, "join "+r.token("--name r0h0")+settings+t.TempDir())
	expect(t, 0, "join "+r.token("")+" --name r0h2"+settings+t.TempDir())
}
