package confirm

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/network/liveness"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// Watch has a few hosts probe the silent hosts continuously, until the term ends. A check thus
// knows how long a kernel has been out of reach. The check's own probe would not be enough, because
// it could fall within a link's flap.
func (t *Tracker) Watch(ctx context.Context) {
	defer t.watchOnly(nil)
	for rest := watchInterval; wait.For(ctx, rest); {
		began := time.Now()
		var silent []inventory.Host
		for _, h := range t.fleet.HostsWhere(func(h *inventory.Host) bool { return h.Report.Silent() && !h.IsOff() }) {
			if len(silent) < maxProbed && (!t.knowsVMsOf(h) || len(t.fleet.Routes.TenantsOn(h.Name)) > 0 || t.mayHoldUpItsPlace(h)) {
				silent = append(silent, h)
			}
		}
		t.watchOnly(silent)
		if rest = watchInterval; len(silent) > 0 {
			t.probeFromEach(ctx, pickProbers(t.fleet.Hosts(""), silent), silent, nil, liveness.MostTries)
			rest = liveness.Window - time.Since(began) // probes that fail may return at once
		}
	}
}

// mayHoldUpItsPlace reports whether a silent host should be watched because a check may call
// IsDeadAndEmpty for it. A closed host is watched only once a check has asked, because many closed
// hosts are silent during a rollout.
func (t *Tracker) mayHoldUpItsPlace(h inventory.Host) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, watched := t.lastSign[h.Name]
	return h.KnownEmpty && (watched || !h.Cordoned)
}

// watch adds a host to the watched hosts.
func (t *Tracker) watch(host string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, watched := t.lastSign[host]; !watched && t.lastSign != nil {
		t.lastSign[host] = time.Now()
	}
}

// watchOnly replaces the set of watched hosts. A host that was already watched keeps its history.
func (t *Tracker) watchOnly(hosts []inventory.Host) {
	t.mu.Lock()
	defer t.mu.Unlock()
	signs := map[string]time.Time{}
	for _, h := range hosts {
		if signs[h.Name] = t.lastSign[h.Name]; signs[h.Name].IsZero() {
			signs[h.Name] = time.Now()
		}
	}
	t.lastSign = signs
}

// noteSigns records the results of one round of probes. If every prober has failed, the round
// proves nothing, so it counts as a sign of life from every host.
func (t *Tracker) noteSigns(silent []inventory.Host, findings []finding) {
	probed := slices.ContainsFunc(findings, func(f finding) bool { return f.err == nil })
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, h := range silent {
		_, watched := t.lastSign[h.Name]
		t.reached[h.Name] = slices.ContainsFunc(findings, func(f finding) bool { return f.reached[h.Name] })
		if watched && (!probed || t.reached[h.Name]) {
			t.lastSign[h.Name] = time.Now()
		}
	}
}

// hasBeenOutOfReach reports whether every probe of the last UnheardFor has missed the host.
func (t *Tracker) hasBeenOutOfReach(host string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	sign, watched := t.lastSign[host]
	return watched && time.Since(sign) >= UnheardFor
}

// KernelAnswers reports whether the last probes of a silent host have found its kernel alive.
func (t *Tracker) KernelAnswers(host string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.reached[host]
}
