package lab

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/multimachine"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// On several machines, part 0 plays the scenario just as it would alone. Whatever
// must be done where a node is, it asks of the follower there (follow.go). A lab
// on one machine has no followers, and every node is here.

// clocksEvery is how often the followers' clocks are measured. They drift.
const clocksEvery = 5 * time.Second

// gather waits for the other parts, and has them build their share of the fleet.
func (l *lab) gather(ctx context.Context) error {
	if len(l.Peers) < 2 {
		return nil
	}
	l.progress.say("waiting for %s", show.Count(len(l.Peers)-1, "other part"))
	authority, err := os.ReadFile(filepath.Join(l.authorityDir(), pki.AuthorityKeyFile))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, bootPatience)
	defer cancel()
	for part := 1; part < len(l.Peers); part++ {
		peer, err := multimachine.Dial(ctx, l.parts(), part)
		if err != nil {
			return err
		}
		l.peers = append(l.peers, peer)
	}
	return l.elsewhere("Join", Invitation{l.Scenario, l.Peers, authority})
}

func (l *lab) parts() topology.Parts {
	return topology.Parts{Addrs: l.Peers, Self: l.Part, Outside: l.outside}
}

// followers are the other parts if this one leads, and otherwise none.
func (l *lab) followers() []*multimachine.Peer {
	if l.Part > 0 {
		return nil
	}
	return l.peers
}

// elsewhere calls a method of every Follower.
func (l *lab) elsewhere(method string, args any) error {
	return each(l.followers(), func(p *multimachine.Peer) error { return p.Call(method, args, nil) })
}

// everywhere does something here, while the followers do the same.
func (l *lab) everywhere(here func() error, method string, args any) error {
	both := []func() error{here, func() error { return l.elsewhere(method, args) }}
	return each(both, func(do func() error) error { return do() })
}

// away reports whether the node is on another part.
func (m *machine) away() bool { return m.Part != m.lab.Part }

// ask calls a method of the Follower that has the node.
func (m *machine) ask(method string, order Order, reply any) error {
	order.Node = m.Name
	return m.follower().Call(method, order, reply)
}

func (m *machine) follower() *multimachine.Peer { return m.lab.peers[m.Part-1] }

// undoable calls a method of a Follower that answers with a token for Undo.
func undoable(p *multimachine.Peer, method string, args any) (undo func() error, err error) {
	var token int
	err = p.Call(method, args, &token)
	return func() error { return p.Call("Undo", token, nil) }, err
}

// cutOneWay drops packets on every machine, and returns once they all do.
func (l *lab) cutOneWay(from, to []string) (heal func() error, err error) {
	healHere, err := l.net.Cut(from, to)
	if err != nil {
		return nil, err
	}
	heals := append(make([]func() error, len(l.followers())), healHere)
	err = each(l.followers(), func(p *multimachine.Peer) (err error) {
		heals[p.Part-1], err = undoable(p, "Cut", Cut{from, to})
		return err
	})
	return func() error { return each(heals, func(heal func() error) error { return heal() }) }, err
}

func (l *lab) slowLink(link string, rate fleet.Rate) error {
	return l.everywhere(func() error { return l.net.Slow(link, rate) }, "Slow", Order{Node: link, Rate: rate})
}

func (l *lab) powerOffSwitch(rack string) error {
	return l.everywhere(func() error { return l.net.PowerOff(rack) }, "PowerOffSwitch", rack)
}

// links reads the counters of every link. Those of a rack on several machines
// are added up, so the judge checks the uplink as a whole.
func (l *lab) links() ([]record.Link, error) {
	here, err := l.net.Read()
	pieces := append(make([][]topology.Reading, len(l.followers())), here)
	err = cmp.Or(err, each(l.followers(), func(p *multimachine.Peer) error {
		asked := time.Now()
		err := p.Call("ReadLinks", Nothing{}, &pieces[p.Part-1])
		for i := range pieces[p.Part-1] {
			pieces[p.Part-1][i].From, pieces[p.Part-1][i].To = asked, time.Now() // on this machine's clock
		}
		return err
	}))
	return addUp(slices.Concat(pieces...)), err
}

func addUp(readings []topology.Reading) (links []record.Link) {
	at, pieces := map[string]int{}, map[string]int{}
	for _, r := range readings {
		i, seen := at[r.Link]
		if !seen {
			i, at[r.Link] = len(links), len(links)
			blank := record.Link{Name: r.Link, Rate: r.Rate, Before: r.From, After: r.To}
			links = append(links, blank, blank)
			links[i+1].Out = true
		}
		burst := topology.Burst(r.Rate)
		if pieces[r.Link]++; pieces[r.Link] == 2 {
			burst += topology.SharedBurst(r.Rate)
		}
		for direction, bytes := range []fleet.Bytes{r.In, r.Out} {
			link := &links[i+direction]
			link.Bytes += bytes
			link.Burst += burst
			link.Before = slices.MinFunc([]time.Time{link.Before, r.From}, time.Time.Compare)
			link.After = slices.MaxFunc([]time.Time{link.After, r.To}, time.Time.Compare)
		}
	}
	return links
}

// A Leader is what part 0 serves to the followers.
type Leader struct {
	lab     *lab
	onPhase func(trace.Event)
}

// Phase returns once the faults that wait for e have struck.
func (s Leader) Phase(e trace.Event, _ *Nothing) error {
	s.onPhase(e)
	return nil
}

// Hear takes in what a follower's agents have reported, and tells the others.
func (s Leader) Hear(news multimachine.News, _ *Nothing) error {
	s.lab.recorder.spread(news)
	return nil
}

// lead has the followers start recording. From here on they report their agents'
// events, and their clocks are measured.
func (l *lab) lead(ctx context.Context, vms []fleet.VM, onPhase func(trace.Event)) error {
	if len(l.peers) == 0 {
		return nil
	}
	gone := func(part int) { l.fail(fmt.Errorf("part %d has gone; its own output says why", part)) }
	if err := multimachine.Serve(l.parts(), Leader{l, onPhase}, gone); err != nil {
		return err
	}
	l.relay(ctx)
	l.shareUplinks(ctx)
	go func() {
		for wait.For(ctx, clocksEvery) {
			if err := l.measureClocks(); err != nil {
				l.fail(err)
			}
		}
	}()
	return cmp.Or(l.elsewhere("Begin", vms), l.measureClocks())
}

func (l *lab) relay(ctx context.Context) {
	for _, p := range l.peers {
		go func() {
			if err := p.Relay(ctx, l.Part); err != nil {
				l.fail(err)
			}
		}()
	}
}

func (l *lab) measureClocks() error {
	return each(l.followers(), func(p *multimachine.Peer) error {
		clock, err := p.MeasureClock()
		if err != nil {
			return err
		}
		return p.Call("LogClock", clock, nil)
	})
}
