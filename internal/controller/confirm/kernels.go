package confirm

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/network/liveness"
)

// FindLiveKernel has a few hosts probe some silent ones now. It returns one whose kernel answers, and
// the host that has heard it. With neither a witness nor an error, the silent hosts' racks and the others
// that lend a prober have finished a probe, and have heard nothing. See onlyBystanders for the exception.
func (t *Tracker) FindLiveKernel(ctx context.Context, silent []inventory.Host) (alive inventory.Host, witness string, err error) {
	for some := range slices.Chunk(silent, maxProbed) {
		if alive, witness, err = t.probeToTheEnd(ctx, some); witness != "" || err != nil {
			break
		}
	}
	return alive, witness, err
}

// probeToTheEnd repeats each probe that does not finish, from another host of that rack if there is one.
func (t *Tracker) probeToTheEnd(ctx context.Context, silent []inventory.Host) (alive inventory.Host, witness string, err error) {
	finished, failures := map[string]bool{}, map[string]int{} // by rack, and by prober
	doubted := pickDoubted(t.fleet.Hosts(""), silent)
	allSaidSo := false // each prober of the last round that failed has itself reported that it cannot probe
	for round := 0; ; round++ {
		t.fleet.Poller.Insist(ctx, doubted...) // a stall of this controller makes sound hosts seem silent
		hosts := t.fleet.Hosts("")
		slices.SortStableFunc(hosts, func(a, b inventory.Host) int { return cmp.Compare(failures[a.Name], failures[b.Name]) })
		probers := slices.DeleteFunc(pickProbers(hosts, silent), func(h inventory.Host) bool { return finished[h.Rack] })
		if len(probers) == 0 || ctx.Err() != nil {
			return alive, "", ctx.Err()
		} else if round == probeRounds && allSaidSo && onlyBystanders(probers, silent, finished) {
			return alive, "", nil
		} else if round == probeRounds {
			return alive, "", err
		}
		doubted, allSaidSo = nil, true
		for i, found := range t.probeFromEach(ctx, probers, silent, nil, liveness.MostTries) {
			if j := slices.IndexFunc(silent, func(h inventory.Host) bool { return found.reached[h.Name] }); j >= 0 {
				return silent[j], found.prober, nil
			}
			if found.err == nil || connect.CodeOf(found.err) == connect.CodeUnimplemented { // a simulated host has no network
				finished[probers[i].Rack] = true
				continue
			}
			failures[found.prober]++
			allSaidSo = allSaidSo && connect.IsWireError(found.err) && connect.CodeOf(found.err) != connect.CodeDeadlineExceeded
			doubted, err = append(doubted, found.prober), fmt.Errorf("%s has not finished its probe: %w", found.prober, found.err)
		}
		if len(doubted) == 0 {
			return alive, "", nil
		}
	}
}

// onlyBystanders reports whether the probers that are left may be done without: none is in a silent host's
// rack, and another such rack has finished. Those racks are only a sample in any case.
func onlyBystanders(left, silent []inventory.Host, finished map[string]bool) bool {
	isOutside := func(rack string) bool {
		return !slices.ContainsFunc(silent, func(h inventory.Host) bool { return h.Rack == rack })
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(finished)), isOutside) &&
		!slices.ContainsFunc(left, func(h inventory.Host) bool { return !isOutside(h.Rack) })
}

// pickDoubted names the hosts that would be probers, but have yet to be asked or have only just fallen silent.
func pickDoubted(hosts, silent []inventory.Host) []string {
	isSuspect := map[string]bool{}
	for _, h := range silent {
		isSuspect[h.Name] = true
	}
	var answering, doubted []inventory.Host
	for _, h := range hosts {
		if h.Report.Answered() {
			answering = append(answering, h)
		} else if h.HasAgent() && !h.Down && !isSuspect[h.Name] && (!h.Report.Silent() || time.Since(h.Report.Failing) < UnheardFor) {
			doubted = append(doubted, h)
		}
	}
	picked := pickByRack(append(answering, doubted...), silent, func(*inventory.Host) bool { return true })
	return inventory.Names(slices.DeleteFunc(picked, func(h inventory.Host) bool { return h.Report.Answered() }))
}
