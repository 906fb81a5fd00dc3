package boundary

import (
	"errors"
	"strings"
	"unicode"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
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

// makePrintable leaves the keys of maps alone, since they are only looked up.
func makePrintable(message protoreflect.Message) {
	clean := func(value protoreflect.Value) protoreflect.Value {
		switch held := value.Interface().(type) {
		case string:
			return protoreflect.ValueOfString(printable(held))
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
	return connect.NewWireError(said.Code(), errors.New(printable(said.Message())))
}
