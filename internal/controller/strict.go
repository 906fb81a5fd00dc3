package controller

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/ferry/internal/controller/outcome"
)

// knownFieldsOnly refuses a request that says something which this controller would ignore.
var knownFieldsOnly = connect.WithHandlerOptions(
	connect.WithCodec(strictJSON("json")),
	connect.WithCodec(strictJSON("json; charset=utf-8")),
	connect.WithInterceptors(connect.UnaryInterceptorFunc(refuseNewerOrders)),
)

// strictJSON replaces Connect's codec of that name, which drops a mistyped field.
type strictJSON string

func (c strictJSON) Name() string { return string(c) }

func (strictJSON) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (strictJSON) Unmarshal(data []byte, message any) error {
	return protojson.Unmarshal(data, message.(proto.Message))
}

// refuseNewerOrders is for protobuf, in which an unknown field is a later release's. Such a client
// may still read.
func refuseNewerOrders(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if request.Spec().IdempotencyLevel == connect.IdempotencyNoSideEffects {
			return next(ctx, request)
		}
		err := protorange.Range(request.Any().(proto.Message).ProtoReflect(), func(at protopath.Values) error {
			message, isMessage := at.Index(-1).Value.Interface().(protoreflect.Message)
			if !isMessage {
				return nil
			}
			if unknown := message.GetUnknown(); len(unknown) > 0 {
				number, _, _ := protowire.ConsumeTag(unknown)
				return outcome.Errorf(connect.CodeInvalidArgument, "this controller does not know field %d of %s; upgrade the control machines, or use a client of their release", number, message.Descriptor().Name())
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
}
