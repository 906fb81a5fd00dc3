// Package outcome has the errors with which a call of the API ends.
//
// A refusal promises that nothing was changed. So the package tracks each call's changes, and turns
// a refusal that follows a change into a failure that names the change.
package outcome

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/controller/inventory"
)

// Errorf returns an error with one of the API's codes.
func Errorf(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}

// Refusef returns an error which says that nothing was changed.
func Refusef(format string, args ...any) error {
	return Errorf(connect.CodeFailedPrecondition, format, args...)
}

// Failf returns an error after which something may have been changed.
func Failf(format string, args ...any) error { return Errorf(connect.CodeAborted, format, args...) }

// FromAgent passes on an agent's error, if there is one. Its code would mislead: the caller's
// request was sound, and this controller is available.
func FromAgent(doing, host string, err error) error {
	var answer *connect.Error
	switch {
	case err == nil:
		return nil
	case !connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeFailedPrecondition, errors.Is(err, ErrRecordChanged):
		return err // the controller's own
	case !connect.IsWireError(err) || !errors.As(err, &answer):
		return Failf("%s: the agent of %s does not answer: %v\n  try: %s; then repeat this command", doing, host, err, inventory.Revive(host))
	case answer.Code() == connect.CodeFailedPrecondition || answer.Code() == connect.CodeUnavailable:
		return Errorf(answer.Code(), "%s on %s: %s", doing, host, answer.Message())
	}
	return Failf("%s on %s: %s", doing, host, answer.Message())
}

// MessageOf is an error's text without the API's code.
func MessageOf(err error) string {
	if api := new(connect.Error); errors.As(err, &api) {
		return api.Message()
	}
	return err.Error()
}

// StillInDoubt is the refusal for a VM that is in doubt.
func StillInDoubt(vm string) error {
	return Refusef("%s is in doubt: the destination of its move vanished\n  try: ferry recover %[1]s", vm)
}

// ErrRecordChanged means that another writer was first.
var ErrRecordChanged = errors.New("its record has just changed; repeat this command")
