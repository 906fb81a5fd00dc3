package controller

import (
	"context"
	"log/slog"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/census"
	"github.com/tallowmere/ferry/internal/controller/inventory"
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
		if !h.Report.HostList.Supersedes(current.Edition) {
			continue // another host has shown that list
		}
		shown, err := c.fetchHostList(ctx, h.Name)
		if err != nil {
			slog.Debug("a host has yet to show its list of hosts", "host", h.Name, "error", err)
			continue
		}
		list, err := census.OpenList(shown, c.authority)
		if err != nil || !list.Edition.Supersedes(current.Edition) {
			slog.Warn("a host's list of hosts is not the one that it reported, and is discarded", "host", h.Name, "error", err)
			c.giveHostList(ctx, h.Name, nil)
		} else if current, err = c.census.Learn(ctx, list); err != nil {
			return current, err
		}
	}
	return current, nil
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
	for _, h := range hosts {
		calls.Go(func() error {
			c.giveHostList(ctx, h.Name, signed)
			return nil
		})
	}
	return calls.Wait()
}

// shareHostListNow gives a new edition to a few hosts in different racks, before anything
// relies on it. It waits only once for each edition.
func (c *Controller) shareHostListNow(ctx context.Context) error {
	list, lacking, err := c.publishHostList(ctx)
	if shared := c.sharedHostList.Load(); err != nil || len(lacking) == 0 || shared != nil && *shared == list.Edition {
		return err
	}
	var few []inventory.Host
	for i, n := 0, min(len(lacking), hostListsGivenFirst); i < n; i++ {
		few = append(few, lacking[i*len(lacking)/n]) // they are in order of rack
	}
	if err := c.giveHostLists(ctx, list, few); err != nil || ctx.Err() != nil {
		return err
	}
	c.sharedHostList.Store(&list.Edition)
	return nil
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
