package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// Every host keeps a signed list of the hosts, because the store and the controllers can lose their
// disks together. If a host's list is newer than the State, the host does not count as having
// vouched until its list has been read.

// ReadLists reads the hosts' lists that are newer than the State, merges them into the State, and
// returns the result.
func (t *Taker) ReadLists(ctx context.Context) (recovery.State, error) {
	current, err := t.backup.Update(ctx, nil) // which tells the inventory of the missing hosts
	if err != nil {
		return current, err
	}
	if current.Edition.Number == 0 { // only the hosts can tell a first installation from the loss of every disk
		t.fleet.Poller.AskUnasked(ctx)
	}
	for _, h := range t.UnreadLists(current) {
		if _, stalled := t.stalled.Load(h.Name); !stalled {
			if current, err = t.readHostList(ctx, h, current); err != nil {
				return current, err
			}
		}
	}
	return current, nil
}

// readHostList merges one host's list into the State. If the host fails to show its list, it is
// marked as stalled and left to RetryLists, so that it cannot hold up every command.
func (t *Taker) readHostList(ctx context.Context, h inventory.Host, current recovery.State) (recovery.State, error) {
	if !h.Report.HostList.Supersedes(current.Edition) {
		return current, nil // another host has shown that list
	}
	shown, err := fetchHostList(ctx, t.fleet, h.Name)
	if err != nil {
		slog.Debug("a host has yet to show its list of hosts", "host", h.Name, "error", err)
		t.stalled.Store(h.Name, nil)
		return current, nil
	}
	t.stalled.Delete(h.Name)
	list, err := backup.OpenList(shown, t.authority)
	if err != nil || !list.Edition.Supersedes(current.Edition) {
		slog.Warn("a host's list of hosts is not the one that it reported, and is discarded", "host", h.Name, "error", err)
		t.giveHostList(ctx, h.Name, nil)
		return current, nil
	}
	return t.backup.Learn(ctx, list)
}

// RetryLists reads all unread lists, including those of hosts that have failed to show theirs
// before.
func (t *Taker) RetryLists(ctx context.Context, current recovery.State) (err error) {
	for _, h := range t.UnreadLists(current) {
		if current, err = t.readHostList(ctx, h, current); err != nil {
			return err
		}
	}
	return nil
}

// UnreadLists returns the hosts that report a newer list than the State has taken in.
func (t *Taker) UnreadLists(current recovery.State) []inventory.Host {
	return t.fleet.HostsWhere(func(h *inventory.Host) bool {
		return !h.Vouched && h.Report.Answered() && h.Report.HostList.Supersedes(current.Edition)
	})
}

// AwaitRevocation returns once some host, other than the holder, keeps a list with the holder's
// revocation. It returns at once if every other host is declared down.
func AwaitRevocation(ctx context.Context, hosts *inventory.Inventory, authority *pki.Authority, holder pki.Peer, revoked pki.Revocations) error {
	if backup.Listable(revoked).Generation(holder) == 0 {
		return errors.New("the hosts' list has no room for more revocations; rotate the authority, which ends every old certificate")
	}
	keepers := slices.DeleteFunc(hosts.Hosts(""), func(h inventory.Host) bool {
		return !h.HasAgent() || h.Down || holder == pki.Peer{Role: pki.Host, Name: h.Name}
	})
	if len(keepers) == 0 {
		return nil
	}
	return wait.Until(ctx, func() error {
		var kept atomic.Bool
		answering, _ := spreadOut(hosts, func(h *inventory.Host) bool { return h.HasAgent() && !h.Down && !h.Report.Silent() })
		wait.Do(slices.Concat(heralds(hosts), answering), func(h inventory.Host) {
			shown, _ := fetchHostList(ctx, hosts, h.Name) // a host that fails keeps none
			if list, _ := backup.OpenList(shown, authority); list.Revoked.Generation(holder) >= revoked.Generation(holder) {
				kept.Store(true)
			}
		})
		if !kept.Load() {
			return errors.New("no host has stored the revocation; start the hosts' agents, which then get it by themselves")
		}
		return nil
	})
}

