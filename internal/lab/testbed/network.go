package testbed

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/machine"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// CutOneWay drops what the nodes or racks in from send to those in to, and returns
// once every machine does. An empty list stands for everybody.
func (b *Testbed) CutOneWay(from, to []string) (heal func() error, err error) {
	var mu sync.Mutex
	var heals []func() error
	err = wait.Each(b.Machines, func(m machine.Machine) error {
		heal, err := m.Cut(from, to)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			heals = append(heals, heal)
		}
		return err
	})
	return func() error { return wait.Each(heals, func(heal func() error) error { return heal() }) }, err
}

// Slow sets the rate of a node's link or a rack's uplink. Zero restores it.
func (b *Testbed) Slow(link string, rate fleet.Rate) error {
	return wait.Each(b.Machines, func(m machine.Machine) error { return m.Slow(link, rate) })
}

// PowerOffSwitch turns off a rack's switch. Powering on any of its hosts brings it back.
func (b *Testbed) PowerOffSwitch(rack string) error {
	return wait.Each(b.Machines, func(m machine.Machine) error { return m.PowerOffSwitch(rack) })
}

// ReadLinks reads the counters of every link. Those of a rack on several machines
// are added up, so that the judge checks the uplink as a whole.
func (b *Testbed) ReadLinks() ([]record.Link, error) {
	var mu sync.Mutex
	var all []topology.Reading
	err := wait.Each(b.Machines, func(m machine.Machine) error {
		readings, err := m.ReadLinks()
		mu.Lock()
		defer mu.Unlock()
		all = append(all, readings...)
		return err
	})
	return sumPieces(all), err
}

func sumPieces(readings []topology.Reading) (links []record.Link) {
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
		for direction, carried := range []fleet.Bytes{r.In, r.Out} {
			link := &links[i+direction]
			link.Bytes += carried
			link.Burst += burst
			link.Before = slices.MinFunc([]time.Time{link.Before, r.From}, time.Time.Compare)
			link.After = slices.MaxFunc([]time.Time{link.After, r.To}, time.Time.Compare)
		}
	}
	return links
}

// LimitSplitUplinks holds each uplink that is in pieces on several machines to its
// rate as a whole, until ctx ends. Its packets go straight from machine to machine,
// and only the counters come here.
func (b *Testbed) LimitSplitUplinks(ctx context.Context) {
	for i := range b.Local.SplitUplinks() {
		go func() {
			if err := b.limitUplink(ctx, i); err != nil {
				b.Fail(err)
			}
		}()
	}
}

func (b *Testbed) limitUplink(ctx context.Context, index int) error {
	var arbiter topology.Arbiter
	for last := time.Now(); wait.For(ctx, topology.ShareEvery); {
		split := b.Local.SplitUplinks()[index] // a fault may have changed its rate
		elapsed := time.Since(last)
		last = last.Add(elapsed)
		pieces := make([]topology.Usage, len(split.Parts))
		err := wait.Each(split.Parts, func(part int) (err error) {
			pieces[slices.Index(split.Parts, part)], err = b.Machines[part].ReadUplink(split.Direction)
			return err
		})
		if err != nil {
			return err
		}
		ceilings := arbiter.Decide(split.Rate, elapsed, pieces)
		if err := wait.Each(split.Parts, func(part int) error { return b.Machines[part].LimitUplink(split.Direction, ceilings) }); err != nil {
			return err
		}
	}
	return nil
}
