package fleet

import "errors"

// Incompatible marks an error as a lasting reason why a host cannot run a VM: only a change to the
// host or to the VM could cure it. A job then sends the VM elsewhere, and counts no failure against
// the host or the path. Do not mark a transient failure, such as a timeout, a dead process or a
// lack of free memory. Incompatible returns nil for nil.
func Incompatible(reason error) error {
	if reason == nil {
		return nil
	}
	return incompatible{reason}
}

// IncompatibleIf returns Incompatible(reason) if marked is set, and otherwise reason. It restores
// the mark on an error that has come from another process as text.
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
