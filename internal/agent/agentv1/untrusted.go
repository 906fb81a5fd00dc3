package agentv1

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"unicode"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// An agent may have been broken into, so a controller bounds what it says.
const (
	// maxAnswerBytes holds the addresses of 50,000 hosts, which is the longest honest answer.
	maxAnswerBytes = 1 << 20

	// maxCopies is many times the VMs that one host can run.
	maxCopies = 4096

	// maxTextBytes leaves room for the end of a hypervisor's log in a reason.
	maxTextBytes = 2048
)

// NewGuardedClient returns a client that refuses answers too large to be honest, and
// passes every text in the others through Printable.
func NewGuardedClient(client *http.Client, url string) AgentServiceClient {
	return NewAgentServiceClient(client, url, connect.WithReadMaxBytes(maxAnswerBytes), connect.WithInterceptors(guard{}, &clockReader{}))
}

// Printable makes a host's text fit to be shown on an operator's terminal: it is
// short, and holds no control characters.
func Printable(text string) string {
	if len(text) > maxTextBytes {
		text = text[:maxTextBytes] + "..."
	}
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return ' '
		}
		return r
	}, text)
}

type guard struct{}

func (guard) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err == nil {
			err = vet(response.Any())
		}
		if err != nil {
			return nil, printableError(err)
		}
		return response, nil
	}
}

func (guard) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		return guardedStream{next(ctx, spec)}
	}
}

func (guard) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return next
}

type guardedStream struct{ connect.StreamingClientConn }

func (s guardedStream) Receive(answer any) error {
	if err := s.StreamingClientConn.Receive(answer); err != nil {
		return printableError(err)
	}
	return vet(answer)
}

func vet(answer any) error {
	if status, ok := answer.(*StatusResponse); ok && len(status.Copies) > maxCopies {
		return fmt.Errorf("the agent lists %d copies of VMs, which no host can hold", len(status.Copies))
	}
	makePrintable(answer.(proto.Message).ProtoReflect())
	return nil
}

// makePrintable leaves the keys of maps alone, since they are only looked up.
func makePrintable(message protoreflect.Message) {
	clean := func(value protoreflect.Value) protoreflect.Value {
		switch held := value.Interface().(type) {
		case string:
			return protoreflect.ValueOfString(Printable(held))
		case protoreflect.Message:
			makePrintable(held)
		}
		return value
	}
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.IsList():
			for i := range value.List().Len() {
				value.List().Set(i, clean(value.List().Get(i)))
			}
		case field.IsMap():
			value.Map().Range(func(key protoreflect.MapKey, entry protoreflect.Value) bool {
				value.Map().Set(key, clean(entry))
				return true
			})
		default:
			message.Set(field, clean(value))
		}
		return true
	})
}

func printableError(err error) error {
	var said *connect.Error
	if !errors.As(err, &said) || !connect.IsWireError(said) {
		return err
	}
	return connect.NewWireError(said.Code(), errors.New(Printable(said.Message())))
}
