package controller

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/fencing"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/pki"
)

const hiddenCommand = "(shown only to operators)"

// hideCommands keeps a rollout's command and a fence agent's output, which may hold passwords, from viewers.
func hideCommands(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err != nil || daemon.Caller(ctx).Role == pki.Operator {
			return response, err
		}
		switch answer := response.Any().(type) {
		case *ferryv1.GetRolloutResponse:
			answer.Rollout = withoutCommand(answer.Rollout)
		case *ferryv1.SubmitRolloutResponse:
			answer.Rollout = withoutCommand(answer.Rollout)
		case *ferryv1.ListRolloutsResponse:
			answer.Rollouts = eachOf(answer.Rollouts, withoutCommand)
		case *ferryv1.ListEventsResponse:
			answer.Events = eachOf(answer.Events, withoutSecrets)
		}
		return response, nil
	}
}

// eachOf makes a new list, since the old one and its messages may be the controller's own.
func eachOf[T any](list []T, change func(T) T) (changed []T) {
	for _, item := range list {
		changed = append(changed, change(item))
	}
	return changed
}

func withoutCommand(rollout *ferryv1.Rollout) *ferryv1.Rollout {
	if rollout.GetOrder().GetCommand() != "" {
		rollout = proto.CloneOf(rollout)
		rollout.Order.Command = hiddenCommand
	}
	return rollout
}

func withoutSecrets(event *ferryv1.Event) *ferryv1.Event {
	if event.Details["command"] != "" {
		event = proto.CloneOf(event)
		event.Details["command"] = hiddenCommand
	}
	if reason := fencing.WithoutOutput(event.Reason); reason != event.Reason {
		event = proto.CloneOf(event)
		event.Reason = reason
	}
	return event
}
