package jobs

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// In the ledger, a job is the document jobs/ID, which is written when the job is admitted,
// steered or ended. Each attempt rewrites only the small document jobs/ID/VM, because a large
// write would delay the opening and settling of moves.
//
// A maintenance is the document maintenances/NAME. An accepted order and its maintenances go
// into the ledger in one write.
const (
	prefix            = "jobs/"
	maintenancePrefix = "maintenances/"
)

// records keeps jobs and maintenances in the ledger. It writes them in batches and in order, so that
// no job is found there without the end of the one before it. Its callers never block.
type records struct {
	ledger      *ledger.Client
	incarnation func() string
	ahead       func() time.Duration // see ledger.Ahead
	term        context.Context
	saved       func(record proto.Message) // is told of each, once the ledger has it
	wake        chan struct{}

	mu    sync.Mutex
	queue []*write
	tasks map[string]*write // those in the queue, by key
}

// A write is documents that are written all or none, by key.
type write struct {
	messages map[string]proto.Message
	ahead    time.Duration // when the messages were made
	written  chan struct{}
}

func newRecords(term context.Context, store *ledger.Client, incarnation func() string, saved func(proto.Message)) *records {
	ahead := func() time.Duration { return ledger.Ahead(term) }
	return &records{ledger: store, ahead: ahead, term: term, incarnation: incarnation, saved: saved, wake: make(chan struct{}, 1), tasks: map[string]*write{}}
}

// save writes a job, which may be nil, and maintenances. It returns a channel that is closed
// once they are durable. Every new stage of a maintenance passes through here.
func (r *records) save(j *job.Job, maintenances []*ferryv1.Maintenance, now time.Time) <-chan struct{} {
	messages := map[string]proto.Message{}
	if j != nil {
		record := j.Describe(now)
		record.Incarnation = r.incarnation()
		if record.ByGuessedClock = record.ByGuessedClock && !ledger.Proven(r.term); record.ByGuessedClock {
			record.ClockCorrected = durationpb.New(ledger.Corrected(r.term))
		}
		for _, m := range record.Moves {
			// The tasks' own documents have these.
			m.Attempts = nil
			m.Forecast = nil
			m.Policy = nil
		}
		messages[prefix+j.ID()] = record
	}
	for _, m := range maintenances {
		m.Incarnation = r.incarnation()
		messages[maintenancePrefix+m.Name] = m
	}
	return r.put(messages)
}

// saveTask queues at most one write for each task. A schedule's tasks are not saved until its
// moves begin, since they are all replaced then.
func (r *records) saveTask(t *job.Task) {
	if t.Parent.Scheduled() {
		return
	}
	key := prefix + t.Parent.ID() + "/" + t.VM.Name
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tasks[key] == nil {
		r.tasks[key] = r.enqueue(nil)
	}
	r.tasks[key].messages, r.tasks[key].ahead = map[string]proto.Message{key: t.Describe()}, r.ahead()
}

func (r *records) put(messages map[string]proto.Message) <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.enqueue(messages).written
}

func (r *records) enqueue(messages map[string]proto.Message) *write {
	w := &write{messages, r.ahead(), make(chan struct{})}
	r.queue = append(r.queue, w)
	wait.Wake(r.wake)
	return w
}

// takeBatch returns the oldest writes that can be made as one, which has each key only once.
func (r *records) takeBatch() (batch []*write) {
	r.mu.Lock()
	defer r.mu.Unlock()
	taken := map[string]bool{}
	for ; len(r.queue) > 0; r.queue = r.queue[1:] {
		keys := slices.Collect(maps.Keys(r.queue[0].messages))
		repeats := slices.ContainsFunc(keys, func(key string) bool { return taken[key] })
		if len(batch) > 0 && (repeats || len(taken)+len(keys) > recordsPerBatch) {
			break
		}
		for _, key := range keys {
			taken[key] = true
			delete(r.tasks, key)
		}
		batch = append(batch, r.queue[0])
	}
	return batch
}

func (r *records) run(term context.Context) {
	for term.Err() == nil {
		if batch := r.takeBatch(); len(batch) > 0 {
			r.write(term, batch)
			continue
		}
		select {
		case <-r.wake:
		case <-term.Done():
		}
	}
}

func (r *records) write(term context.Context, batch []*write) {
	var groups [][]ledger.Document
	for _, w := range batch {
		groups = slices.AppendSeq(groups, slices.Chunk(w.encode(), maxDocumentsPerWrite))
	}
	if len(groups) > 0 && !putDocuments(term, r.ledger, groups) {
		return
	}
	for _, w := range batch {
		for _, message := range fleet.InOrder(w.messages) {
			r.saved(message)
		}
		close(w.written)
	}
}

func (w *write) encode() (documents []ledger.Document) {
	for key, message := range fleet.InOrder(w.messages) {
		if strings.HasPrefix(key, prefix) {
			message = shifted(message, w.ahead)
		}
		value, err := marshalToFit(message)
		if err != nil {
			slog.Error("a record cannot be saved, and will not outlive this controller", "key", key, "error", err)
			continue
		}
		documents = append(documents, ledger.Document{Key: key, Value: value})
	}
	return documents
}

