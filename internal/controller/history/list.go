package history

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// A position lies between two lines. As a page token, it is where the last page has ended.
type position struct {
	volume int64
	offset int
}

// A snapshot has what one list needs. Nothing in it changes.
type snapshot struct {
	head   head
	tail   tail
	packed map[int64][]byte // the volumes that may have its moves
}

// List returns a page of the moves that match, the newest first. The caller finds the VMs that the request names, if it names any.
func (a *Archive) List(ctx context.Context, req *ferryv1.ListMovesRequest, vms ...string) (*ferryv1.ListMovesResponse, error) {
	from := position{math.MaxInt64, math.MaxInt}
	if req.PageToken != "" {
		if _, err := fmt.Sscanf(req.PageToken, "%d.%d", &from.volume, &from.offset); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%q is not a page token of this list", req.PageToken))
		}
	}
	s, err := a.snapshot(ctx, req.Since.GetSeconds())
	if err != nil {
		return nil, err
	}
	page := page{ListMovesResponse: &ferryv1.ListMovesResponse{}, req: req, vms: map[string]bool{}, size: min(cmp.Or(int(req.PageSize), maxPage), maxPage)}
	for _, vm := range vms {
		page.vms[vm] = true
	}
	last := s.head.First + int64(len(s.head.Volumes)) // which the tail will be
	completeSince := s.tail.completeSince
	var buffer []byte
	for number := min(last, from.volume); number >= s.head.First && !page.isDone() && ctx.Err() == nil; number-- {
		text := s.tail.text
		if number < last {
			packed, isWanted := s.packed[number]
			if !isWanted {
				continue
			}
			if buffer, err = unpacker.DecodeAll(packed, buffer[:0]); err != nil || len(packed) != s.head.Volumes[number-s.head.First].Bytes {
				completeSince = max(completeSince, s.head.Volumes[number-s.head.First].Newest+1)
				continue // it is damaged
			}
			text = buffer
		}
		end := math.MaxInt
		if number == from.volume {
			end = from.offset
		}
		for offset, l := range linesOf(text, req.Tenant, end) {
			page.add(&l, position{number, offset})
		}
	}
	if req.PageToken == "" {
		page.LongestSilence = durationpb.New(page.longestSilence)
		if completeSince > req.Since.GetSeconds() && completeSince > 0 {
			page.CompleteSince = &timestamppb.Timestamp{Seconds: completeSince}
		}
	}
	return page.ListMovesResponse, ctx.Err()
}

// snapshot reads the events that are new, and the volumes since a time that this term has yet to read.
func (a *Archive) snapshot(ctx context.Context, since int64) (s snapshot, err error) {
	err = a.with(ctx, func() error {
		if err := a.catchUp(ctx); err != nil {
			return err
		}
		s = snapshot{*a.head, a.tail, map[int64][]byte{}}
		var unread []int64
		for i, v := range s.head.Volumes {
			if number := s.head.First + int64(i); v.Newest >= since {
				if s.packed[number] = a.packed[number]; a.packed[number] == nil {
					unread = append(unread, number)
				}
			}
		}
		for numbers := range slices.Chunk(unread, volumesPerRead) {
			keys := make([]string, len(numbers))
			for i, number := range numbers {
				keys[i] = volumeKey(number)
			}
			values, err := a.store.ReadDocuments(ctx, keys)
			if err != nil {
				return err
			}
			for i, number := range numbers {
				a.packed[number], s.packed[number] = values[i], values[i]
			}
		}
		return nil
	})
	return s, err
}

// A page collects one answer. The first page goes on to the end, for its totals.
type page struct {
	*ferryv1.ListMovesResponse
	req            *ferryv1.ListMovesRequest
	vms            map[string]bool // empty for all
	size           int
	end            position // before its last move
	longestSilence time.Duration
}

func (p *page) isDone() bool { return p.req.PageToken != "" && p.NextPageToken != "" }

func (p *page) add(l *line, at position) {
	if len(p.vms) > 0 && !p.vms[string(l[vmField])] || l.number(endedField) < p.req.Since.GetSeconds() {
		return
	}
	if len(p.Moves) < p.size {
		p.Moves, p.end = append(p.Moves, l.describe()), at
	} else if p.NextPageToken == "" {
		p.NextPageToken = fmt.Sprintf("%d.%d", p.end.volume, p.end.offset)
	}
	if p.req.PageToken == "" {
		p.Total++
		p.longestSilence, p.LargestSlowdown = max(p.longestSilence, l.silence()), max(p.LargestSlowdown, l.slowdown())
	}
}