func fetchHostList(ctx context.Context, hosts *inventory.Inventory, host string) (*agentv1.HostList, error) {
	agent, err := hosts.Agent(host)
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

// giveHostList sends a host the list to keep. It only logs a failure: the host goes on reporting
// its old edition, so the next round tries again.
func (t *Taker) giveHostList(ctx context.Context, host string, list *agentv1.HostList) {
	ctx, cancel := context.WithTimeout(ctx, hostListTimeout)
	defer cancel()
	agent, err := t.fleet.Agent(host)
	if err == nil {
		_, err = agent.KeepHostList(ctx, connect.NewRequest(&agentv1.KeepHostListRequest{List: list}))
	}
	if err == nil {
		t.slow.Delete(host)
	} else if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.slow.Store(host, nil)
	}
	if err != nil {
		slog.Debug("a host has not taken the list of hosts", "host", host, "error", err)
		return
	}
	t.fleet.Poller.Ask(ctx, host)
}

// publishHostList returns the list that the hosts should have, and the answering hosts that lack
// it. has reports whether a host's edition is recent enough.
func (t *Taker) publishHostList(ctx context.Context, has func(backup.List, fleet.Edition) bool) (list backup.List, lacking []inventory.Host, err error) {
	current, err := t.ReadLists(ctx)
	isKeeper := func(h *inventory.Host) bool {
		return h.Report.Answered() && !h.Report.HostList.Supersedes(current.Edition)
	}
	someKeep := false
	for h := range t.fleet.AllHosts() {
		if someKeep = isKeeper(h); someKeep {
			break
		}
	}
	if err != nil || !someKeep {
		return list, nil, err
	}
	if list, err = t.backup.Publish(ctx, t.authority); err != nil {
		return list, nil, err
	}
	return list, t.fleet.HostsWhere(func(h *inventory.Host) bool { return isKeeper(h) && !has(list, h.Report.HostList) }), nil
}

// giveHostLists sends the list to the hosts in parallel. It returns once all the calls have ended,
// or stragglerWait after enough of them have ended. It does not wait for hosts that were slow
// before.
func (t *Taker) giveHostLists(ctx context.Context, list backup.List, hosts []inventory.Host, enough int) error {
	if len(hosts) == 0 {
		return nil
	}
	signed, err := list.Sign(t.authority)
	if err != nil {
		return err
	}
	waiting, stop := context.WithCancel(ctx)
	var ended atomic.Int32
	var calls errgroup.Group
	calls.SetLimit(givenAtOnce)
	for _, h := range hosts {
		if _, slow := t.slow.Load(h.Name); slow { // or else one host's disk would delay every boot
			go t.giveHostList(ctx, h.Name, signed)
			continue
		}
		calls.Go(func() error {
			t.giveHostList(ctx, h.Name, signed)
			if int(ended.Add(1)) == enough {
				time.AfterFunc(stragglerWait, stop)
			}
			return nil
		})
	}
	go func() {
		defer stop()
		_ = calls.Wait() // none fails
	}()
	<-waiting.Done()
	return nil
}

// heralds returns the few hosts that get every checkpoint. The choice depends only on the list of
// hosts, so a leader that has lost its disk together with the store still asks the same hosts.
func heralds(hosts *inventory.Inventory) []inventory.Host {
	few, _ := spreadOut(hosts, (*inventory.Host).HasAgent)
	return few
}

// spreadOut picks up to maxHeralds of the eligible hosts, in different racks, and counts them all.
func spreadOut(hosts *inventory.Inventory, eligible func(*inventory.Host) bool) (few []inventory.Host, among int) {
	var names []string // in order of rack
	for h := range hosts.AllHosts() {
		if eligible(h) {
			names = append(names, h.Name)
		}
	}
	for i, n := 0, min(len(names), maxHeralds); i < n; i++ {
		if h, known := hosts.Host(names[i*len(names)/n]); known {
			few = append(few, h)
		}
	}
	return few, len(names)
}

func (t *Taker) askHeraldsNotYetAsked(ctx context.Context) {
	unasked := slices.DeleteFunc(heralds(t.fleet), func(h inventory.Host) bool { return h.Down || !h.Report.Asked.IsZero() })
	t.fleet.Poller.Ask(ctx, inventory.Names(unasked)...)
}

