package controller

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/census"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// The store and the controllers can lose their disks together. So every host keeps a signed list of
// the hosts too. A host whose list is newer than the census has not vouched until that has been read.

// readHostLists returns the census, once it has taken in the newer lists that hosts have reported.
func (c *Controller) readHostLists(ctx context.Context) (census.Census, error) {
	current, err := c.census.Update(ctx, nil) // which tells the inventory of the missing hosts
	if err != nil {
		return current, err
	}
	if current.Edition.Number == 0 { // only the hosts can tell a first installation from the loss of every disk
		c.askHostsNotYetAsked(ctx)
	}
	for _, h := range c.hostsWithNewerLists(current) {
		if _, stalled := c.stalledHostLists.Load(h.Name); !stalled {
			if current, err = c.readHostList(ctx, h, current); err != nil {
				return current, err
			}
		}
	}
	return current, nil
}

// readHostList leaves a host that fails to retryHostLists, so that it cannot hold up every command.
func (c *Controller) readHostList(ctx context.Context, h inventory.Host, current census.Census) (census.Census, error) {
	if !h.Report.HostList.Supersedes(current.Edition) {
		return current, nil // another host has shown that list
	}
	shown, err := c.fetchHostList(ctx, h.Name)
	if err != nil {
		slog.Debug("a host has yet to show its list of hosts", "host", h.Name, "error", err)
		c.stalledHostLists.Store(h.Name, nil)
		return current, nil
	}
	c.stalledHostLists.Delete(h.Name)
	list, err := census.OpenList(shown, c.authority)
	if err != nil || !list.Edition.Supersedes(current.Edition) {
		slog.Warn("a host's list of hosts is not the one that it reported, and is discarded", "host", h.Name, "error", err)
		c.giveHostList(ctx, h.Name, nil)
		return current, nil
	}
	return c.census.Learn(ctx, list)
}

func (c *Controller) retryHostLists(ctx context.Context, current census.Census) (err error) {
	for _, h := range c.hostsWithNewerLists(current) {
		if current, err = c.readHostList(ctx, h, current); err != nil {
			return err
		}
	}
	return nil
}

// askHostsNotYetAsked is for what a new leader cannot leave to its polling.
func (c *Controller) askHostsNotYetAsked(ctx context.Context) {
	for ctx.Err() == nil {
		unasked := slices.DeleteFunc(c.fleet.Hosts(""), func(h inventory.Host) bool { return !h.HasAgent() || h.Down || !h.Report.Asked.IsZero() })
		if len(unasked) == 0 {
			return
		}
		c.fleet.Ask(ctx, hostNames(unasked[:min(len(unasked), hostsAskedAtOnce)])...)
	}
}

func (c *Controller) hostsWithNewerLists(current census.Census) []inventory.Host {
	return slices.DeleteFunc(c.fleet.Hosts(""), func(h inventory.Host) bool {
		return h.Vouched || !h.Report.Answered() || !h.Report.HostList.Supersedes(current.Edition)
	})
}

func (c *Controller) fetchHostList(ctx context.Context, host string) (*agentv1.HostList, error) {
	agent, err := c.fleet.Agent(host)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, hostListTimeout)
	defer cancel()
	shown, err := agent.ShowHostList(ctx, connect.NewRequest(&agentv1.ShowHostListRequest{}))
	if err != nil {
		return nil, err
	}
	return shown.Msg.List, nil
}

// giveHostList leaves a failure to the next round, as the host goes on reporting its old edition.
func (c *Controller) giveHostList(ctx context.Context, host string, list *agentv1.HostList) {
	ctx, cancel := context.WithTimeout(ctx, hostListTimeout)
	defer cancel()
	agent, err := c.fleet.Agent(host)
	if err == nil {
		_, err = agent.KeepHostList(ctx, connect.NewRequest(&agentv1.KeepHostListRequest{List: list}))
	}
	if err == nil {
		c.slowKeepers.Delete(host)
	} else if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		c.slowKeepers.Store(host, nil)
	}
	if err != nil {
		slog.Debug("a host has not taken the list of hosts", "host", host, "error", err)
		return
	}
	c.fleet.Ask(ctx, host)
}

// publishHostList returns the list that the hosts should have, and those that answer and lack it.
func (c *Controller) publishHostList(ctx context.Context) (list census.List, lacking []inventory.Host, err error) {
	current, err := c.readHostLists(ctx)
	keepers := slices.DeleteFunc(c.fleet.Hosts(""), func(h inventory.Host) bool {
		return !h.Report.Answered() || !h.Report.KeepsHostList || h.Report.HostList.Supersedes(current.Edition)
	})
	if err != nil || len(keepers) == 0 {
		return list, nil, err
	}
	if list, err = c.census.Publish(ctx, c.authority); err != nil {
		return list, nil, err
	}
	return list, slices.DeleteFunc(keepers, func(h inventory.Host) bool { return h.Report.HostList == list.Edition }), nil
}

