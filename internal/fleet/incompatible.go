package fleet

import "errors"

// Incompatible marks the reason why a host cannot run a VM, if only a change to the host or to the VM
// could cure it. A job then sends that VM elsewhere, and holds nothing against the host or the path
// to it. Do not mark a failure that can pass by itself, such as a timeout, a dead process or a lack
// of free memory. Incompatible returns nil for nil.
func Incompatible(reason error) error {
	if reason == nil {
		return nil
	}
	return incompatible{reason}
}

// IncompatibleIf restores the mark of a reason that has come from another process as text.
func IncompatibleIf(marked bool, reason error) error {
	if marked {
		return Incompatible(reason)
	}
	return reason
}

// IsIncompatible reports whether err wraps a reason that Incompatible has marked.
func IsIncompatible(err error) bool { return errors.As(err, new(incompatible)) }

type incompatible struct{ error }

func (e incompatible) Unwrap() error { return e.error }
