package boundary

import (
	"errors"
	"strings"
	"unicode"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
)

// printable makes a host's text fit to be shown on an operator's terminal: it is
// short, and holds no control characters.
func printable(text string) string {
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

// disksOfAStart is XML that only another agent reads, and that must reach it whole.
var disksOfAStart = new(agentv1.StartByHand).ProtoReflect().Descriptor().FullName().Append("disks")

// makePrintable leaves the keys of maps alone, since they are only looked up.
func makePrintable(message protoreflect.Message) {
	// Setting a field costs far more than reading it, and nearly all text is printable.
	clean := func(kind protoreflect.Kind, value protoreflect.Value, set func(protoreflect.Value)) {
		switch kind {
		case protoreflect.StringKind:
			if text := printable(value.String()); text != value.String() {
				set(protoreflect.ValueOfString(text))
			}
		case protoreflect.MessageKind:
			makePrintable(value.Message())
		}
	}
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.FullName() == disksOfAStart:
		case field.IsList():
			for i := range value.List().Len() {
				clean(field.Kind(), value.List().Get(i), func(v protoreflect.Value) { value.List().Set(i, v) })
			}
		case field.IsMap():
			value.Map().Range(func(key protoreflect.MapKey, entry protoreflect.Value) bool {
				clean(field.MapValue().Kind(), entry, func(v protoreflect.Value) { value.Map().Set(key, v) })
				return true
			})
		default:
			clean(field.Kind(), value, func(v protoreflect.Value) { message.Set(field, v) })
		}
		return true
	})
}

func printableError(err error) error {
	var said *connect.Error
	if !errors.As(err, &said) || !connect.IsWireError(said) {
		return err
	}
	return connect.NewWireError(said.Code(), errors.New(printable(said.Message())))
}
