package controller

import (
	"context"
	"net/http"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/pki"
)

// waitingCalls may last long, or must not queue behind others, and have small answers.
var waitingCalls = []string{
	ferryv1.FerryServiceGetLeaderProcedure, ferryv1.FerryServiceWatchJobProcedure,
	ferryv1.FerryServiceListEventsProcedure, ferryv1.FerryServiceCheckPowerOffProcedure,
}

// boundViewers keeps a viewer from filling the controller's memory. serve makes the API's handler for requests of a size.
func boundViewers(serve func(maxBytes int) http.Handler) http.Handler {
	operators, viewers := serve(maxRequestBytes), serve(maxViewerRequestBytes)
	viewersLists := viewerQuota.Limit(viewers)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case daemon.Caller(r.Context()).Role == pki.Operator:
			operators.ServeHTTP(w, r)
		case slices.Contains(waitingCalls, r.URL.Path):
			viewers.ServeHTTP(w, r)
		default:
			viewersLists.ServeHTTP(w, r)
		}
	})
}

// boundLists refuses a request with a list that is longer than any fleet needs, whatever the call.
func boundLists(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := checkLists(request.Any().(proto.Message).ProtoReflect()); err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
}

func checkLists(message protoreflect.Message) (err error) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.IsList() && value.List().Len() > maxListLength, field.IsMap() && value.Map().Len() > maxListLength:
			err = outcome.Errorf(connect.CodeInvalidArgument, "%s may have at most %d entries; make several calls", field.Name(), maxListLength)
		case field.IsMap(), field.Message() == nil:
		case field.IsList():
			for i := 0; i < value.List().Len() && err == nil; i++ {
				err = checkLists(value.List().Get(i).Message())
			}
		default:
			err = checkLists(value.Message())
		}
		return err == nil
	})
	return err
}
