//go:build !race

package handover

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// A stoppedWorld is three hosts that pass the local disk of a stopped VM around. It has no ledger:
// any host is asked at any time to boot the VM or to send its disk, as if by any command after any
// restore. A label once shown may reach its peer at any later time, and any number of times.
type stoppedWorld struct {
	drives
	shown  [3]interned[shownLabels]
	offers [maxMoves]offer // each is delivered at most once, however late

	// In the agents, and lost with them:
	sending [3]bool // the disk has been locked since it was offered
	flushed [3]bool // the incoming copy is whole, and the host has said so

	moves, faults uint8
	gaveUp        string // the last move for which an operator gave up writes
	destroyed     bool   // a fault has taken a host's storage, or its label
	lost          bool   // a wipe has taken the true copy
}

type offer struct {
	label interned[DiskLabel]
	from  uint8
}

type shownLabels struct {
	last    DiskLabel
	earlier interned[shownLabels]
}

func (w *stoppedWorld) each(host int, do func(DiskLabel)) {
	for list := w.shown[host]; list != 0; list = list.value().earlier {
		do(list.value().last)
	}
}

func (w stoppedWorld) steps(b bounds, bug diskBug, yield func(next stoppedWorld, disturbs bool, who int, name string)) {
	for i := range w.drives {
		step := func(disturbs bool, name string, change func(w *stoppedWorld)) {
			next := w
			change(&next)
			if label := next.label(i); label != w.label(i) {
				next.shown[i] = intern(shownLabels{label, w.shown[i]})
			}
			if next != w {
				yield(next, disturbs, i, name)
			}
		}
		w.sourceSteps(i, b, bug, step)
		w.destinationSteps(i, bug, step)
		if w.mayBoot(i, bug) && (!w.sending[i] || bug.skips == "lock") {
			step(true, "boots the VM, which writes and stops", func(w *stoppedWorld) { w.write(i) })
		}
		if w.mayDelete(i, bug) {
			step(true, "deletes its copy", func(w *stoppedWorld) { w.spoil(i) })
		}
		if label := w.label(i); label.AwaitsPeer() {
			w.each(slices.Index(diskHosts[:], label.Peer), func(peer DiskLabel) {
				step(false, "hears that its peer's copy is "+string(peer.State), func(w *stoppedWorld) { w.settle(i, peer, bug) })
			})
		}
		if w.faults < b.faults {
			w.faultSteps(i, bug, step)
		}
	}
}

type stoppedStep func(disturbs bool, name string, change func(w *stoppedWorld))

func (w *stoppedWorld) sourceSteps(i int, b bounds, bug diskBug, step stoppedStep) {
	for to, name := range diskHosts {
		if label, err := w.label(i).Offer(strconv.Itoa(int(w.moves)), name); err == nil && to != i && w.moves < b.moves {
			step(true, "offers its disk to "+name, func(w *stoppedWorld) {
				w.relabel(i, label, bug)
				w.offers[w.moves], w.sending[i] = offer{intern(label), uint8(i)}, true
				w.moves++
			})
		}
	}
	if !w.sending[i] {
		return
	}
	step(false, "gives up", func(w *stoppedWorld) { w.sending[i] = false })
	label := w.label(i)
	to := slices.Index(diskHosts[:], label.Peer)
	if theirs := w.label(to); theirs.State != DiskIncoming || theirs.Move != label.Move {
		return
	}
	step(false, "sends its disk, which the destination flushes", func(w *stoppedWorld) {
		w.drives[to].cached.whole, w.flushed[to] = w.drives[i].cached.whole, true
		if bug.skips != "flush" {
			w.flush(to)
		}
	})
	if leaving, err := label.Leave(label.Move); err == nil { // even too soon, since the destination does not rely on it
		step(false, "leaves", func(w *stoppedWorld) { w.relabel(i, leaving, bug); w.sending[i] = false })
	}
}

func (w *stoppedWorld) destinationSteps(i int, bug diskBug, step stoppedStep) {
	label := w.label(i)
	for n, o := range w.offers {
		mine := label
		if bug.skips == "epochs" {
			mine.Epoch = 0
		}
		if incoming, err := mine.Accept(o.label.value(), diskHosts[o.from]); err == nil && o.label.value().Peer == diskHosts[i] {
			step(true, "accepts an offer", func(w *stoppedWorld) {
				w.relabel(i, incoming, bug)
				w.spoil(i)
				w.offers[n], w.flushed[i] = offer{}, false
			})
		}
	}
	if label.State != DiskIncoming {
		return
	}
	step(false, "drops its copy", func(w *stoppedWorld) { w.relabel(i, label.Drop(), bug); w.flushed[i] = false })
	w.each(slices.Index(diskHosts[:], label.Peer), func(source DiskLabel) {
		arrived, err := label.Arrive(source.Move)
		if err == nil && (w.flushed[i] || bug.skips == "whole") && (source.State == DiskLeaving || bug.skips == "leaving") {
			step(false, "arrives", func(w *stoppedWorld) { w.relabel(i, arrived, bug); w.flushed[i] = false })
		}
	})
}

