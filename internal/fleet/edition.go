package fleet

// An Edition is the version of a list of hosts that the controllers have given out. The zero
// Edition means no list.
type Edition struct {
	Founded int64 `json:"founded"` // when the first of the series was made, in microseconds
	Number  int64 `json:"number"`
}

// Supersedes reports whether e may know of hosts that other does not. A second series is begun only
// by controllers that have lost the first, so the older series is the better informed.
func (e Edition) Supersedes(other Edition) bool {
	switch {
	case e.Number == 0 || other.Number == 0:
		return e.Number != 0
	case e.Founded != other.Founded:
		return e.Founded < other.Founded
	}
	return e.Number > other.Number
}
