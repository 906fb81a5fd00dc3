// Package doctor finds what stands between a machine and a working Ferry, and
// names the cure for each.
//
// It tries things rather than reading version numbers, and changes nothing: what
// it must create, it creates in a network namespace that ends with the check.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/install"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/pki/enroll"
	"github.com/tallowmere/ferry/internal/store"
)

// A Finding is the outcome of one check.
type Finding struct {
	Check  string `json:"check"`
	OK     bool   `json:"ok"`
	Detail string `json:"detail"` // what was found; if it is wrong, with the cure
}

func finding(check, fine string, err error) Finding {
	if err != nil {
		return Finding{check, false, err.Error()}
	}
	return Finding{check, true, fine}
}

// Examine checks each daemon that is configured in dir. It checks the kernel too
// if one of them is an agent, or if there are none yet.
func Examine(ctx context.Context, dir string) (findings []Finding) {
	host := false
	for _, role := range install.Daemons {
		config, err := install.ReadDaemon(install.ConfigFile(dir, role))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		host = host || role == pki.Host
		if err != nil {
			findings = append(findings, finding(install.Verb(role)+": configuration", "", err))
			continue
		}
		for _, f := range examineDaemon(ctx, role, config) {
			f.Check = install.Verb(role) + ": " + f.Check
			findings = append(findings, f)
		}
	}
	if host || len(findings) == 0 {
		findings = append(Kernel(), findings...)
	}
	return findings
}

func examineDaemon(ctx context.Context, role pki.Role, config daemon.Config) []Finding {
	findings := []Finding{address(role, config.Addr)}
	id, err := pki.Load(config.Certs)
	if err != nil {
		return append(findings, finding("certificate", "", err))
	}
	return append(findings, certificate(id, config.Certs), reachStore(ctx, id, config.Store), health(ctx, role, config))
}

// underlayMTU carries a tenant's 1,500 bytes inside VXLAN.
const underlayMTU = 1550

func address(role pki.Role, addr netip.Addr) Finding {
	links, err := net.Interfaces()
	for _, link := range links {
		addrs, _ := link.Addrs()
		if !slices.ContainsFunc(addrs, func(a net.Addr) bool { return strings.HasPrefix(a.String(), addr.String()+"/") }) {
			continue
		}
		if role == pki.Host && link.MTU < underlayMTU {
			err = fmt.Errorf("%s has an MTU of %d, and tenants' packets need %d; raise it here and on the switches", link.Name, link.MTU, underlayMTU)
		}
		return finding("address", fmt.Sprintf("%s on %s, MTU %d", addr, link.Name, link.MTU), err)
	}
	return finding("address", "", errors.Join(err, fmt.Errorf("no interface of this machine has the address %s; correct `addr` in the daemon's configuration", addr)))
}

func certificate(id *pki.Identity, dir string) Finding {
	var err error
	until := id.Expiry().Format(time.DateOnly)
	switch left := time.Until(id.Expiry()); {
	case left < 0 && (id.Role == pki.Controller || id.Role == pki.Store): // without which nobody can make a token
		err = fmt.Errorf("the certificate expired on %s; run `ferry reissue %s` and restart the daemon. On a machine without a controller, see `ferry reissue --help` first", until, dir)
	case left < enroll.RenewWithin-renewalGrace:
		err = fmt.Errorf("the certificate is valid only until %s, and the daemon has not renewed it; see the daemon's log, or join again with a token from `ferry token --role %s --name %s`", until, id.Role, id.Name)
	}
	return finding("certificate", fmt.Sprintf("%s, until %s", id.Peer, until), err)
}

func reachStore(ctx context.Context, id *pki.Identity, members []netip.Addr) Finding {
	var trouble []string
	for i, answer := range store.AskAll(ctx, daemon.Client(id, pki.Store, ""), members) {
		if answer.Err != nil {
			trouble = append(trouble, answer.Err.Error())
		} else if !answer.Serving() {
			trouble = append(trouble, fmt.Sprintf("%s is %s: %s", members[i], answer.Stage, answer.Trouble))
		}
	}
	if len(trouble) > 0 {
		return finding("store", "", fmt.Errorf("%s; run `ferry store status` on a member", strings.Join(trouble, "; ")))
	}
	return finding("store", fmt.Sprintf("%d of %[1]d members are serving", len(members)), nil)
}

func health(ctx context.Context, role pki.Role, config daemon.Config) Finding {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	req, _ := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/healthz", netip.AddrPortFrom(config.Addr, config.MetricsPort)), nil)
	resp, err := new(http.Transport).RoundTrip(req)
	if err != nil {
		return finding("health", "", fmt.Errorf("the daemon does not answer: %w; see `systemctl status ferry-%s`", err, install.Verb(role)))
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(resp.Body, 1024))
		err = errors.New(strings.TrimSpace(string(why)))
	}
	return finding("health", "running and ready", err)
}
