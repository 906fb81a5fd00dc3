package plan

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

const gib = fleet.GiB

func TestAdmit(t *testing.T) {
	apart := kind{"db", gib, fleet.MBps, 0.5, spread}
	strict := kind{"strict", gib, 1800 * fleet.MBps, 1, unthrottled}
	patient := kind{"patient", gib, 1800 * fleet.MBps, 1, fleet.Policy{MaxSilence: 50 * time.Millisecond, MaxSlowdown: 0.7}}
	tests := []struct {
		name    string
		world   *world
		ask     func(*world)
		to      string // each move's destination, or - for none; empty if it does not matter
		blocked string // the kinds of blocker
		says    string // in the first of them
	}{
		{name: "a host may be filled exactly", world: newWorld(2, 1, 4*gib, 0),
			ask: func(w *world) { w.drain(w.run(quiet("web", gib), 4, "r0h0")) }, to: "r1h0 r1h0 r1h0 r1h0"},
		{name: "but not by a page more", world: newWorld(2, 1, 4*gib, 0), ask: func(w *world) {
			w.run(quiet("speck", fleet.PageSize), 1, "r1h0")
			w.drain(w.run(quiet("web", gib), 4, "r0h0"))
		}, blocked: "room", says: "1GiB in all has nowhere to go"},
		{name: "a packing that largest-first misses", world: newWorld(2, 2, 7*gib, 0), ask: func(w *world) {
			w.drain(w.run(quiet("three", 3*gib), 2, "r0h0", "r0h1"))
			w.drain(w.run(quiet("two", 2*gib), 4, "r0h0", "r0h1"))
			w.Fleet["r1h1"].Link /= 10
		}},
		{name: "spread VMs go to different hosts", world: newWorld(2, 2, 8*gib, 0),
			ask: func(w *world) { w.drain(w.run(apart, 2, "r0h0")) }, to: "r1h0 r1h1"},
		{name: "and not to one that has their kin", world: newWorld(2, 2, 8*gib, 0), ask: func(w *world) {
			w.drain(w.run(apart, 3, "r0h0", "r0h1", "r1h0")[:2])
		}, to: "r1h1 -", blocked: "spread"},
		{name: "a spread VM follows where its kin is leaving", world: newWorld(1, 3, 8*gib, 0),
			ask: func(w *world) { w.move(w.run(apart, 2, "r0h0", "r0h1"), "") }, to: "r0h2 r0h0"},
		{name: "a VM takes the room that another is leaving", world: newWorld(1, 3, gib, 0),
			ask: func(w *world) { w.move(w.run(quiet("web", gib), 2, "r0h0", "r0h1"), "") }, to: "r0h2 r0h0"},
		{name: "two full hosts cannot swap", world: newWorld(1, 2, gib, 0),
			ask: func(w *world) { w.move(w.run(quiet("web", gib), 2, "r0h0", "r0h1"), "") }, blocked: "room room"},
		{name: "a named host is never swapped", world: newWorld(2, 2, gib, 0), ask: func(w *world) {
			w.run(quiet("old", gib), 1, "r1h0")
			w.move(w.run(quiet("web", gib), 1, "r0h0"), "r1h0")
		}, to: "-", blocked: "room"},
		{name: "a cordoned host is refused even by name", world: newWorld(2, 1, 8*gib, 0), ask: func(w *world) {
			w.Fleet["r1h0"].Cordoned = true
			w.move(w.run(quiet("web", gib), 1, "r0h0"), "r1h0")
		}, blocked: "host", says: "that host is cordoned"},
		{name: "hosts that are down or silent are passed over", world: newWorld(2, 3, 8*gib, 0), ask: func(w *world) {
			w.Fleet["r1h0"].Down, w.Fleet["r1h1"].Silent = true, true
			w.drain(w.run(quiet("web", gib), 2, "r0h0"))
		}, to: "r1h2 r1h2"},
		{name: "a host that cannot run a guest is passed over", world: newWorld(2, 2, 8*gib, 0), ask: func(w *world) {
			w.drain(w.run(quiet("web", gib), 2, "r0h0"))
			w.moves[0].Barred = map[string]string{"r1h0": "no QEMU"}
			w.moves[1].Barred = map[string]string{"r1h0": "no QEMU", "r1h1": "no QEMU"}
		}, to: "r1h1 -", blocked: "hypervisor", says: "no QEMU"},
		{name: "a host with an old kernel takes only domains", world: newWorld(2, 1, 8*gib, 0), ask: func(w *world) {
			w.Fleet["r1h0"].DomainsOnly = true
			w.drain(w.run(quiet("web", gib), 2, "r0h0"))
			w.moves[0].VM.Hypervisor, w.moves[1].VM.Hypervisor = fleet.Libvirt, fleet.QEMU
		}, to: "r1h0 -", blocked: "hypervisor", says: "takes only libvirt's domains"},
		{name: "a VM faster than the link moves if it may be slowed", world: newWorld(2, 1, 8*gib, 0),
			ask: func(w *world) { w.drain(w.run(patient, 1, "r0h0")) }, to: "r1h0"},
		{name: "and is told what would do if it may not", world: newWorld(2, 1, 8*gib, 0),
			ask: func(w *world) { w.drain(w.run(strict, 1, "r0h0")) }, blocked: "policy", says: "raise max_slowdown to 0.4"},
		{name: "a suggested max_silence has room for a whole pass", world: newWorld(2, 1, 8*gib, 0), ask: func(w *world) {
			w.drain(w.run(kind{"fierce", gib, 3000 * fleet.MBps, 1, fleet.Policy{MaxSilence: time.Millisecond}}, 1, "r0h0")) // a pass takes 0.78s
		}, blocked: "policy", says: "raise max_silence to 1.9"},
		{name: "a pause within max_silence is refused for its share of that", world: newWorld(2, 1, 8*gib, 0), ask: func(w *world) {
			w.drain(w.run(kind{"fierce", gib, 3000 * fleet.MBps, 1, fleet.Policy{MaxSilence: time.Second}}, 1, "r0h0"))
		}, blocked: "policy", says: "may plan for only half of its max_silence of 1s"},
		{name: "a hot VM stays in its rack if the uplink is thin", world: newWorld(2, 2, 8*gib, 2*fleet.Gbit), ask: func(w *world) {
			w.run(quiet("old", 7*gib), 1, "r0h1")
			w.move(w.run(writer, 1, "r0h0"), "")
		}, to: "r0h1"},
		{name: "tenants' traffic counts against a path", world: newWorld(2, 2, 8*gib, 0), ask: func(w *world) {
			w.Fleet["r1h0"].In = 5 * fleet.Gbit
			w.move(w.run(writer, 1, "r0h0"), "r1h0")
		}, blocked: "policy", says: "r1h0's link"},
		{name: "but not against an uplink that it cannot be crossing", world: newWorld(2, 2, 8*gib, 10*fleet.Gbit), ask: func(w *world) {
			w.Fleet["r0h1"].In, w.Fleet["r0h1"].Out = 5*fleet.Gbit, 5*fleet.Gbit
			w.move(w.run(writer, 1, "r0h0"), "r1h0")
		}, to: "r1h0"},
		{name: "a deadline that cannot be met", world: newWorld(2, 2, 8*gib, fleet.Gbit), ask: func(w *world) {
			w.job.Deadline = 10 * time.Second
			w.drain(w.run(quiet("web", gib), 2, "r0h0"))
		}, blocked: "deadline", says: "r0's uplink at 1Gbit"},
		{name: "one host cannot understate its rack's uplink", world: newWorld(2, 3, 8*gib, 10*fleet.Gbit), ask: func(w *world) {
			w.Fleet["r0h0"].Uplink = fleet.Mbit
			w.drain(w.run(quiet("web", gib), 3, "r0h0", "r0h1", "r0h2"))
		}},
		{name: "nor hide it", world: newWorld(2, 3, 8*gib, fleet.Mbit), ask: func(w *world) {
			w.Fleet["r0h0"].Uplink = 0
			w.Fleet["r1h0"].Uplink = 0
			w.drain(w.run(kind{"idle", gib, 1, 0.3, fleet.DefaultPolicy}, 1, "r0h0"))
			w.moves[0].Barred = map[string]string{"r1h1": "no QEMU", "r1h2": "no QEMU"}
		}, blocked: "deadline", says: "uplink at 1Mbit"},
		{name: "in part, as many VMs as fit it", world: newWorld(2, 1, 8*gib, fleet.Gbit), ask: func(w *world) {
			w.job.Deadline, w.job.Partial = 10*time.Second, true
			w.drain(w.run(quiet("big", gib), 1, "r0h0"))
			w.drain(w.run(quiet("small", gib/4), 3, "r0h0"))
		}, to: "- r1h0 r1h0 r1h0", blocked: "deadline"},
		{name: "in part, with neither room nor time", world: newWorld(2, 1, gib, 0), ask: func(w *world) {
			w.job.Deadline, w.job.Partial = -time.Second, true
			w.run(quiet("old", gib), 1, "r1h0")
			w.drain(w.run(quiet("web", gib), 1, "r0h0"))
		}, to: "-", blocked: "room deadline"},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			w := test.world
			test.ask(w)
			v := Admit(w.Fleet, nil, w.moves)
			var kinds, to []string
			for _, b := range v.Blockers {
				kinds = append(kinds, string(b.Kind))
			}
			for _, m := range w.moves {
				to = append(to, m.To+"-"[min(len(m.To), 1):])
			}
			if got := strings.Join(kinds, " "); got != test.blocked {
				t.Fatalf("blocked by %q, want %q: %+v", got, test.blocked, v.Blockers)
			}
			if got := strings.Join(to, " "); test.to != "" && got != test.to {
				t.Errorf("went to %s, want %s", got, test.to)
			}
			if test.says != "" && !strings.Contains(fmt.Sprint(v.Blockers[0]), test.says) {
				t.Errorf("said %+v, want it to mention %q", v.Blockers[0], test.says)
			}
			if v.Estimate >= fleet.Forever {
				t.Error("the plan never ends")
			}
		})
	}
}

