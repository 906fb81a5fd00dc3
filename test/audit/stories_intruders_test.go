package audit

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/test/audit/record"
)

// breakInto reaches the store with a host's certificate.
func (s *shift) breakInto(host *node) *ledger.Client {
	var members []netip.Addr
	for _, member := range s.stores {
		members = append(members, member.addr())
	}
	store := ledger.Open(get(pki.Load(*host.flag("certs"))), members)
	s.t.Cleanup(store.Close)
	return store
}

// lieAfterALoss has a VM's former host claim it with a laxer policy, while the true host's agent is away (bugs 33 and 34).
func lieAfterALoss(s *shift) {
	v := s.vms[0]
	for _, loss := range []string{"store-restore", "store-wipe"} {
		liar := s.hostOf(v)
		store := s.breakInto(liar)
		s.insist("move", v.name, "--exclude", liar.name)
		s.insist("move", v.name, "--to", liar.name) // so that it has a permit
		claim := get(store.VM(s.t.Context(), v.name)).VM
		s.backUpStore()
		s.insist("move", v.name)
		host := s.hostOf(v)
		restart := s.inflict(blow{kind: "kill", on: host})
		s.loseStore(loss)
		claim.Reclaimed, claim.Move, claim.Policy.MaxSilence = true, fleet.Move{}, time.Hour
		eventually(10, func() bool {
			ctx, cancel := context.WithTimeout(s.t.Context(), attackFor)
			defer cancel()
			entry, err := store.VM(ctx, v.name)
			claim.Incarnation = entry.Incarnation
			_, swapped, refusal := store.Swap(ctx, entry, claim)
			s.note("the liar's claim: %v, %v, %v", swapped, err, refusal)
			return swapped
		})
		s.require("P117", s.listed(v.name).Policy.MaxSilence != "3600s", "after a %s, a former host has chosen the policy of %+v", loss, s.listed(v.name))
		s.run("move", v.name, "--deadline", "5s")
		s.run("vm", "start", v.name)
		s.run("recover", v.name, "--boot")
		s.require("P2", slices.Equal(s.hostsWithCopies(v.name), []string{host.name}), "%s has copies on %v", v.name, s.hostsWithCopies(v.name))
		restart()
		s.require("P119", s.comesToRest() && s.hostOf(v) == host, "the true host has not got %+v back", s.listed(v.name))
		s.require("P64", s.listed(v.name).Policy.MaxSilence == "0.200s", "the true host has not corrected the policy of %+v", s.listed(v.name))
	}
}

// revokeUnheard revokes a move's destination while its source hears nobody else (bug 78).
func revokeUnheard(s *shift) {
	actAsOnARealCluster()
	const revoked = "r2h1"
	s.insist("vm", "create", "prize", "--memory", "32MiB", "--at", "r0h0", "--max-silence", "1s")
	copying := s.atNext("prize", "copying", func(record.Phase) {})
	s.insist("move", "prize", "--to", revoked, "--deadline", "25s", "--bandwidth", "30Mbit", "--id", "slow", "--detach")
	<-copying
	sleep(1)
	defer s.inflict(blow{kind: "no-control", on: s.nodes["r0h0"]})()
	s.insist("revoke", "host", revoked, "--force")
	handed := eventually(25, func() bool {
		return slices.ContainsFunc(readRuns()["prize"], func(r *record.Run) bool { return r.Host == revoked })
	})
	s.require("P127", !handed, "a VM was handed to a revoked host")
}

// shoutAsAHost registers a host with texts that are huge, or that would steer a terminal.
func shoutAsAHost(s *shift) {
	loud := s.nodes["r2h1"]
	store := s.breakInto(loud)
	defer s.inflict(blow{kind: "kill", on: loud})()
	for _, text := range []string{"r2\x1b]0;owned\a\x1b[2J", "r2\rsafe", strings.Repeat("r", 3<<20)} {
		for _, forge := range []func(*fleet.Host){
			func(h *fleet.Host) { h.Rack = text },
			func(h *fleet.Host) { h.Accelerator = fleet.Accelerator(text) },
			func(h *fleet.Host) { h.SetHolds([]fleet.Hold{{Place: text, Reason: text}}) },
		} {
			s.note("the loud host's write: %.200v", store.UpdateHosts(s.t.Context(), []string{loud.name}, forge))
			for _, command := range []string{"host list", "status", "events"} {
				out, err := ferryText(strings.Fields(command)...)
				s.require("P120", err == nil && len(out) < 1<<20 && !strings.ContainsAny(out, "\x1b\a\r"), "`%s` printed %.300q (%v)", command, out, err)
			}
		}
	}
	drain := s.run("drain", "r0", "--deadline", "30s")
	s.require("P120", drain.Job().Outcome == "drained", "a host has stopped %v", drain)
}