// loadMaintenances skips a damaged document. The holds on the maintenance's hosts bring it back.
func (r *records) loadMaintenances(term context.Context) (all []*ferryv1.Maintenance, err error) {
	documents, err := r.ledger.Documents(term, maintenancePrefix)
	for _, d := range documents {
		m := &ferryv1.Maintenance{}
		if proto.Unmarshal(d.Value, m) == nil && d.Key == maintenancePrefix+m.Name {
			all = append(all, m)
		} else {
			slog.Error("ignoring a damaged record of a maintenance", "key", d.Key)
		}
	}
	return all, err
}

// areFromBackup reports whether an operator has restored the store, and no leader has yet
// paused the backup's jobs.
func (r *records) areFromBackup(term context.Context) (bool, error) {
	marks, err := r.ledger.Documents(term, ledgerv1.RestoreMark)
	return len(marks) > 0, err
}

// clearRestoreMark takes effect after what has been saved so far, and before any later order.
func (r *records) clearRestoreMark() {
	r.put(map[string]proto.Message{ledgerv1.RestoreMark: &emptypb.Empty{}}) // an empty document is none
}

// load reads every job. Those that have not ended are in the order of their acceptance.
func (r *records) load(term context.Context) ([]*ferryv1.Job, error) {
	documents, err := r.ledger.Documents(term, prefix)
	if err != nil {
		return nil, err
	}
	jobs := decode(documents)
	for i, record := range jobs {
		jobs[i] = shifted(record, -ledger.Ahead(term))
		if record.ByGuessedClock { // the heartbeats have handed on that guess, and what has been corrected since
			jobs[i] = shifted(jobs[i], ledger.Corrected(term)-record.ClockCorrected.AsDuration())
		}
	}
	return jobs, nil
}

// shifted returns a record with all its times moved later by that much. Times are stored by
// the ledger's clock, so that a deadline means the same to the next leader. The time that an
// operator has set for a schedule is never shifted, nor is the time at which it begins to copy.
func shifted[M proto.Message](record M, by time.Duration) M {
	if by == 0 {
		return record
	}
	record = proto.CloneOf(record)
	var fixed []protoreflect.FullName
	if j, _ := any(record).(*ferryv1.Job); j.GetOrder().GetAt() != nil {
		fixed = []protoreflect.FullName{"ferry.v1.Order.at", "ferry.v1.Preparation.begins"}
	}
	_ = protorange.Range(record.ProtoReflect(), func(path protopath.Values) error { // only this function could fail
		if step := path.Index(-1).Step; step.Kind() == protopath.FieldAccessStep && slices.Contains(fixed, step.FieldDescriptor().FullName()) {
			return nil
		}
		if field, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			if at, ok := field.Interface().(*timestamppb.Timestamp); ok {
				later := timestamppb.New(at.AsTime().Add(by))
				at.Seconds = later.Seconds
				at.Nanos = later.Nanos
			}
		}
		return nil
	})
	return record
}

// decode joins the documents of jobs and tasks. It skips a damaged document, which must not
// stop the other jobs.
func decode(documents []ledger.Document) (jobs []*ferryv1.Job) {
	tasks := map[string]*ferryv1.Task{}
	for _, d := range documents {
		name := strings.TrimPrefix(d.Key, prefix)
		record := &ferryv1.Job{}
		task := &ferryv1.Task{}
		switch isTask := strings.Contains(name, "/"); {
		case isTask && proto.Unmarshal(d.Value, task) == nil:
			tasks[name] = task
		case !isTask && proto.Unmarshal(d.Value, record) == nil && record.Order.GetId() == name && job.CheckStoredOrder(record.Order) == nil:
			jobs = append(jobs, record)
		default:
			slog.Error("ignoring a damaged record of a job", "key", d.Key)
		}
	}
	for _, record := range jobs {
		for i, m := range record.Moves {
			switch task := tasks[record.Order.Id+"/"+m.Vm]; {
			case task == nil || task.Vm != m.Vm:
			case record.Over():
				m.Attempts = task.Attempts
				m.Forecast = task.Forecast
				m.Policy = task.Policy
			default:
				record.Moves[i] = task
			}
		}
	}
	slices.SortStableFunc(jobs, func(a, b *ferryv1.Job) int {
		return cmp.Or(cmp.Compare(a.Serial, b.Serial), a.Started.AsTime().Compare(b.Started.AsTime()))
	})
	return jobs
}

// erase deletes a job. Its own document goes last, so that no task is left without a job.
func (r *records) erase(ctx context.Context, id string) error {
	tasks, err := r.ledger.Documents(ctx, prefix+id+"/")
	if err != nil {
		return err
	}
	for i := range tasks {
		tasks[i].Value = nil
	}
	for some := range slices.Chunk(append(tasks, ledger.Document{Key: prefix + id}), recordsPerBatch) {
		if err := r.ledger.PutDocuments(ctx, some); err != nil {
			return err
		}
	}
	return nil
}