func TestOverlappingJobs(t *testing.T) {
	// A drain of 8 GiB takes 7s of r0's uplink, and a move of 1 GiB takes 0.9s.
	tests := []struct {
		name            string
		drain, move     time.Duration // their deadlines
		refused, before bool          // the move
	}{
		{"a small move does not wait behind a drain", time.Minute, time.Minute, false, true},
		{"unless that would make the drain late", 7500 * time.Millisecond, time.Minute, false, false},
		{"and if it cannot wait, it is the newcomer that is refused", 7500 * time.Millisecond, 2 * time.Second, true, false},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			w := newWorld(2, 2, 16*gib, 10*fleet.Gbit)
			w.job.Deadline = test.drain
			w.move(w.run(quiet("web", gib), 8, "r0h0"), "r1")
			Admit(w.Fleet, nil, w.moves)
			drain := w.job

			w.job = &Job{Deadline: test.move}
			move := w.run(quiet("db", gib), 1, "r0h1")
			move[0].Within = "r1"
			v := Admit(w.Fleet, w.moves, move)
			if refused, before := len(v.Blockers) > 0, w.job.Rank < drain.Rank; refused != test.refused || before != test.before {
				t.Errorf("refused: %v, goes first: %v (in %v); want %v, %v", refused, before, v.Estimate, test.refused, test.before)
			}
		})
	}
}

