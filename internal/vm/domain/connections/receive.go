package connections

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/ti-mo/conntrack"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/move/pipe"
)

// Rules say which entries a destination takes.
type Rules struct {
	Guest   []netip.Addr   // one end must be among these
	Guarded []netip.Prefix // and neither in these

	// HasArrived reports whether the guest may be running here. This host's own entries are then the newer.
	HasArrived func() bool
}

func (r Rules) allow(e entry) bool {
	from, to := e.From.Addr(), e.To.Addr()
	guards := func(p netip.Prefix) bool { return p.Contains(from) || p.Contains(to) }
	return e.isWhole() && (slices.Contains(r.Guest, from) || slices.Contains(r.Guest, to)) && !slices.ContainsFunc(r.Guarded, guards)
}

// Receive adds a source's entries to this host's table, until the channel ends. It goes on after an entry that
// it cannot add, and returns why the last of those has failed.
func Receive(channel pipe.Channel, rules Rules) (failure error) {
	table, err := conntrack.Dial(nil)
	if err != nil {
		return fmt.Errorf("open the table of connections: %w", err)
	}
	defer table.Close()
	for {
		var entries []entry
		if pipe.ReadGreeting(channel, &entries) != nil || len(entries) == 0 && pipe.Greet(channel, entries) != nil {
			return failure
		}
		if err := rules.add(table, slices.DeleteFunc(entries, func(e entry) bool { return !rules.allow(e) })); err != nil {
			failure = err
		}
	}
}

func (r Rules) add(table *conntrack.Conn, entries []entry) (failure error) {
	if len(entries) == 0 {
		return nil
	}
	size, err := table.StatsGlobal()
	if err != nil {
		return err
	}
	if float64(size.Entries)+float64(len(entries)) > fullShare*float64(size.MaxEntries) && size.MaxEntries > 0 {
		return fmt.Errorf("the table has %d of at most %d connections; raise net.netfilter.nf_conntrack_max", size.Entries, size.MaxEntries)
	}
	for _, e := range entries {
		flow := e.flow()
		if own, err := table.Get(flow); err == nil && !r.HasArrived() && !isRouted(own) {
			_ = table.Delete(flow) // it may have ended meanwhile
		}
		if err := table.Create(flow); err != nil && !errors.Is(err, unix.EEXIST) {
			failure = fmt.Errorf("add the connection from %v to %v: %w", e.From, e.To, err)
		}
	}
	return failure
}

// isRouted reports whether an entry holds more than a filter's state, as when this host is also the
// guest's NAT gateway. To replace it would break the connection, even if the guest never came.
func isRouted(own conntrack.Flow) bool {
	return own.Status&conntrack.StatusNATMask != 0 || own.Mark != 0
}
