package rollouts

import (
	"log/slog"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/rollouts/rollout"
	"github.com/tallowmere/ferry/internal/controller/spent"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// In the ledger, a rollout is the document rollouts/ID.
const prefix = "rollouts/"

// ResumeRollouts reads what earlier leaders have left. It skips a damaged document, whose racks stay as they are.
func (r *Roller) ResumeRollouts() error {
	documents, err := r.Ledger.Documents(r.Ctx, prefix)
	for _, d := range documents {
		record := &ferryv1.Rollout{}
		if proto.Unmarshal(d.Value, record) != nil || record.Order.GetId() != strings.TrimPrefix(d.Key, prefix) {
			slog.Error("ignoring a damaged record of a rollout", "key", d.Key)
			continue
		}
		rollout.Upgrade(record)
		r.stored = append(r.stored, record)
		r.Events.NoteStage(record)
		if !record.Over() {
			r.current = rollout.Resume(proto.CloneOf(record), r.now())
		}
	}
	slices.SortStableFunc(r.stored, func(a, b *ferryv1.Rollout) int { return b.Started.AsTime().Compare(a.Started.AsTime()) })
	if r.current == nil && len(r.stored) > 0 {
		r.current = rollout.Resume(proto.CloneOf(r.stored[0]), r.now())
	}
	return err
}

// save stores the current rollout if it has changed. It ends the term if it cannot, so that nothing is
// done or shown that the next leader would not know. It needs the turn.
func (r *Roller) save() error {
	if r.current == nil {
		return nil
	}
	last := r.find(r.current.Order.Id)
	if proto.Equal(last, r.current.Rollout) {
		return nil
	}
	others := slices.DeleteFunc(r.all(), func(other *ferryv1.Rollout) bool { return other == last })
	kept := others[:min(len(others), keptRollouts-1)]
	if !onlyMovesDiffer(last, r.current.Rollout) {
		if r.current.Incarnation == r.Fleet.Incarnation() { // or a caller's newer copy could pass for an older one
			r.current.Revision++
		}
		if err := r.write(r.current.Rollout, others[len(kept):]); err != nil {
			r.Resign()
			return err
		}
		r.Events.NoteStage(r.current.Rollout)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stored = slices.Insert(kept, 0, proto.CloneOf(r.current.Rollout))
	return nil
}

// stateOf returns the current rollout, or a copy of an earlier one. It needs the turn.
func (r *Roller) stateOf(record *ferryv1.Rollout) *rollout.State {
	s := r.current
	if !r.isCurrent(record.Order.Id) {
		s = rollout.Resume(proto.CloneOf(record), r.began)
	}
	r.tellOfRenewals(s)
	return s
}

// saveEarlier is save for such a copy.
func (r *Roller) saveEarlier(s *rollout.State) error {
	last := r.find(s.Order.Id)
	if s == r.current || proto.Equal(last, s.Rollout) {
		return nil
	}
	if err := r.write(s.Rollout, nil); err != nil {
		r.Resign()
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stored[slices.Index(r.stored, last)] = s.Rollout
	return nil
}

// onlyMovesDiffer reports whether a record has only counted more moves, which the next leader reads from the jobs.
func onlyMovesDiffer(last, next *ferryv1.Rollout) bool {
	if len(last.GetRacks()) != len(next.Racks) {
		return false
	}
	last = proto.CloneOf(last)
	for i, rack := range next.Racks {
		last.Racks[i].Moves = rack.Moves
	}
	return proto.Equal(last, next)
}

func (r *Roller) write(record *ferryv1.Rollout, expired []*ferryv1.Rollout) error {
	value, err := proto.MarshalOptions{Deterministic: true}.Marshal(record)
	if err != nil {
		return err
	}
	documents := []ledger.Document{{Key: prefix + record.Order.Id, Value: value}}
	for _, old := range expired {
		documents = append(documents, ledger.Document{Key: prefix + old.Order.Id})
	}
	put := func() error {
		for _, old := range expired {
			if err := spent.Note(r.Ctx, r.Ledger, spent.Rollout, old.Order.Id, r.now()); err != nil {
				return err
			}
		}
		return r.Ledger.PutDocuments(r.Ctx, documents)
	}
	for {
		if err := put(); err == nil || ledger.Hopeless(err) || !wait.For(r.Ctx, tick) {
			return err
		}
	}
}

// all returns the stored records, newest first. The caller must not change them.
func (r *Roller) all() []*ferryv1.Rollout {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.stored)
}

// find returns one of those, or nil.
func (r *Roller) find(id string) *ferryv1.Rollout {
	for _, record := range r.all() {
		if record.Order.Id == id {
			return record
		}
	}
	return nil
}

// describe returns a copy of a record whose times are by this controller's clock.
func (r *Roller) describe(record *ferryv1.Rollout) *ferryv1.Rollout {
	ahead := ledger.Ahead(r.Ctx)
	record = shifted(record, -ahead)
	record.ClockAhead = durationpb.New(ahead)
	if record.Incarnation != r.Fleet.Incarnation() {
		rollout.DoubtSafety(record)
	}
	return record
}

func shifted(record *ferryv1.Rollout, by time.Duration) *ferryv1.Rollout {
	record = proto.CloneOf(record)
	times := []**timestamppb.Timestamp{&record.Started, &record.Due, &record.Ended, &record.Opens, &record.NextWindow}
	for _, rack := range record.Racks {
		times = append(times, &rack.Since, &rack.Began, &rack.WorkBegan)
	}
	for _, at := range times {
		if *at != nil {
			*at = timestamppb.New((*at).AsTime().Add(by))
		}
	}
	return record
}