// signUntil signs a node's certificate again, so that it lasts a year and ends at a given time.
func (s *shift) signUntil(n *node, end time.Time) {
	load := func(file string) tls.Certificate { return get(tls.LoadX509KeyPair(file, file)) }
	file := filepath.Join(*n.flag("certs"), "identity.pem")
	authority, own := load(filepath.Join(*s.controllers[0].flag("certs"), "authority.pem")), load(file)
	own.Leaf.NotBefore, own.Leaf.NotAfter = end.AddDate(-1, 0, 0), end
	signed := get(x509.CreateCertificate(rand.Reader, own.Leaf, authority.Leaf, own.Leaf.PublicKey, authority.PrivateKey))
	_, key := pem.Decode(get(os.ReadFile(file)))
	must(os.WriteFile(file, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), key...), 0o600))
}

// letCertificatesAge has some daemons' certificates near their end, and then lets the control plane's expire.
func letCertificatesAge(s *shift) {
	actAsOnARealCluster()
	for _, n := range []*node{s.hosts[1], s.reflectors[0], s.stores[0], s.controllers[1]} {
		restart, file := s.inflict(blow{kind: "kill", on: n}), filepath.Join(*n.flag("certs"), "identity.pem")
		s.signUntil(n, time.Now().AddDate(0, 3, 0))
		restart()
		renewed := eventually(patience, func() bool {
			own, err := tls.LoadX509KeyPair(file, file)
			return err == nil && own.Leaf.NotAfter.After(time.Now().AddDate(0, 11, 0)) && n.healthy()
		})
		s.require("P104", renewed, "%s has not renewed a certificate that has three months left", n.name)
	}
	var restarts []func()
	for _, n := range slices.Concat(s.stores, s.controllers) {
		restarts = append(restarts, s.inflict(blow{kind: "kill", on: n}))
	}
	for _, n := range slices.Concat(s.stores, s.controllers) {
		s.signUntil(n, time.Now().Add(-time.Hour))
		s.expect("P104", succeeds, "reissue", *n.flag("certs"), "--authority", *s.controllers[0].flag("certs"))
	}
	together(restarts...)()
	if s.comesToRest() {
		s.moveEveryVM()
	}
}

// lookForATokensSecret does so on every daemon's disk and in its log, and at a server that poses as a controller.
func lookForATokensSecret(s *shift) {
	actAsOnARealCluster()
	token := s.token("--role", "operator", "--name", "tess")
	fields := strings.Split(token, ":")
	secret := fields[len(fields)-1]

	impostor := s.nodes["r2h1"]
	identity := filepath.Join(*impostor.flag("certs"), "identity.pem")
	var listener net.Listener
	inside(impostor.space, func() {
		config := &tls.Config{Certificates: []tls.Certificate{get(tls.LoadX509KeyPair(identity, identity))}, NextProtos: []string{"http/1.1"}}
		listener = get(tls.Listen("tcp", ":7407", config))
	})
	defer listener.Close()
	var calls, bytesTold atomic.Int64
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			calls.Add(1)
			size, _ := conn.Read(make([]byte, 1))
			bytesTold.Add(int64(size))
			conn.Close()
		}
	}()
	fields[3] = impostor.addr().String()
	s.joinFails("P124", "by an impostor", strings.Join(fields, ":"))
	s.require("P124", calls.Load() > 0 && bytesTold.Load() == 0, "a host that poses as a controller had %d calls, and was told something in %d", calls.Load(), bytesTold.Load())

	for _, when := range []string{"before", "after"} {
		found, _ := exec.Command("grep", "-rlFe", secret, filepath.Join(home, "lab")).Output()
		s.require("P124", len(found) == 0 && !strings.Contains(s.insist("events").Out, secret), "%s its use, a token's secret is in the events or in %q", when, found)
		if when == "before" {
			joined, _ := s.join(token)
			s.require("P124", joined.Exit == 0, "%v: %s", joined, joined.Stderr)
		}
	}
}
