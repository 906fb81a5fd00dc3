package ferryv1

import (
	"fmt"
	"net/http"
	"time"
)

// A request can be held up on its way, and arrive after its caller has given it up or repeated it.
// These headers let the leader tell such a request from a new one. Both are optional.
const (
	termHeader = "Ferry-Term"
	tryHeader  = "Ferry-Try"
)

// A Moment is an instant on the clock of one leader's term. An answer has the moment at which its
// request arrived, and a request has the latest moment at which it can have been sent.
type Moment struct {
	Term string
	Age  time.Duration // of the term
}

// AddTo puts the moment in a request's or an answer's header.
func (m Moment) AddTo(header http.Header) {
	header.Set(termHeader, fmt.Sprintf("%s %d", m.Term, m.Age))
}

// MomentIn reads what Moment.AddTo has written.
func MomentIn(header http.Header) (m Moment, found bool) {
	_, err := fmt.Sscanf(header.Get(termHeader), "%64s %d", &m.Term, &m.Age)
	return m, err == nil
}

// A Try is one request of a call that may be repeated.
type Try struct {
	Call   string // random, and the same in every try
	Number int    // from 1
}

// AddTo puts the try in a request's header.
func (t Try) AddTo(header http.Header) {
	header.Set(tryHeader, fmt.Sprintf("%s %d", t.Call, t.Number))
}

// TryIn reads what Try.AddTo has written.
func TryIn(header http.Header) (t Try, found bool) {
	_, err := fmt.Sscanf(header.Get(tryHeader), "%64s %d", &t.Call, &t.Number)
	return t, err == nil
}
