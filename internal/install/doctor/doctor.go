// Package doctor checks whether a machine can run Ferry, and gives a remedy for each problem that
// it finds.
//
// It tries each feature instead of reading version numbers. It creates network devices only in a
// temporary namespace. All that it leaves behind is one empty file in each directory for guests,
// from which other hosts can tell that they share the directory.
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
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// A Finding is the outcome of one check.
type Finding struct {
	Check string `json:"check"`
	OK    bool   `json:"ok"`

	// Warning is set beside OK if Ferry works here, but not for every kind of VM.
	Warning bool `json:"warning,omitzero"`

	Detail string `json:"detail"` // what was found; if it is wrong, with the cure
}

// Verdict is the finding in a word.
func (f Finding) Verdict() string {
	switch {
	case !f.OK:
		return "FAIL"
	case f.Warning:
		return "warn"
	}
	return "ok"
}

// A warning is an error that does not fail its check.
type warning struct{ error }

func warnf(format string, args ...any) error { return warning{fmt.Errorf(format, args...)} }

func finding(check, fine string, err error) Finding {
	if err != nil {
		warned := errors.As(err, new(warning))
		return Finding{Check: check, OK: warned, Warning: warned, Detail: err.Error()}
	}
	return Finding{Check: check, OK: true, Detail: fine}
}

// Examine checks each daemon that is configured in dir. If one of them is an agent, or if
// there are none yet, it first checks what a host needs.
func Examine(ctx context.Context, dir string) []Finding {
	var daemons []Finding
	for _, role := range install.Daemons {
		config, err := install.ReadDaemon(install.ConfigFile(dir, role))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		findings := []Finding{finding("configuration", "", err)}
		if err == nil {
			findings = examineDaemon(ctx, role, config)
		}
		for _, f := range findings {
			f.Check = install.Verb(role) + ": " + f.Check
			daemons = append(daemons, f)
		}
	}

	host, err := install.ReadHost(dir)
	switch {
	case err == nil && host.TakesVMs():
		return slices.Concat(Kernel(), examineGuests(host.Name, host.GuestDirs), examineLibvirt(ctx, host.Libvirt, host.Markers), daemons)
	case err == nil:
		return slices.Concat(Kernel(), daemons)
	case len(daemons) == 0:
		return slices.Concat(Kernel(), examineGuests("", guestfile.Default))
	}
	return daemons
}

func examineDaemon(ctx context.Context, role pki.Role, config daemon.Config) []Finding {
	findings := []Finding{address(role, config.Addr)}
	id, err := pki.Load(config.Certs)
	if err != nil {
		return append(findings, finding("certificate", "", err))
	}
	running := health(ctx, role, config)
	findings = append(findings, certificate(id, config.Certs), reachStore(ctx, id, config.Store), running)
	if role == pki.Store {
		findings = append(findings, examineSync(config.Data))
	}
	if role == pki.Host && running.OK {
		findings = append(findings, pathMTU(config.Addr), finding("bridges", "none takes packets with a forged source", checkBridgesFilter(config.Addr)))
	}
	return findings
}

func address(role pki.Role, addr netip.Addr) Finding {
	link, err := linkWith(addr)
	if err != nil {
		return finding("address", "", err)
	}
	if role == pki.Host && link.MTU < underlayMTU {
		err = fmt.Errorf("%s has an MTU of %d, and tenants' packets need %d; raise it here and on the switches", link.Name, link.MTU, underlayMTU)
	}
	return finding("address", fmt.Sprintf("%s on %s, MTU %d", addr, link.Name, link.MTU), err)
}

// linkWith finds the interface that has a daemon's address.
func linkWith(addr netip.Addr) (net.Interface, error) {
	links, err := net.Interfaces()
	for _, link := range links {
		addrs, _ := link.Addrs()
		if slices.ContainsFunc(addrs, func(a net.Addr) bool { return strings.HasPrefix(a.String(), addr.String()+"/") }) {
			return link, nil
		}
	}
	return net.Interface{}, errors.Join(err, fmt.Errorf("no interface of this machine has the address %s; correct `addr` in the daemon's configuration", addr))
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
