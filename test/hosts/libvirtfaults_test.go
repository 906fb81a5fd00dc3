package hosts

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
)

// heldPhases are those at which an agent can be made to wait. The source has let go by Committed.
var heldPhases = []trace.Phase{trace.Copying, trace.Paused, trace.Transferred, trace.Committed, trace.Resumed, trace.Ended}

// Each of these returns when its victim has started again, and libvirt has taken its domains back.
var domainFaults = []struct{ name, script string }{
	// A libvirtd that is stopped with a move's job open hangs, in a phase from which the next resumes the guest.
	{"stop libvirtd", `pid=$(systemctl show -P MainPID libvirtd); kill $pid; sleep 1; kill -9 $pid 2>/dev/null || true` + restartLibvirt},
	{"kill libvirtd", `kill -9 $(systemctl show -P MainPID libvirtd)` + restartLibvirt},
	{"kill the agent", `systemctl reset-failed; systemctl kill --kill-whom main --signal KILL ferry-agent; systemctl restart ferry-agent`},
	{"kill the keeper", `kill -9 $(pgrep -f '^ferry-domain-keeper')`},
}

// libvirt cannot take back a sealed copy, whose QEMU is stopped.
const restartLibvirt = `
	until systemctl reset-failed && systemctl start libvirtd && { timeout 10 virsh domstats >/dev/null || [ $? = 124 ]; }; do sleep 0.2; done`

func TestADomainRunsOnceWhateverIsKilledInItsMove(t *testing.T) {
	t.Parallel()
	for disks, name := range []string{"without a disk", "with a disk"} {
		for _, side := range []string{"source", "destination"} {
			t.Run(name+"/"+side, func(t *testing.T) {
				m := newHeldMover(t, disks)
				for _, phase := range heldPhases {
					for _, fault := range domainFaults {
						m.logf("at %s, %s on the %s", phase, fault.name, side)
						victim := addressOf[map[string]string{"source": m.here, "destination": m.there}[side]]
						m.moveAndAt(phase, "", func() error {
							_, err := m.tryOn(victim, "%s", fault.script)
							return err
						})
					}
				}
				m.db.checkWorkload(m.here, m.there)
				m.run("ferry audit")
			})
		}
	}
}

func TestAFrozenAgentLeavesNoDomainPaused(t *testing.T) {
	m := newHeldMover(t, 1)
	for _, frozen := range []struct {
		phase  trace.Phase
		source bool
	}{{trace.Paused, true}, {trace.Paused, false}, {trace.Transferred, true}, {trace.Transferred, false}} {
		source, victim := addressOf[m.here], addressOf[m.there]
		if frozen.source {
			victim = source
		}
		m.moveAndAt(frozen.phase, "--max-silence 2s --reason test", func() error {
			const signal = "systemctl kill --kill-whom main --signal %s ferry-agent"
			if _, err := m.tryOn(victim, signal, "STOP"); err != nil {
				return err
			}
			if _, err := m.tryOn(source, `until [ "$(virsh domstate db)" = running ]; do sleep 0.2; done`); err != nil {
				return err
			}
			_, err := m.tryOn(victim, signal, "CONT")
			return err
		})
	}
	m.db.checkWorkload(m.here, m.there)
}

// A heldMover moves one domain between two hosts whose agents wait for it at each phase.
type heldMover struct {
	*cluster
	db          *domain
	here, there string

	mu     sync.Mutex
	phase  trace.Phase
	strike func() // nil once it has been called
}

func newHeldMover(t *testing.T, disks int) *heldMover {
	m := &heldMover{cluster: newLibvirtCluster(t), here: "r0h0", there: "r1h0"}
	dir := must.Get(os.MkdirTemp("", "observer")) // the path of a socket must be short
	t.Cleanup(func() { os.RemoveAll(dir) })
	listener := must.Get(net.Listen("unix", filepath.Join(dir, "socket")))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go m.observe(conn)
		}
	}()
	for _, host := range []string{m.here, m.there} {
		tunnel := m.Command(t.Context(), "ssh", "-N", "-R", "/run/observer:"+listener.Addr().String(), "root@"+addressOf[host])
		must.Do(t, tunnel.Start())
		go tunnel.Wait()
		m.on(addressOf[host], `
			until [ -S /run/observer ]; do sleep 0.2; done
			printf 'observer: /run/observer\nhold: %s\n' >>/etc/ferry/agent.yaml
			systemctl restart ferry-agent
			ferry doctor --wait 2m`, strings.ReplaceAll(fmt.Sprint(heldPhases), " ", ","))
	}
	spec := domainSpec{name: "db", n: 61, bridges: []string{"br0"}, disks: disks}
	m.startDomain(addressOf[m.here], spec)
	m.db = m.adopt(m.here, spec)
	m.db.startWorkload()
	return m
}

func (m *heldMover) observe(conn net.Conn) {
	defer conn.Close()
	for events := json.NewDecoder(conn); ; {
		var event trace.Event
		if events.Decode(&event) != nil {
			return
		}
		m.mu.Lock()
		strike := m.strike
		due := strike != nil && event.Phase == m.phase
		if due {
			m.strike = nil
		}
		m.mu.Unlock()
		if due {
			strike()
		}
		if event.Held {
			conn.Write([]byte{0})
		}
	}
}

// moveAndAt holds a move at a phase while it calls fault. The move must then end by itself, with
// the guest on one host, and without both copies having run.
func (m *heldMover) moveAndAt(phase trace.Phase, flags string, fault func() error) {
	m.t.Helper()
	struck := make(chan error, 1)
	m.mu.Lock()
	m.phase = phase
	m.strike = func() { struck <- fault() }
	m.mu.Unlock()
	report := m.run("ferry move db --to %s %s || [ $? = 1 ]", m.there, flags)
	select {
	case err := <-struck:
		must.Do(m.t, err)
	case <-m.context().Done():
		m.t.Fatalf("the move never came to %s:\n%s", phase, report)
	}
	m.logf("%s", strings.SplitN(report, "\n", 2)[0])
	m.awaitState("db", "running")
	if m.vm("db").Host == m.there {
		m.here, m.there = m.there, m.here
	}
	m.db.awaitOnlyOn(m.here, m.there)
	m.db.run("[ ! -e /tmp/wrong ]")
	m.db.checkRanOnce(m.here, m.there)
}