func TestASecondDrainSharesTheRoom(t *testing.T) {
	for _, test := range []struct {
		spare   fleet.Bytes // in r2
		refused bool
	}{{6 * gib, false}, {5 * gib, true}} {
		w := newWorld(3, 1, 8*gib, 0)
		w.Fleet["r2h0"].Memory = test.spare
		second := w.run(quiet("b", gib), 2, "r1h0")
		w.drain(w.run(quiet("a", gib), 4, "r0h0"))
		Admit(w.Fleet, nil, w.moves)

		w.Fleet["r1h0"].Cordoned = true
		job := &Job{Deadline: time.Minute}
		for _, m := range second {
			m.Job = job
		}
		v := Admit(w.Fleet, w.moves, second)
		if refused := len(v.Blockers) > 0; refused != test.refused {
			t.Errorf("with %v spare, refused is %v: %+v", test.spare, refused, v.Blockers)
		}
		if slices.ContainsFunc(w.moves, func(m *Transfer) bool { return m.To != "r2h0" }) {
			t.Errorf("with %v spare, the first drain lost its room", test.spare)
		}
	}
}

// A fleet is cut into VMs with no byte to spare, so a packing is known to exist.
func TestAnExactFitIsFound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hosts := rapid.IntRange(1, 6).Draw(t, "hosts")
		w := newWorld(2, hosts, 1024*gib, 0)
		for _, name := range hostsOf("r1", hosts) {
			w.Fleet[name].Memory = 0
			for i, size := range rapid.SliceOfN(rapid.SampledFrom([]fleet.Bytes{2, 3, 4, 5, 6, 8, 12}), 1, 6).Draw(t, "sizes") {
				k := quiet(fmt.Sprint("size", size), size*gib/4)
				if i == 0 && rapid.Bool().Draw(t, "spread") {
					k.group, k.policy = "db", spread
				}
				w.Fleet[name].Memory += k.memory
				w.drain(w.run(k, 1, rapid.SampledFrom(hostsOf("r0", hosts)).Draw(t, "source")))
			}
		}
		if blockers := Place(w.Fleet, w.moves); len(blockers) > 0 {
			t.Fatalf("refused: %+v", blockers[0])
		}
	})
}

