package jobs

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// Documents are written in order, so one that the store can never take would hold up every
// job. This file sees to it that there is none.

// taskBytes is about what a task takes in its job's record, besides the names in it.
const taskBytes = 64

// A record that is too large keeps this much of each move's history.
const (
	abridgedAttempts    = 10
	abridgedReasonBytes = 200
)

// checkFits refuses a draft whose record the store could not take, once it has a plan and outcomes.
func checkFits(draft *job.Job) error {
	size := 0
	for _, t := range draft.Tasks {
		size += len(t.VM.Name) + 2*len(t.Origin) + taskBytes
	}
	if size > ledger.MaxDocumentBytes {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the order concerns %d VMs, which is more than one job's record can hold; split it into several orders", len(draft.Tasks)))
	}
	return nil
}

// marshalToFit encodes a record. If hosts' reports have made it too large for the store, it
// leaves out most of what they said.
func marshalToFit(record proto.Message) ([]byte, error) {
	if proto.Size(record) <= ledger.MaxDocumentBytes {
		return proto.Marshal(record)
	}
	shorten := func(reason string) string {
		return strings.ToValidUTF8(reason[:min(len(reason), abridgedReasonBytes)], "")
	}
	record = proto.Clone(record)
	_ = protorange.Range(record.ProtoReflect(), func(path protopath.Values) error { // only this function could fail
		if message, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			switch part := message.Interface().(type) {
			case *ferryv1.Task:
				part.Reason = shorten(part.Reason)
				part.Attempts = part.Attempts[max(len(part.Attempts)-abridgedAttempts, 0):]
			case *ferryv1.Attempt:
				part.Reason = shorten(part.Reason)
				part.Rounds = nil
			case *ferryv1.Blocker:
				part.Reason, part.Detail = shorten(part.Reason), shorten(part.Detail)
			}
		}
		return nil
	})
	return proto.Marshal(record)
}

// putDocuments returns once groups of documents are written, or false if the term ends first. It
// splits a batch that the store cannot take, between its groups if it can. It leaves out a document
// that the store cannot take alone.
func putDocuments(term context.Context, store *ledger.Client, groups [][]ledger.Document) bool {
	documents := slices.Concat(groups...)
	if len(groups) == 1 && len(documents) > 1 {
		groups = [][]ledger.Document{documents[:len(documents)/2], documents[len(documents)/2:]}
	}
	inHalves := func() bool {
		return putDocuments(term, store, groups[:len(groups)/2]) && putDocuments(term, store, groups[len(groups)/2:])
	}
	if len(documents) > maxDocumentsPerWrite {
		return inHalves()
	}
	for {
		switch err := store.PutDocuments(term, documents); {
		case err == nil:
			return true
		case ledger.Hopeless(err) && len(groups) > 1:
			return inHalves()
		case ledger.Hopeless(err):
			slog.Error("a record cannot be saved, and will not outlive this controller", "key", documents[0].Key, "error", err)
			return true
		case !wait.For(term, tick):
			return false
		}
	}
}
