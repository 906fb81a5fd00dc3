package connections

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/mdlayher/netlink"
	"github.com/ti-mo/conntrack"
	"github.com/ti-mo/netfilter"

	"github.com/tallowmere/ferry/internal/move/pipe"
)

type sender struct {
	channel pipe.Channel
	guest   []netip.Addr
}

// Send returns once the destination has the connections of those addresses. It goes on sending
// their changes until ctx ends, or the channel fails.
func Send(ctx context.Context, channel pipe.Channel, guest []netip.Addr) error {
	s := sender{channel, guest}
	ctx, end := context.WithCancel(ctx)
	events, err := listen(ctx)
	if err == nil {
		err = s.sendAll()
	}
	if err == nil {
		err = errors.Join(pipe.Greet(channel, []entry{}), pipe.ReadGreeting(channel, new([]entry)))
	}
	if err != nil {
		end()
		return err
	}
	go func() {
		defer end()
		s.follow(ctx, events)
	}()
	return nil
}

// listen tells of every connection of the host that begins or changes, until ctx ends.
func listen(ctx context.Context) (<-chan conntrack.Event, error) {
	table, err := conntrack.Dial(nil)
	if err != nil {
		return nil, fmt.Errorf("open the table of connections: %w", err)
	}
	events := make(chan conntrack.Event, batchSize)
	var failure <-chan error
	if err = errors.Join(table.SetOption(netlink.NoENOBUFS, true), table.SetReadBuffer(eventBuffer)); err == nil {
		failure, err = table.Listen(events, 1, []netfilter.NetlinkGroup{netfilter.GroupCTNew, netfilter.GroupCTUpdate})
	}
	if err != nil {
		table.Close()
		return nil, fmt.Errorf("follow the table of connections: %w", err)
	}
	context.AfterFunc(ctx, func() {
		closed := make(chan struct{})
		go func() {
			defer close(closed)
			table.Close() // which waits until all that was heard has been taken
		}()
		for {
			select {
			case <-events:
			case _, open := <-failure: // the resends have made up for it
				if !open {
					return
				}
			case <-closed:
				return
			}
		}
	})
	return events, nil
}

func (s sender) follow(ctx context.Context, events <-chan conntrack.Event) {
	resend := time.NewTicker(resendEvery)
	defer resend.Stop()
	for err := error(nil); err == nil; {
		select {
		case <-ctx.Done():
			return
		case <-resend.C:
			err = s.sendAll()
		case event := <-events:
			if event.Flow != nil {
				err = s.send([]conntrack.Flow{*event.Flow})
			}
		}
	}
}

func (s sender) sendAll() error {
	table, err := conntrack.Dial(nil)
	if err != nil {
		return fmt.Errorf("open the table of connections: %w", err)
	}
	defer table.Close()
	flows, err := table.Dump(nil)
	if err != nil {
		return fmt.Errorf("read the table of connections: %w", err)
	}
	return s.send(flows)
}

// send leaves out the flows that are not the guest's.
func (s sender) send(flows []conntrack.Flow) error {
	var entries []entry
	for _, flow := range flows {
		if e, carried := entryOf(flow); carried && (slices.Contains(s.guest, e.From.Addr()) || slices.Contains(s.guest, e.To.Addr())) {
			entries = append(entries, e)
		}
	}
	for batch := range slices.Chunk(entries, batchSize) {
		if err := pipe.Greet(s.channel, batch); err != nil {
			return err
		}
	}
	return nil
}
