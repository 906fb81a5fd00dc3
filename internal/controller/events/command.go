package events

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

const commandDraft = "command/"

// The outcomes of a command, besides Unknown and ferryv1.Refused.
const (
	Done   = "done"
	Failed = "failed"
)

// A Command is a call of the API that may change something.
type Command struct {
	Author  string
	Method  string
	Request proto.Message
	VMs     iter.Seq[fleet.VM] // the whole fleet's; may be nil
}

// Record carries out a command by calling do, and appends its event. It does not call do
// unless the ledger has a draft of that event.
func (l *Log) Record(ctx context.Context, c Command, do func() (response any, err error)) error {
	drafts := c.drafts()
	id := rand.Text()
	key := func(i int) string { return fmt.Sprintf("%s%s/%d", commandDraft, id, i) }
	l.mu.Lock()
	for i, draft := range drafts {
		l.setDraft(key(i), draft)
	}
	l.mu.Unlock()

	var response any
	err := l.flush(ctx)
	if err == nil {
		response, err = do()
	}

	outcome, reason := outcomeOf(response, err)
	spansTenants := drafts[0].Details["tenant"] != drafts[len(drafts)-1].Details["tenant"]
	l.mu.Lock()
	for i, draft := range drafts {
		draft.Outcome = outcome
		draft.Reason = clip(reason)
		if reason != "" && spansTenants { // the reason may name another tenant's VM
			delete(draft.Details, "tenant")
		}
		l.add(draft)
		l.setDraft(key(i), nil)
	}
	l.mu.Unlock()
	_ = l.flush(ctx) // if the term ends first, the next leader finds the draft
	return err
}

// A refusal is a response that can say that nothing was changed.
type refusal interface {
	Refusal() (reason string, refused bool)
}

// A failure is a response that can say that some of the work was not done.
type failure interface {
	Failure() (reason string)
}

func outcomeOf(response any, err error) (outcome, reason string) {
	if err == nil {
		if r, canRefuse := response.(refusal); canRefuse {
			if reason, refused := r.Refusal(); refused {
				return ferryv1.Refused, reason
			}
		}
		if f, canFail := response.(failure); canFail && f.Failure() != "" {
			return Failed, f.Failure()
		}
		return Done, ""
	}
	reason = err.Error()
	if api := new(connect.Error); errors.As(err, &api) {
		reason = api.Message()
	}
	reason, _, _ = strings.Cut(reason, "\n") // the rest is advice for the caller
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeAlreadyExists, connect.CodeFailedPrecondition, connect.CodeResourceExhausted:
		return ferryv1.Refused, reason
	}
	return Failed, reason
}

// drafts describes any request by its fields, so that a new call needs no code here. A
// request that names very many subjects takes several events.
func (c Command) drafts() (drafts []*ferryv1.Event) {
	whole := &ferryv1.Event{Time: timestamppb.Now(), Author: c.Author, Kind: c.kind(), Details: map[string]string{}}
	describe(whole, c.Request.ProtoReflect())
	if len(whole.Subjects) == 0 {
		return []*ferryv1.Event{whole}
	}
	for tenant, all := range fleet.InOrder(c.subjectsByTenant(whole)) {
		for subjects := range slices.Chunk(all, maxSubjects) {
			draft := &ferryv1.Event{Time: whole.Time, Author: whole.Author, Kind: whole.Kind, Subjects: subjects, Details: maps.Clone(whole.Details)}
			if tenant != "" {
				draft.Details["tenant"] = tenant
			}
			drafts = append(drafts, draft)
		}
	}
	return drafts
}

// subjectsByTenant finds the tenants of the VMs and groups that a command names. Any other subject goes under "".
func (c Command) subjectsByTenant(event *ferryv1.Event) map[string][]string {
	if _, named := event.Details["tenant"]; named || c.VMs == nil || !strings.HasPrefix(event.Kind, "vm.") || event.Kind == "vm.create" || event.Kind == "vm.adopt" {
		return map[string][]string{"": event.Subjects}
	}
	tenants := map[string]map[string]bool{}
	for _, subject := range event.Subjects {
		tenants[subject] = map[string]bool{}
	}
	for vm := range c.VMs {
		for _, name := range []string{vm.Name, "vm/" + vm.Name, vm.Group, "group/" + vm.Group} {
			if found := tenants[name]; found != nil {
				found[vm.Tenant] = true
			}
		}
	}
	byTenant := map[string][]string{}
	for _, subject := range event.Subjects {
		tenant := ""
		if found := slices.Collect(maps.Keys(tenants[subject])); len(found) == 1 {
			tenant = found[0]
		}
		byTenant[tenant] = append(byTenant[tenant], subject)
	}
	return byTenant
}

// describe puts the fields that are set in a message into an event.
func describe(event *ferryv1.Event, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		switch {
		case !message.Has(field):
		case field.IsMap():
			for _, pair := range pairsOf(message.Get(field).Map()) {
				describeValue(event, field.Name(), protoreflect.ValueOf(pair))
			}
		case field.IsList():
			list := message.Get(field).List()
			for j := range list.Len() {
				describeValue(event, field.Name(), list.Get(j))
			}
		default:
			describeValue(event, field.Name(), message.Get(field))
		}
	}
}

// pairsOf writes a map as a command takes it: KEY=VALUE, in order.
func pairsOf(entries protoreflect.Map) (pairs []string) {
	for key, value := range entries.Range {
		pairs = append(pairs, key.String()+"="+value.String())
	}
	slices.Sort(pairs)
	return pairs
}

func describeValue(event *ferryv1.Event, field protoreflect.Name, value protoreflect.Value) {
	name := string(field)
	text := value.String()
	if _, isMessage := value.Interface().(protoreflect.Message); isMessage {
		switch inner := value.Message().Interface().(type) {
		case *durationpb.Duration:
			text = inner.AsDuration().String()
		case *timestamppb.Timestamp:
			text = inner.AsTime().Format(time.RFC3339)
		default:
			describe(event, value.Message())
			return
		}
	}
	earlier, repeated := event.Details[name]
	switch {
	case slices.Contains(subjectFields, name):
		event.Subjects = append(event.Subjects, clip(text))
	case slices.Contains(ignoredFields, name):
	case !repeated:
		event.Details[name] = clip(text)
	case !slices.Contains(strings.Split(earlier, ","), text):
		event.Details[name] = clip(earlier + "," + text)
	}
}
