package boundary

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/pki"
)

// Agent returns a client of a host's agent, whose answers are checked. An answer that is
// refused counts as none: its error is not one of the agent's, for connect.IsWireError.
func Agent(host string, client *http.Client, url string, options ...connect.ClientOption) agentv1.AgentServiceClient {
	check := answerCheck{pki.Peer{Role: pki.Host, Name: host}}
	return agentv1.NewAgentServiceClient(client, url, connect.WithReadMaxBytes(maxAnswerBytes), connect.WithInterceptors(check), agentv1.StampRequests(), connect.WithClientOptions(options...))
}

// CheckAnswer makes the texts of an agent's answer printable, and says why the answer
// cannot be an honest one to that request, or returns nil.
func CheckAnswer(request, answer any) error {
	makePrintable(answer.(proto.Message).ProtoReflect())
	if err := validate(answer); err != nil {
		return err
	}
	switch answer := answer.(type) {
	case *agentv1.ProfileResponse:
		return onlyAbout(request.(*agentv1.ProfileRequest).Vms, answer.Profiles)
	case *agentv1.AdmitResponse:
		return onlyAbout(request.(*agentv1.AdmitRequest).Vms, answer.Obstacles)
	case *agentv1.NeedsResponse:
		asked := request.(*agentv1.NeedsRequest).Vms
		return cmp.Or(onlyAbout(asked, answer.Needs), onlyAbout(asked, answer.Obstacles))
	case *agentv1.Progress:
		return checkReport(answer)
	case *agentv1.MovesResponse:
		for _, report := range answer.Reports {
			if err := checkReport(report.Progress); err != nil {
				return err
			}
		}
	}
	return nil
}

// onlyAbout keeps a host from answering for other hosts' VMs.
func onlyAbout[V any](asked []string, byVM map[string]V) error {
	for vm := range byVM {
		if !slices.Contains(asked, vm) {
			return fmt.Errorf("the host was not asked about %q", vm)
		}
	}
	return nil
}

type answerCheck struct{ host pki.Peer }

// receive returns the error that the caller is to see, given the one that came.
func (c answerCheck) receive(spec connect.Spec, err error) error {
	if connect.CodeOf(err) == connect.CodeResourceExhausted && !connect.IsWireError(err) {
		return c.refuse(spec, err) // the answer was too large to read
	}
	return printableError(err)
}

func (c answerCheck) refuse(spec connect.Spec, why error) error {
	LogRefusal(c.host, spec.Procedure, why)
	return connect.NewError(connect.CodeDataLoss, fmt.Errorf("the answer of %s cannot be true, so its agent is faulty or has been broken into: %v", c.host.Name, why))
}

func (c answerCheck) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err != nil {
			return nil, c.receive(request.Spec(), err)
		}
		if err := CheckAnswer(request.Any(), response.Any()); err != nil {
			return nil, c.refuse(request.Spec(), err)
		}
		return response, nil
	}
}

func (c answerCheck) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		return &checkedAnswers{StreamingClientConn: next(ctx, spec), ctx: ctx, check: c, pace: rate.NewLimiter(answersPerSecond, answerBurst)}
	}
}

func (answerCheck) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return next
}

type checkedAnswers struct {
	connect.StreamingClientConn
	ctx   context.Context
	check answerCheck
	pace  *rate.Limiter
}

func (s *checkedAnswers) Receive(answer any) error {
	if err := s.pace.Wait(s.ctx); err != nil {
		return err
	}
	if err := s.StreamingClientConn.Receive(answer); err != nil {
		return s.check.receive(s.Spec(), err)
	}
	if err := CheckAnswer(nil, answer); err != nil {
		return s.check.refuse(s.Spec(), err)
	}
	return nil
}
