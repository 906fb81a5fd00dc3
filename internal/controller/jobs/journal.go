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
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A job is the document jobs/ID, written when it is admitted, steered or ended.
// Each attempt rewrites only the small jobs/ID/VM, because a large write would
// delay the opening and settling of moves.
const prefix = "jobs/"

// A new leader reads the whole history, at about 400 bytes a move.
const (
	keptJobs  = 1000
	keptMoves = 12_000
)

// A journal writes documents to the ledger in order, so that no job is found
// there without the end of the one before it. It holds at most one write for
// each document, and the runner never waits for it.
type journal struct {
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

func newJournal(store *ledger.Client) *journal {
	return &journal{ledger: store, wake: make(chan struct{}, 1)}
}

// saveJob returns a channel that is closed once the job is durable.
func (l *journal) saveJob(j *job) <-chan struct{} {
	record := j.describeWhole()
	for _, m := range record.Moves {
		m.Attempts, m.Forecast, m.Policy = nil, nil, nil
	}
	return l.put(prefix+j.id(), record)
}

func (l *journal) saveTask(t *task) { l.put(prefix+t.job.id()+"/"+t.VM.Name, t.describe()) }

func (l *journal) put(key string, message proto.Message) <-chan struct{} {
	defer wait.Wake(l.wake)
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.queue, func(w *write) bool { return w.key == key }); i >= 0 {
		l.queue[i].message = message
		return l.queue[i].written
	}
	w := &write{key, message, make(chan struct{})}
	l.queue = append(l.queue, w)
	return w.written
}

func (l *journal) take() (w *write) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) > 0 {
		w, l.queue = l.queue[0], l.queue[1:]
	}
	return w
}

func (l *journal) run(term context.Context) {
	for term.Err() == nil {
		if w := l.take(); w != nil {
			l.write(term, w)
			continue
		}
		select {
		case <-l.wake:
		case <-term.Done():
		}
	}
}

func (l *journal) write(term context.Context, w *write) {
	value, err := proto.Marshal(shifted(w.message, ledger.Ahead(term)))
	if err != nil {
		slog.Error("a job cannot be recorded, and will not outlive this controller", "key", w.key, "error", err)
	}
	for err == nil && l.ledger.PutDocument(term, w.key, value) != nil {
		if !wait.For(term, tick) {
			return
		}
	}
	close(w.written)
}

// load reads every job, oldest first.
func (l *journal) load(term context.Context) ([]*ferryv1.Job, error) {
	documents, err := l.ledger.Documents(term, prefix)
	if err != nil {
		return nil, err
	}
	records := decode(documents)
	for i, record := range records {
		records[i] = shifted(record, -ledger.Ahead(term))
	}
	return records, nil
}

// shifted is a record with all its times put forward. They are stored by the
// ledger's clock, so that a deadline means the same to the next leader.
func shifted[M proto.Message](record M, by time.Duration) M {
	if by == 0 {
		return record
	}
	record = proto.CloneOf(record)
	protorange.Range(record.ProtoReflect(), func(path protopath.Values) error {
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

// decode passes over a damaged document, which must not stop the other jobs.
func decode(documents []ledger.Document) (records []*ferryv1.Job) {
	tasks := map[string]*ferryv1.Move{}
	for _, d := range documents {
		name := strings.TrimPrefix(d.Key, prefix)
		record, task := &ferryv1.Job{}, &ferryv1.Move{}
		switch isTask := strings.Contains(name, "/"); {
		case isTask && proto.Unmarshal(d.Value, task) == nil:
			tasks[name] = task
		case !isTask && proto.Unmarshal(d.Value, record) == nil && record.Order.GetId() == name && check(record.Order) == nil:
			records = append(records, record)
		default:
			slog.Error("ignoring a damaged record of a job", "key", d.Key)
		}
	}
	for _, record := range records {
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
	slices.SortStableFunc(records, func(a, b *ferryv1.Job) int { return a.Started.AsTime().Compare(b.Started.AsTime()) })
	return records
}

// prune forgets the oldest jobs, and what was learnt too long ago to be of use.
func (r *Runner) prune() {
	var old []string
	r.mu.Lock()
	moves := 0
	for i, j := range r.newestFirst() {
		if moves += len(j.tasks); j.outcome != "" && i > 0 && (i >= keptJobs || moves > keptMoves) {
			old = append(old, j.id())
		}
	}
	r.forgetLessons()
	r.mu.Unlock()

	for _, id := range old {
		if r.journal.erase(r.term, id) != nil {
			return
		}
		r.update(func() { delete(r.known, id) })
	}
}

// erase deletes a job's own document last, so that none is left without it.
func (l *journal) erase(ctx context.Context, id string) error {
	tasks, err := l.ledger.Documents(ctx, prefix+id+"/")
	if err != nil {
		return err
	}
	for _, d := range append(tasks, ledger.Document{Key: prefix + id}) {
		if err := l.ledger.PutDocument(ctx, d.Key, nil); err != nil {
			return err
		}
	}
	return nil
}