func (c *Controller) giveHostLists(ctx context.Context, list census.List, hosts []inventory.Host) error {
	if len(hosts) == 0 {
		return nil
	}
	signed, err := list.Sign(c.authority)
	if err != nil {
		return err
	}
	var calls errgroup.Group
	calls.SetLimit(hostListsGivenAtOnce)
	for _, h := range hosts {
		if _, slow := c.slowKeepers.Load(h.Name); slow { // or else one host's disk would delay every move
			go c.giveHostList(ctx, h.Name, signed)
			continue
		}
		calls.Go(func() error {
			c.giveHostList(ctx, h.Name, signed)
			return nil
		})
	}
	return calls.Wait()
}

// heralds are the few hosts that hear of each creation and move. They depend only on the list of hosts, so
// a leader whose disk has gone back with the store's asks the ones that were told.
func heralds(hosts []inventory.Host) (few []inventory.Host) {
	hosts = slices.DeleteFunc(hosts, func(h inventory.Host) bool { return !h.HasAgent() })
	for i, n := 0, min(len(hosts), maxHeralds); i < n; i++ {
		few = append(few, hosts[i*len(hosts)/n]) // they are in order of rack
	}
	return few
}

func (c *Controller) askHeraldsNotYetAsked(ctx context.Context) {
	unasked := slices.DeleteFunc(heralds(c.fleet.Hosts("")), func(h inventory.Host) bool { return h.Down || !h.Report.Asked.IsZero() })
	c.fleet.Ask(ctx, hostNames(unasked)...)
}

// unheardHeralds names the heralds that do not answer, if they are so many that all who know of a
// forgotten VM may be among them. In a small fleet every host is a herald, and one answer is as good as any.
func (c *Controller) unheardHeralds() []string {
	hosts := slices.DeleteFunc(c.fleet.Hosts(""), func(h inventory.Host) bool { return !h.HasAgent() })
	if len(hosts) <= maxHeralds {
		return nil
	}
	unheard := slices.DeleteFunc(heralds(hosts), func(h inventory.Host) bool { return h.Report.Answered() })
	if len(unheard) <= maxHeralds/2 {
		return nil
	}
	return hostNames(unheard)
}

// shareHostListNow gives a new edition to more than half of the heralds, or else to every host that
// answers, before anything relies on it. It waits only once for each edition.
func (c *Controller) shareHostListNow(ctx context.Context) error {
	c.askHeraldsNotYetAsked(ctx)
	list, lacking, err := c.publishHostList(ctx)
	shared := cmp.Or(c.sharedHostList.Load(), new(fleet.Edition))
	if err != nil || len(lacking) == 0 || *shared == list.Edition {
		return err
	}
	few := heralds(c.fleet.Hosts(""))
	names := hostNames(few)
	var first, rest []inventory.Host
	for _, h := range lacking {
		// A host that lacks the present hosts may be one of an earlier list's heralds.
		if slices.Contains(names, h.Name) || !list.HasHostsOf(*shared) && !list.HasHostsOf(h.Report.HostList) {
			first = append(first, h)
		} else {
			rest = append(rest, h)
		}
	}
	if err := c.giveHostLists(ctx, list, first); err != nil {
		return err
	}
	told := slices.DeleteFunc(few, func(h inventory.Host) bool {
		h, _ = c.fleet.Host(h.Name)
		return !h.Report.Answered() || h.Report.KeepsHostList && list.Edition.Supersedes(h.Report.HostList)
	})
	if len(told) <= maxHeralds/2 {
		err = c.giveHostLists(ctx, list, rest)
	}
	if err != nil || ctx.Err() != nil {
		return err
	}
	c.sharedHostList.Store(&list.Edition)
	return nil
}

// heraldInheritedVMs comes before a term's first boot. The last leader may have written the VM's record,
// and died before it told the heralds. A new edition would hide a lost one, so the hosts are heard first.
func (c *Controller) heraldInheritedVMs(vm string) {
	t, err := c.leading()
	if err != nil {
		return
	}
	t.heraldInherited.Do(func() {
		if t.heralded.Load() {
			return
		}
		if _, err = c.findGapInLedger(t.ctx, "the name "+vm); err == nil {
			err = c.giveOut(t.ctx, func(context.Context) error { return nil })
		}
		if err != nil {
			slog.Debug("cannot begin an edition of the list of hosts", "error", err)
		}
	})
}

// keepSharingHostList returns when the term ends.
func (c *Controller) keepSharingHostList(ctx context.Context) {
	for wait.For(ctx, shareHostListInterval) {
		list, lacking, err := c.publishHostList(ctx)
		if err == nil {
			lacking = slices.DeleteFunc(lacking, func(h inventory.Host) bool { return list.HasHostsOf(h.Report.HostList) })
			// In the order of polling, so that hosts which fail cannot starve the others.
			slices.SortStableFunc(lacking, func(a, b inventory.Host) int { return b.Report.Asked.Compare(a.Report.Asked) })
			err = c.giveHostLists(ctx, list, lacking[:min(len(lacking), hostListsGivenAtOnce)])
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot give the hosts the list of hosts", "error", err)
		}
	}
}
