package events

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// id is the id of the event with that number, if it is written under the head's incarnation.
func (h head) id(number int64) string { return fmt.Sprintf("%d-%s", number, h.epoch()) }

func (h head) epoch() string { return strings.ToLower(h.Incarnation[:min(len(h.Incarnation), 6)]) }

// after is the number of the event that follows the one with an id. If the store has been
// restored to before that event, it is the first that was written since. If the log has never
// heard of the id's incarnation, any of its events may be news, and some may be repeated.
func (h head) after(id string) (int64, error) {
	number, epoch, err := parseID(id)
	if err != nil {
		return 0, err
	}
	beginnings := append(slices.Clone(h.Earlier), beginning{h.epoch(), h.First}, beginning{First: h.Next})
	known := slices.IndexFunc(beginnings, func(b beginning) bool { return b.Epoch == epoch })
	return min(number+1, beginnings[known+1].First), nil
}

func parseID(id string) (number int64, epoch string, err error) {
	digits, epoch, _ := strings.Cut(id, "-")
	parsed, err := strconv.ParseUint(digits, 10, 62)
	if err != nil || epoch == "" {
		return 0, "", connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%q is not the id of an event; see `ferry events --json`", id))
	}
	return int64(parsed), epoch, nil
}

// List returns the next events. It includes every event that was added before the call.
func (l *Log) List(ctx context.Context, req *ferryv1.ListEventsRequest) (*ferryv1.ListEventsResponse, error) {
	if err := l.flush(ctx); err != nil {
		return nil, err
	}
	now, advanced := l.head()
	from, err := l.firstWanted(now, req)
	if err != nil {
		return nil, err
	}
	if from == now.Next {
		patience, cancel := context.WithTimeout(ctx, req.Wait.AsDuration())
		defer cancel()
		_ = l.await(patience, advanced) // if nothing comes, the list is empty
	}
	response, _, err := l.read(ctx, from, maxPage)
	return response, err
}

// Next is the number of the next event that the ledger will get.
func (l *Log) Next() int64 {
	now, _ := l.head()
	return now.Next
}

// Read is List for a reader that goes by the events' numbers, and returns the number that follows its page.
func (l *Log) Read(ctx context.Context, from int64) (page *ferryv1.ListEventsResponse, next int64, err error) {
	if err := l.flush(ctx); err != nil {
		return nil, from, err
	}
	return l.read(ctx, from, maxPage)
}

func (l *Log) firstWanted(now head, req *ferryv1.ListEventsRequest) (int64, error) {
	switch {
	case req.After != "":
		return now.after(req.After)
	case req.Last > 0:
		return max(now.Next-min(int64(req.Last), l.capacity), 0), nil
	}
	return max(now.Next-l.capacity, 0), nil
}

// read returns up to limit events from a number on, and the number that follows them.
func (l *Log) read(ctx context.Context, from, limit int64) (page *ferryv1.ListEventsResponse, next int64, err error) {
	now, _ := l.head()
	first := max(from, now.Next-l.capacity)
	next = min(first+limit, now.Next)
	page = &ferryv1.ListEventsResponse{Missed: first - from}
	if first >= next {
		return page, first, nil
	}
	var keys []string
	for number := first; number < next; number++ {
		keys = append(keys, l.slot(number))
	}
	values, err := l.store.ReadDocuments(ctx, keys)
	if err != nil {
		return nil, from, err
	}
	for i, value := range values {
		if event := decode(value, first+int64(i)); event != nil {
			page.Events = append(page.Events, event)
		} else {
			page.Missed++
		}
	}
	return page, next, nil
}

// decode returns nil if a slot no longer holds the event with that number, or is damaged.
func decode(slot []byte, number int64) *ferryv1.Event {
	event := &ferryv1.Event{}
	if proto.Unmarshal(slot, event) != nil {
		return nil
	}
	if found, _, err := parseID(event.Id); err != nil || found != number {
		return nil
	}
	return event
}