func (w *stoppedWorld) faultSteps(i int, bug diskBug, step stoppedStep) {
	fault := func(name string, change func(w *stoppedWorld)) {
		step(true, name, func(w *stoppedWorld) {
			w.sending[i], w.flushed[i] = false, false
			w.faults++
			change(w)
		})
	}
	fault("POWER LOSS", func(w *stoppedWorld) { w.cutPower(i) })
	fault("ITS STORAGE IS WIPED", func(w *stoppedWorld) {
		state := w.label(i).State
		w.lost = w.lost || w.drives[i].stable.whole && state != DiskSpare && state != DiskIncoming
		w.drives[i], w.destroyed = drive{}, true
	})
	fault("ITS LABEL IS DAMAGED", func(w *stoppedWorld) { w.relabel(i, DiskLabel{State: DiskDamaged}, bug); w.destroyed = true })
	// An operator who gave up the writes of both hosts of one move would have none left to lose.
	if label := w.label(i); label.AwaitsPeer() && w.gaveUp != label.Move {
		fault("AN OPERATOR GIVES UP ITS PEER'S WRITES", func(w *stoppedWorld) { w.loseWrites(i, bug); w.gaveUp = label.Move })
	}
}

// exploreStopped returns how many states there are, and the shortest history that breaks a promise.
func exploreStopped(b bounds, bug diskBug) (states int, problem string) {
	worlds, parents, into := []stoppedWorld{{drives: newDrives()}}, []int32{0}, [][]int32{nil}
	numbers := map[stoppedWorld]int32{worlds[0]: 0}
	failAt := func(n int32, failure string) (int, string) {
		history := ""
		for ; n != 0; n = parents[n] {
			var line string
			worlds[parents[n]].steps(b, bug, func(next stoppedWorld, _ bool, who int, name string) {
				if next == worlds[n] {
					line = fmt.Sprintf("\n%s: %s", diskHosts[who], name)
				}
			})
			history = line + history
		}
		return len(worlds), failure + " after:" + history
	}
	var canSettle []int32
	for n := int32(0); int(n) < len(worlds); n++ {
		w := worlds[n]
		if w.settled() {
			canSettle = append(canSettle, n)
		}
		broke := int32(0)
		w.steps(b, bug, func(next stoppedWorld, disturbs bool, _ int, _ string) {
			m, known := numbers[next]
			if !known {
				m = int32(len(worlds))
				numbers[next], worlds, parents, into = m, append(worlds, next), append(parents, n), append(into, nil)
			}
			if !disturbs {
				into[m] = append(into[m], n)
			}
			// A wipe may take the only copy. Even then no other may boot.
			if promise := next.broken(bug); strings.Contains(promise, "stale") || promise != "" && !next.lost {
				broke = m
			}
		})
		if broke != 0 {
			return failAt(broke, worlds[broke].broken(bug))
		}
	}
	reaches := make([]bool, len(worlds))
	for len(canSettle) > 0 {
		n := canSettle[0]
		if canSettle = canSettle[1:]; !reaches[n] {
			reaches[n], canSettle = true, append(canSettle, into[n]...)
		}
	}
	for n, w := range worlds {
		if !reaches[n] && !w.destroyed {
			return failAt(int32(n), "the labels can never settle without an operator")
		}
	}
	return len(worlds), ""
}

func TestEveryHistoryOfAStoppedVMWithALocalDisk(t *testing.T) {
	for _, b := range []bounds{{moves: 3, faults: 1}, {moves: 2, faults: 2}, {moves: 1, faults: 4}} {
		states, problem := exploreStopped(b, diskBug{})
		t.Logf("%d moves and %d faults: %d states", b.moves, b.faults, states)
		if problem != "" {
			t.Fatal(problem)
		}
	}
}

