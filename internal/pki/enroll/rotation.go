package enroll

import (
	"context"
	"crypto/tls"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/pki/enroll/enrollv1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// These are guesses. A survey of 4,000 hosts that are all silent takes 80 s.
const (
	probesAtOnce   = 250
	probeTimeout   = 5 * time.Second
	surveyTimeout  = 2 * time.Minute
	permitCheckers = 4
)

// mayLackVMs says why a host that is declared down holds up a rotation. No record can be put back once its permit's authority is retired.
const mayLackVMs = "it is declared down, but the store may have forgotten its VMs; start its agent, or confirm that it is powered off and run `ferry host down --fenced` for it"

// A Stage is how far a daemon has come in a rotation of the authority.
type Stage int

const (
	NotBegun Stage = iota
	Trusted        // it trusts the new authority
	Renewed        // and its certificate is from the new authority
	Retired        // and it trusts no other
)

// Stages has the stages that an operator can wait for, by name.
var Stages = map[string]Stage{"trusted": Trusted, "renewed": Renewed, "retired": Retired}

// Obstacles lists all that keeps a cluster from a stage of its rotation to the authority of that name.
// A host that is declared down and does not answer is no obstacle: it can join again later.
func Obstacles(survey *enrollv1.SurveyResponse, authority string, want Stage) (obstacles []string) {
	isOther := func(name string) bool { return name != authority }
	for _, d := range survey.Daemons {
		switch {
		case d.Error != "" && d.Down:
		case d.Error != "":
			obstacles = append(obstacles, fmt.Sprintf("%s cannot be asked: %s", d.Name, d.Error))
		case !slices.Contains(d.Trusted, authority):
			obstacles = append(obstacles, d.Name+" does not trust the new authority; run `ferry authority trust` there, and restart the daemon")
		case d.Trusted[len(d.Trusted)-1] != authority:
			obstacles = append(obstacles, d.Name+" trusts a newer authority than you do; run `ferry authority trust` on your own directory")
		case want >= Renewed && slices.ContainsFunc(d.Issuers, isOther) && d.Role == string(pki.Controller):
			obstacles = append(obstacles, d.Name+" still signs as an old authority; run `ferry authority switch` there, and restart the daemon")
		case want >= Renewed && slices.ContainsFunc(d.Issuers, isOther):
			obstacles = append(obstacles, d.Name+" has not renewed its certificate yet; it does so within ten minutes of the controllers' switch, if `ferry authority trust` has given it its pass")
		case want >= Retired && slices.ContainsFunc(d.Trusted, isOther):
			obstacles = append(obstacles, d.Name+" still trusts an old authority; run `ferry authority retire` there, and restart the daemon")
		}
	}
	if want >= Renewed && survey.OldPermits > 0 {
		obstacles = append(obstacles, fmt.Sprintf("%d VMs have permits from an old authority; the controllers replace each within ten minutes, once its VM is neither moving nor prepared", survey.OldPermits))
	}
	return obstacles
}

// Survey asks which authorities every daemon uses and trusts.
func (c Client) Survey(ctx context.Context) (*enrollv1.SurveyResponse, error) {
	c.timeout = surveyTimeout
	return ask(ctx, c, enrollv1.EnrollClient.Survey, &enrollv1.SurveyRequest{Controllers: texts(c.controllers)})
}

// Survey implements enrollv1.
func (s Server) Survey(ctx context.Context, req *enrollv1.SurveyRequest) (*enrollv1.SurveyResponse, error) {
	if err := daemon.Require(ctx, pki.Operator); err != nil {
		return nil, err
	}
	var controllers daemon.Addrs
	for _, text := range req.Controllers {
		if err := controllers.Set(text); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
	}
	whole := s.LedgerIsWhole == nil || s.LedgerIsWhole(ctx) // first, so that the permits of all that is put back are counted
	hosts, errHosts := s.allHosts(ctx)
	old, errPermits := s.vmsWithOldPermits(ctx)
	if err := errors.Join(errHosts, errPermits); err != nil {
		return nil, unavailable(err)
	}

	resp := &enrollv1.SurveyResponse{OldPermits: int32(len(old))}
	var probes errgroup.Group
	probes.SetLimit(probesAtOnce)
	add := func(role pki.Role, name string, addr netip.Addr, port uint16, down bool) {
		d := &enrollv1.DaemonTrust{Role: string(role), Name: fmt.Sprint(role, " ", name), Down: down && whole}
		resp.Daemons = append(resp.Daemons, d)
		probes.Go(func() error {
			if err := s.probe(ctx, netip.AddrPortFrom(addr, port), d); err != nil {
				d.Error = err.Error()
				if down && !whole {
					d.Error += "; " + mayLackVMs
				}
			}
			return nil
		})
	}
	for _, addr := range controllers {
		add(pki.Controller, addr.String(), addr, fleet.EnrollPort, false)
	}
	for _, addr := range s.Store {
		add(pki.Store, addr.String(), addr, fleet.StorePort, false)
	}
	for _, addr := range s.Reflectors {
		add(pki.Reflector, addr.String(), addr, fleet.ReflectorPort, false)
	}
	for _, host := range hosts {
		if host.HasAgent() {
			add(pki.Host, host.Name, host.Addr, fleet.AgentPort, host.Down)
		}
	}
	return resp, probes.Wait()
}

// allHosts includes those that the store has lost. It lists them first, so as to miss none that registers meanwhile.
func (s Server) allHosts(ctx context.Context) ([]fleet.Host, error) {
	var forgotten []fleet.Host
	if s.ForgottenHosts != nil {
		forgotten = s.ForgottenHosts()
	}
	hosts, err := s.Ledger.Hosts(ctx)
	for _, host := range forgotten {
		if !slices.ContainsFunc(hosts, func(h fleet.Host) bool { return h.Name == host.Name }) {
			hosts = append(hosts, host)
		}
	}
	return hosts, err
}

// probe learns from a TLS handshake who issued a daemon's certificate, and which issuers the daemon
// accepts. That is what the running daemon does, whatever its files say by now. On its enrollment
// port a controller also shows the authority as which it signs.
func (s Server) probe(ctx context.Context, addr netip.AddrPort, d *enrollv1.DaemonTrust) error {
	config := s.Identity.ClientTLS(pki.Role(d.Role), "")
	ownCertificate := config.GetClientCertificate
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		for _, der := range request.AcceptableCAs {
			var sequence pkix.RDNSequence
			if _, err := asn1.Unmarshal(der, &sequence); err != nil {
				return nil, err
			}
			var subject pkix.Name
			subject.FillFromRDNSequence(&sequence)
			d.Trusted = append(d.Trusted, subject.CommonName)
		}
		return ownCertificate(request)
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", addr.String())
	if err != nil {
		return err
	}
	defer conn.Close()
	for _, cert := range conn.(*tls.Conn).ConnectionState().PeerCertificates {
		d.Issuers = append(d.Issuers, cert.Issuer.CommonName)
	}
	return nil
}

// keepPermitsCurrent has the newest authority sign every VM's permit, for as long as a rotation
// lasts. A host needs its VMs' permits to put their records back into a store that has lost them.
func (s Server) keepPermitsCurrent(ctx context.Context) {
	if len(s.Identity.Authorities()) == 1 {
		return
	}
	rests := wait.Backoff{First: firstRenewalCheck, Last: lastRenewalCheck}
	for wait.For(ctx, rests.Next()) {
		if err := s.countersignPermits(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("cannot replace the old authority's permits yet", "error", err)
		}
	}
}

// countersignPermits changes only signatures. A permit keeps its serial, so it outranks just
// what it did before. A host reads the new signature when its agent next starts.
//
// A permit of release 0.1 is good with any settings, so it is bound to the record's. That begins
// before the controllers switch, so that the new authority signs no such permit for a move.
func (s Server) countersignPermits(ctx context.Context) error {
	switched := s.Authority.Name() == s.Identity.NewestAuthority()
	find := s.vmsWithUnboundPermits
	if switched {
		find = s.vmsWithOldPermits
	}
	names, err := find(ctx)
	if err != nil {
		return err
	}
	for _, name := range names {
		entry, err := s.Ledger.VM(ctx, name)
		if err != nil {
			return err
		}
		vm := entry.VM
		// A move's own swaps must find the record as its hosts left it.
		if !entry.Exists || vm.Move.UnderWay() || s.Identity.VerifyPermit(vm) != nil {
			continue
		}
		if s.Identity.VerifySettings(vm.Spec) == nil {
			vm.Spec = s.Authority.CountersignSettings(vm.Spec)
		}
		if isUnbound(vm) {
			vm.Spec = s.Authority.SignUnsignedSettings(vm.Spec)
			vm.Permit.SettingsSerial, vm.Permit.SettingsDigest = vm.Signed.Serial, vm.SettingsDigest()
		}
		vm.Permit = s.Authority.Countersign(vm)
		if _, _, err := s.Ledger.Swap(ctx, entry, vm); err != nil {
			return err
		}
	}
	return nil
}

// isUnbound reports whether a VM's permit is good with unsigned settings.
func isUnbound(vm fleet.VM) bool { return vm.Permit.Serial > 0 && vm.Permit.SettingsSerial == 0 }

func (s Server) vmsWithUnboundPermits(ctx context.Context) (names []string, err error) {
	vms, err := s.Ledger.VMs(ctx)
	for _, vm := range vms {
		if isUnbound(vm) {
			names = append(names, vm.Name)
		}
	}
	return names, err
}

// vmsWithOldPermits names the VMs whose permits would not outlast the retirement of old authorities.
func (s Server) vmsWithOldPermits(ctx context.Context) (names []string, err error) {
	vms, err := s.Ledger.VMs(ctx)
	var mu sync.Mutex
	// One signature takes about 0.1 ms to check, so a fleet's take 12 s on one core.
	wait.Do(slices.Collect(slices.Chunk(vms, len(vms)/permitCheckers+1)), func(some []fleet.VM) {
		for _, vm := range some {
			if s.Identity.HasOldPermit(vm) {
				mu.Lock()
				names = append(names, vm.Name)
				mu.Unlock()
			}
		}
	})
	return names, err
}