// The search once took hosts with 0 and 14 free for those with 7 and 7, which had failed.
func TestAFitIsNotTakenForADeadEnd(t *testing.T) {
	w := newWorld(2, 2, 1024*gib, 0)
	w.Fleet["r1h0"].Memory, w.Fleet["r1h1"].Memory = 12*gib/4, 31*gib/4
	w.drain(w.run(kind{group: "db", memory: 5 * gib / 4, working: 1, policy: spread}, 1, "r0h0"))
	for _, size := range []fleet.Bytes{12, 12, 8, 6} {
		w.drain(w.run(quiet("web", size*gib/4), 1, "r0h0"))
	}
	if blockers := Place(w.Fleet, w.moves); len(blockers) > 0 {
		t.Errorf("refused: %+v", blockers[0])
	}
}

var replica = kind{"replica", gib / 2, fleet.MBps, 0.5, fleet.Policy{MaxSilence: 50 * time.Millisecond, SpreadRacks: true}}

func TestReplicasStayInSeparateRacks(t *testing.T) {
	tests := []struct {
		name    string
		at      []string // the first VMs move
		moving  int
		within  string
		wantsTo string // their racks, or the kind of blocker
	}{
		{"a drain passes over the racks of the other replicas", []string{"r0h0", "r1h0", "r2h1"}, 1, "", "r3"},
		{"two that shared a rack are parted", []string{"r0h0", "r0h1", "r2h0"}, 2, "", "r1 r3"},
		{"a VM may move within its own rack", []string{"r0h0", "r1h0"}, 1, "r0", "r0"},
		{"but not if another is there", []string{"r0h0", "r0h0"}, 1, "r0", "spread"},
		{"a named host is refused", []string{"r0h0", "r1h0"}, 1, "r1h1", "spread"},
	}
	for _, test := range tests {
		w := newWorld(4, 2, 4*gib, 0)
		moves := w.run(replica, len(test.at), test.at...)[:test.moving]
		if test.within == "" {
			w.drain(moves)
		} else {
			w.move(moves, test.within)
		}
		var got []string
		for _, b := range Admit(w.Fleet, nil, w.moves).Blockers {
			got = append(got, string(b.Kind))
		}
		for _, m := range placed(w.moves) {
			got = append(got, w.Fleet[m.To].Rack)
		}
		slices.Sort(got)
		if strings.Join(got, " ") != test.wantsTo {
			t.Errorf("%s: got %v, want %s", test.name, got, test.wantsTo)
		}
	}
}

// Whatever is asked, what is placed gets to its end, and on the way no host is
// overfilled, no spread group is joined, and no link is promised twice.
func TestEveryPlanCanBeCarriedOut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(3, 2, 3*gib, rapid.SampledFrom([]fleet.Rate{0, 4 * fleet.Gbit, 13 * fleet.Gbit}).Draw(t, "uplink"))
		hosts := slices.Concat(hostsOf("r0", 2), hostsOf("r1", 2), hostsOf("r2", 2))
		kinds := []kind{quiet("web", gib/2), quiet("big", 2*gib), {"db", gib, 100 * fleet.MBps, 0.5, spread}, replica, writer}
		jobs := []*Job{{Deadline: time.Hour}, {Deadline: time.Hour, Rank: 1}}
		for range rapid.IntRange(1, 20).Draw(t, "VMs") {
			k, at := rapid.SampledFrom(kinds).Draw(t, "kind"), w.Fleet[rapid.SampledFrom(hosts).Draw(t, "at")]
			w.job = rapid.SampledFrom(jobs).Draw(t, "job")
			if at.Used+k.memory <= at.Memory {
				w.move(w.run(k, 1, at.Name), rapid.SampledFrom([]string{"", "", "r1", "r2h0"}).Draw(t, "to"))
			}
		}
		Place(w.Fleet, w.moves)
		sim := newSimulation(NewBook(w.Fleet, w.moves))
		for sim.step() {
			sure := map[*link]fleet.Rate{}
			for _, r := range sim.active {
				if r.to.free < 0 || r.VM.MustSpread() && r.to.Groups[r.VM.Group]+r.to.joined[r.VM.Group] > 1 {
					t.Fatalf("%s has gone to %s, which cannot have it", r.VM.Name, r.To)
				}
				if others := r.to.rack.count(replica.group) - 1; r.VM.Policy.SpreadRacks && others > 0 && (r.from.rack != r.to.rack || others > 1) {
					t.Fatalf("%s has gone to %s, in the rack of another replica", r.VM.Name, r.To)
				}
				for _, l := range r.path {
					if r.Share.Finish && r.demanding() && r.Stage != Paused {
						if sure[l] += r.need(); sure[l] > 1.01*l.rate {
							t.Fatalf("%v is promised twice", l)
						}
					}
				}
			}
		}
		for _, f := range sim.byMove {
			t.Fatalf("%s from %s never gets to %s", f.VM.Name, f.From, f.To)
		}
	})
}