func TestEachStepOfTheRuleIsNeededForAStoppedVM(t *testing.T) {
	const stale, lost, stuck = "stale disk", "a flushed write is on no drive", "can never settle"
	takesForSpare := func(is func(peer DiskLabel) bool) diskBug {
		return diskBug{settle: func(l, peer DiskLabel) DiskLabel {
			if is(peer) {
				peer = DiskLabel{State: DiskSpare, Epoch: l.Epoch, Move: l.Move}
			}
			return l.Settle(peer)
		}}
	}
	for name, test := range map[string]struct {
		bug  diskBug
		want string
	}{
		"the VM may boot while its disk is sent": {diskBug{skips: "lock"}, lost},
		"no flush":                               {diskBug{skips: "flush"}, lost},
		"a partial copy arrives":                 {diskBug{skips: "whole"}, lost},
		"a copy arrives before its source left":  {diskBug{skips: "leaving"}, stale},
		"a late offer is accepted":               {diskBug{skips: "epochs"}, stuck},
		"a leaving label that is not durable":    {diskBug{unsynced: DiskLeaving}, stale},
		"an incoming label that is not durable":  {diskBug{unsynced: DiskIncoming}, stuck},
		"an arrived label that is not durable":   {diskBug{unsynced: DiskArrived}, lost},
		"a spare's label that is not durable":    {diskBug{unsynced: DiskSpare}, stale},
		"a live label that is not durable":       {diskBug{unsynced: DiskLive}, lost},
		"a leaving copy boots":                   {diskBug{boots: DiskLeaving}, stale},
		"an arrived copy boots":                  {diskBug{boots: DiskArrived}, stale},
		"a leaving copy is deleted":              {diskBug{deletes: DiskLeaving}, lost},
		"an arrived copy is deleted":             {diskBug{deletes: DiskArrived}, lost},
		"an incoming label is taken for proof":   {takesForSpare(func(p DiskLabel) bool { return p.State == DiskIncoming }), stale},
		"a missing label is taken for proof":     {takesForSpare(func(p DiskLabel) bool { return p.State == "" }), stale},
		"a damaged label is taken for proof":     {takesForSpare(func(p DiskLabel) bool { return p.State == DiskDamaged }), stale},
		"another move's spare is taken as proof": {takesForSpare(func(p DiskLabel) bool { return p.State == DiskSpare }), stale},
	} {
		t.Run(name, func(t *testing.T) {
			if _, problem := exploreStopped(bounds{moves: 2, faults: 2}, test.bug); !strings.Contains(problem, test.want) {
				t.Errorf("the exploration found %q, want %q", problem, test.want)
			}
		})
	}
}

// exploreRestores restores the store and some drives, each drive to any earlier instant, in every
// state that a few moves can reach. The ledger may then name any host. Such a host boots if its label
// is live, and if no label that the census has heard outdates it.
func exploreRestores(b bounds, outdates func(l, other DiskLabel) bool, waitsForAll bool) (cases int, problem string) {
	worlds := []stoppedWorld{{drives: newDrives()}}
	for seen := map[stoppedWorld]bool{}; len(worlds) > 0; worlds = worlds[1:] {
		w := worlds[0]
		w.steps(b, diskBug{}, func(next stoppedWorld, _ bool, _ int, _ string) {
			if !seen[next] {
				seen[next], worlds = true, append(worlds, next)
			}
		})
		for newest := range w.drives { // the one drive that is not restored
			if state := w.label(newest).State; !w.drives[newest].stable.whole || !w.label(newest).MayBeTrue() || state == DiskLeaving {
				continue
			}
			for restored := range w.drives {
				var labels []DiskLabel
				if restored == 0 { // the disk has no label before its first move
					labels = []DiskLabel{{}, {State: DiskLive}}
				}
				w.each(restored, func(l DiskLabel) { labels = append(labels, l) })
				for _, old := range labels {
					if restored == newest || !old.MayBoot() && old.State != "" {
						continue
					}
					if cases++; !waitsForAll || !outdates(w.label(newest), old) {
						return cases, fmt.Sprintf("%s boots a stale disk under %#v, and the true one is under %#v", diskHosts[restored], old, w.label(newest))
					}
					if w.label(newest).MayBoot() && outdates(old, w.label(newest)) {
						return cases, fmt.Sprintf("the restored %#v keeps the true %#v from booting", old, w.label(newest))
					}
					if raised := old.Outrank(2 * maxMoves); w.label(newest).State != DiskDamaged && (outdates(w.label(newest), raised) || !outdates(raised, w.label(newest))) {
						return cases, fmt.Sprintf("%#v was given up for %#v, and is a stale disk that may boot", w.label(newest), raised)
					}
				}
			}
		}
	}
	return cases, ""
}

func TestNoRestoreOfTheStoreAndOfDrivesBootsAStaleDisk(t *testing.T) {
	b := bounds{moves: 3, faults: 1}
	cases, problem := exploreRestores(b, DiskLabel.Outdates, true)
	if t.Log(cases, "restores"); problem != "" || cases == 0 {
		t.Fatal(problem)
	}
	if _, problem := exploreRestores(b, DiskLabel.Outdates, false); !strings.Contains(problem, "stale disk") {
		t.Errorf("with a fenced host taken for empty, the exploration found %q", problem)
	}
	if _, problem := exploreRestores(bounds{moves: 1}, func(l, other DiskLabel) bool { return l.Epoch > other.Epoch }, true); !strings.Contains(problem, "stale disk") {
		t.Errorf("with epochs alone, the exploration found %q", problem)
	}
}