// UnheardHeralds names the silent heralds if more than half of the heralds are silent, because
// every host that has the last checkpoint may then be among them. It returns nil for a small fleet,
// where every host is a herald and any one answer is enough.
func (t *Taker) UnheardHeralds() []string {
	few, among := spreadOut(t.fleet, (*inventory.Host).HasAgent)
	if among <= maxHeralds {
		return nil
	}
	unheard := slices.DeleteFunc(few, func(h inventory.Host) bool { return h.Report.Answered() })
	if len(unheard) <= maxHeralds/2 {
		return nil
	}
	return inventory.Names(unheard)
}

// HearHeralds finds out whether the heralds have a checkpoint that the State lacks, and sets
// State.Heard once enough of them have answered. See State.SeemsIntact for what depends on that.
func (t *Taker) HearHeralds(ctx context.Context) error {
	t.askHeraldsNotYetAsked(ctx)
	few := heralds(t.fleet)
	answered := slices.ContainsFunc(few, func(h inventory.Host) bool { return h.Report.Answered() })
	enough := answered && len(t.UnheardHeralds()) == 0 // before the reading, which then covers them
	current, err := t.ReadLists(ctx)
	unread := slices.ContainsFunc(t.UnreadLists(current), func(h inventory.Host) bool { return slices.Contains(inventory.Names(few), h.Name) })
	// A list may name more hosts, and one of those may have a later list.
	if err == nil && enough && !unread && slices.Equal(inventory.Names(few), inventory.Names(heralds(t.fleet))) {
		_, err = t.backup.Update(ctx, func(next *recovery.State) { next.Heard = next.Heard || next.Incarnation == current.Incarnation })
	}
	return err
}

// tellHeralds gives a new edition to more than half of the heralds, or failing that to every host
// that answers. It must come before anything relies on the edition, and waits only once for each
// edition. With hurry, it waits only briefly for the heralds beyond a majority, because a herald
// that has just died would take a second to time out.
func (t *Taker) tellHeralds(ctx context.Context, hurry bool) error {
	t.askHeraldsNotYetAsked(ctx)
	list, lacking, err := t.publishHostList(ctx, func(l backup.List, e fleet.Edition) bool { return l.Edition == e })
	if err != nil || len(lacking) == 0 || t.shared == list.Edition {
		return err
	}
	few := heralds(t.fleet)
	names := inventory.Names(few)
	var first, rest []inventory.Host
	for _, h := range lacking {
		// A host that lacks the present hosts may be one of an earlier list's heralds.
		if slices.Contains(names, h.Name) || !list.HasHostsOf(t.shared) && !list.HasHostsOf(h.Report.HostList) {
			first = append(first, h)
		} else {
			rest = append(rest, h)
		}
	}
	enough, answering := len(first), len(slices.DeleteFunc(slices.Clone(few), func(h inventory.Host) bool { return !h.Report.Answered() }))
	if hurry {
		enough -= max(answering-len(few)/2-1, 0) // which leaves more than half of the heralds
	}
	if err := t.giveHostLists(ctx, list, first, enough); err != nil {
		return err
	}
	told := slices.DeleteFunc(few, func(h inventory.Host) bool {
		h, _ = t.fleet.Host(h.Name)
		return !h.Report.Answered() || list.Edition.Supersedes(h.Report.HostList)
	})
	if len(told) <= maxHeralds/2 {
		err = t.giveHostLists(ctx, list, rest, len(rest))
	}
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	t.shared = list.Edition
	return nil
}

// keepSharing gives every host a list that has the present hosts.
func (t *Taker) keepSharing() {
	for ctx := t.term; wait.For(ctx, shareInterval); {
		list, lacking, err := t.publishHostList(ctx, backup.List.HasHostsOf)
		if err == nil {
			// In the order of polling, so that hosts which fail cannot starve the others.
			slices.SortStableFunc(lacking, func(a, b inventory.Host) int { return b.Report.Asked.Compare(a.Report.Asked) })
			err = t.giveHostLists(ctx, list, lacking[:min(len(lacking), givenAtOnce)], givenAtOnce)
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot give the hosts the list of hosts", "error", err)
		}
	}
}