// Bursts that overlap leave a simulation no quiet spell to jump through.
func TestASimulationOfAHostsLiesEndsSoon(t *testing.T) {
	for name, lie := range map[string]func(*world, *Transfer){
		"a huge memory": func(_ *world, m *Transfer) {
			huge := m.profile
			huge.Memory = 64 * fleet.TiB
			huge.NonZero = 64 * fleet.TiB
			m.SetProfile(huge)
		},
		"a very stale copy": func(_ *world, m *Transfer) { m.SetPrepared(4096 * fleet.TiB) },
		"a very slow link": func(w *world, m *Transfer) {
			w.Fleet["r0h0"].Link = fleet.Mbit / 100
			m.profile.Bursts.Reach = 4 * fleet.KiB
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(2, 2, 1024*gib, 0)
			w.drain(w.run(kind{"liar", 16 * gib, 1, 0.3, unthrottled}, 8, "r0h0"))
			for i, m := range w.moves {
				profile := m.profile
				profile.Bursts = precopy.Bursts{For: time.Second, Quiet: 5 * time.Second, Rate: 1e12, Reach: gib, Phase: time.Duration(i) * 750 * time.Millisecond}
				m.SetProfile(profile)
				m.To = "r1h0"
				lie(w, m)
				m.Stage = Copying
			}
			sim := newSimulation(NewBook(w.Fleet, Clone(w.moves)))
			for steps := 0; sim.step(); steps++ {
				if steps > 5000 {
					t.Fatalf("the simulation has only reached %v", sim.now)
				}
			}
		})
	}
}

func TestAPartialJobThatLeavesOutAPreparedVMGivesUpItsCopy(t *testing.T) {
	w := newWorld(2, 1, 8*gib, fleet.Gbit)
	w.job.Deadline, w.job.Partial = time.Millisecond, true
	w.drain(w.run(quiet("web", gib), 1, "r0h0"))
	m := w.moves[0]
	m.TakeOver(&Transfer{From: "r0h0", To: "r1h0", Stage: Copying, Sent: fleet.MiB, Left: gib - fleet.MiB})
	if v := Admit(w.Fleet, nil, w.moves); len(v.Blockers) != 1 || m.To != "" || m.Stage != Queued {
		t.Errorf("the move is in stage %v, on its way to %q, with the blockers %+v", m.Stage, m.To, v.Blockers)
	}
}

func TestClosingAnEmptyRackMayNotMakeAnEarlierJobLate(t *testing.T) {
	for deadline, wantBlockers := range map[time.Duration]int{20 * time.Second: 1, time.Hour: 0, time.Second: 0} {
		w := newWorld(3, 1, 64*gib, 10*fleet.Gbit)
		w.Fleet["r2h0"].Link, w.job.Deadline = fleet.Gbit, deadline
		w.drain(w.run(quiet("web", gib), 8, "r0h0"))
		Place(w.Fleet, w.moves)
		w.Fleet["r1h0"].Cordoned = true
		if got := Admit(w.Fleet, w.moves, nil).Blockers; len(got) != wantBlockers {
			t.Errorf("beside a job with a deadline of %v, the blockers are %v", deadline, got)
		}
	}
}
