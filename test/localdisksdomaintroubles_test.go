package test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Each trouble strikes a prepared copy, while the domain's writes are being followed. The guest must
// go on flushing throughout, and the drain that follows must lose nothing.
func TestADomainOutlastsTheTroublesOfItsDisksCopy(t *testing.T) {
	d := newFlushingDomain(t)
	from, to := "r0h0", "r1h0"
	virsh := func(args ...string) { must.Get(d.virshOn(from, args...)) }
	for _, trouble := range []struct {
		name   string
		strike func()
	}{
		{"the domain is restarted", func() {
			virsh("destroy", "db-0")
			d.awaitState("stopped")
			d.wantDisksOnlyOn(from, to)
			d.forgetFlushes()
			d.start(from)
		}},
		{"each agent is frozen", func() {
			for _, host := range []string{to, from} {
				d.signal(host, syscall.SIGSTOP)
				d.awaitNewFlushes()
				d.signal(host, syscall.SIGCONT)
			}
		}},
		{"the link is cut", func() {
			network, route := fmt.Sprintf("--net=/proc/%d/ns/net", d.pid(from)), " blackhole "+d.hostAddresses()[to]
			d.shIn(network, "ip route add"+route)
			d.awaitNewFlushes()
			d.shIn(network, "ip route delete"+route)
		}},
		{"the keeper is killed, and libvirtd restarts", func() {
			must.Do(t, syscall.Kill(d.processOn(from, "ferry-domain-keeper"), syscall.SIGKILL))
			d.withoutLibvirtd(from, d.awaitNewFlushes)
		}},
		{"the bitmap is lost", func() {
			var nodes struct {
				Return []struct {
					Name    string                  `json:"node-name"`
					Bitmaps []struct{ Name string } `json:"dirty-bitmaps"`
				}
			}
			must.Do(t, json.Unmarshal([]byte(must.Get(d.virshOn(from, "qemu-monitor-command", "db-0", "query-named-block-nodes"))), &nodes))
			removed := 0
			for _, node := range nodes.Return {
				for _, bitmap := range node.Bitmaps {
					said := must.Get(d.virshOn(from, "qemu-monitor-command", "db-0",
						fmt.Sprintf(`{"execute": "block-dirty-bitmap-remove", "arguments": {"node": %q, "name": %q}}`, node.Name, bitmap.Name)))
					if strings.HasPrefix(node.Name, "libvirt-") && !strings.Contains(said, `"error"`) {
						removed++
					}
				}
			}
			if removed == 0 {
				t.Fatalf("no bitmap has been removed from %+v", nodes)
			}
			d.awaitLog(from, "were changed during its move")
		}},
		{"a snapshot is taken, and a job commits it", func() {
			virsh("snapshot-create-as", "db-0", "--disk-only", "--no-metadata", "--diskspec", "vda,snapshot=no", "--diskspec", "vdb,snapshot=no",
				"--diskspec", "vdc,file="+filepath.Join(d.dir, "nodes/local/snapshot.qcow2"))
			d.awaitNewFlushes()
			virsh("blockcommit", "db-0", "vdc", "--shallow", "--active", "--pivot")
		}},
		{"the raw disk gets a qcow2 header", func() {
			for offset, magic := range []byte("QFI\xfb\x00\x00\x00\x03") {
				virsh("qemu-monitor-command", "--hmp", "db-0", fmt.Sprintf(`qemu-io -d virtio-disk1/virtio-backend "write -P %d %d 1"`, magic, offset))
			}
		}},
	} {
		t.Log(trouble.name)
		d.eventuallyRuns("drain", from, "--prepare")
		trouble.strike()
		d.awaitNewFlushes()
		d.eventuallyRuns("drain", from, "--dry-run")
		d.ferry("drain", from, "--deadline", "3m")
		d.ferry("undrain", from)
		from, to = to, from
	}
	d.awaitNewFlushes()
	d.ferry("lab", "power", "off", from, to)
	d.ferry("lab", "power", "on", from, to)
	d.wantDisksOnlyOn(from, to)
	if start := must.Get(os.ReadFile(d.onDrive(from, "log.raw")))[:3]; string(start) != "QFI" {
		t.Errorf("the raw disk begins with %q", start)
	}
}

// withoutLibvirtd kills a host's libvirtd, and starts another after meanwhile has returned.
func (d flushingDomain) withoutLibvirtd(host string, meanwhile func()) {
	qemu := strconv.Itoa(d.processOn(host, "guest=db-0"))
	must.Do(d.t, syscall.Kill(d.processOn(host, "libvirtd\x00"), syscall.SIGKILL))
	meanwhile()
	next := exec.Command("nsenter", "--target", qemu, "--pid", "--net", "--mount", "--uts", "libvirtd")
	next.Env = append(os.Environ(), "FERRY_LAB="+d.dir)
	must.Do(d.t, next.Start())
	go next.Wait() // it ends with the lab
	// A power cut first stops the daemon. nsenter then stops too, and the lab cannot end until it reaps its child.
	d.t.Cleanup(func() { _ = next.Process.Signal(syscall.SIGCONT) })
}
