package jobs

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// In the ledger, a job is the document jobs/ID, which is written when the job is admitted,
// steered or ended. Each attempt rewrites only the small document jobs/ID/VM, because a large
// write would delay the opening and settling of moves.
const prefix = "jobs/"

// records keeps jobs in the ledger. It writes documents in order, so that no job is found
// there without the end of the one before it. It queues at most one write for each document,
// and its callers never block.
type records struct {
	ledger *ledger.Client
	wake   chan struct{}

	mu    sync.Mutex
	queue []*write
}

type write struct {
	key     string
	message proto.Message
	written chan struct{}
}

func newRecords(store *ledger.Client) *records {
	return &records{ledger: store, wake: make(chan struct{}, 1)}
}

// saveJob returns a channel that is closed once the job is durable.
func (r *records) saveJob(j *job.Job, now time.Time) <-chan struct{} {
	record := j.Describe(now)
	for _, m := range record.Moves {
		m.Attempts, m.Forecast, m.Policy = nil, nil, nil // the tasks' own documents have these
	}
	return r.put(prefix+j.ID(), record)
}

func (r *records) saveTask(t *job.Task) { r.put(prefix+t.Parent.ID()+"/"+t.VM.Name, t.Describe()) }

func (r *records) put(key string, message proto.Message) <-chan struct{} {
	defer wait.Wake(r.wake)
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.IndexFunc(r.queue, func(w *write) bool { return w.key == key }); i >= 0 {
		r.queue[i].message = message
		return r.queue[i].written
	}
	w := &write{key, message, make(chan struct{})}
	r.queue = append(r.queue, w)
	return w.written
}

func (r *records) take() (w *write) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.queue) > 0 {
		w, r.queue = r.queue[0], r.queue[1:]
	}
	return w
}

func (r *records) run(term context.Context) {
	for term.Err() == nil {
		if w := r.take(); w != nil {
			r.write(term, w)
			continue
		}
		select {
		case <-r.wake:
		case <-term.Done():
		}
	}
}

func (r *records) write(term context.Context, w *write) {
	value, err := proto.Marshal(shifted(w.message, ledger.Ahead(term)))
	if err != nil {
		slog.Error("a job cannot be recorded, and will not outlive this controller", "key", w.key, "error", err)
	}
	for err == nil && r.ledger.PutDocument(term, w.key, value) != nil {
		if !wait.For(term, tick) {
			return
		}
	}
	close(w.written)
}

// load reads every job, oldest first.
func (r *records) load(term context.Context) ([]*ferryv1.Job, error) {
	documents, err := r.ledger.Documents(term, prefix)
	if err != nil {
		return nil, err
	}
	jobs := decode(documents)
	for i, record := range jobs {
		jobs[i] = shifted(record, -ledger.Ahead(term))
	}
	return jobs, nil
}

// shifted returns a record with all its times moved later by that much. Times are stored by
// the ledger's clock, so that a deadline means the same to the next leader.
func shifted[M proto.Message](record M, by time.Duration) M {
	if by == 0 {
		return record
	}
	record = proto.CloneOf(record)
	_ = protorange.Range(record.ProtoReflect(), func(path protopath.Values) error { // only this function could fail
		if field, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			if at, ok := field.Interface().(*timestamppb.Timestamp); ok {
				later := timestamppb.New(at.AsTime().Add(by))
				at.Seconds, at.Nanos = later.Seconds, later.Nanos
			}
		}
		return nil
	})
	return record
}

// decode joins the documents of jobs and tasks. It skips a damaged document, which must not
// stop the other jobs.
func decode(documents []ledger.Document) (jobs []*ferryv1.Job) {
	tasks := map[string]*ferryv1.Move{}
	for _, d := range documents {
		name := strings.TrimPrefix(d.Key, prefix)
		record, task := &ferryv1.Job{}, &ferryv1.Move{}
		switch isTask := strings.Contains(name, "/"); {
		case isTask && proto.Unmarshal(d.Value, task) == nil:
			tasks[name] = task
		case !isTask && proto.Unmarshal(d.Value, record) == nil && record.Order.GetId() == name && job.CheckOrder(record.Order) == nil:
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
				m.Attempts, m.Forecast, m.Policy = task.Attempts, task.Forecast, task.Policy
			default:
				record.Moves[i] = task
			}
		}
	}
	slices.SortStableFunc(jobs, func(a, b *ferryv1.Job) int { return a.Started.AsTime().Compare(b.Started.AsTime()) })
	return jobs
}

// erase deletes a job. Its own document goes last, so that no task is left without a job.
func (r *records) erase(ctx context.Context, id string) error {
	tasks, err := r.ledger.Documents(ctx, prefix+id+"/")
	if err != nil {
		return err
	}
	for _, d := range append(tasks, ledger.Document{Key: prefix + id}) {
		if err := r.ledger.PutDocument(ctx, d.Key, nil); err != nil {
			return err
		}
	}
	return nil
}
