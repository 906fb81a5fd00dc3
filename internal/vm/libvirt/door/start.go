package door

import (
	"sync"

	"github.com/google/uuid"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/libvirt/claim"
)

// This file serves libvirt's hook, which decides on every start.

// starting has the names of the domains whose starts libvirt has yet to answer.
var starting sync.Map

func isStarting(call *frame) bool {
	_, found := starting.Load(subjectsOf(call)[0].Name)
	return found
}

// start forwards one start of a domain at a time. While the hook waits for the leader, libvirt would have
// the next wait with its list of domains locked, and so hold up the resume of any guest that arrives.
func (g guardedCall) start(forward func() *frame) *frame {
	name := subjectsOf(g.call)[0].Name
	if awaitWhile(startsTimeout, func() bool { _, taken := starting.LoadOrStore(name, true); return taken }) {
		defer starting.Delete(name)
	}
	g.noteManner(g.call)
	return forward()
}

// noteManner tells the hook what libvirt does not: whether a call is more than a plain `virsh start`.
func (d *door) noteManner(call *frame) {
	subjects, manner := subjectsOf(call), claim.Special
	if effectOf(call) == starts && !takesXML(call) && flagsOfStart(call) == 0 {
		manner = claim.Plain
	}
	domain := subjects[0]
	if call.is(revertToSnapshot) {
		domain = subjects[1]
	}
	_ = d.files.NoteManner(uuid.UUID(domain.UUID).String(), manner) // a full /run must not stop a start
}

// A Record is what the ledger says of a name.
type Record struct {
	Record claim.Record `json:"record"`
	UUID   string       `json:"uuid,omitzero"`
	Host   string       `json:"host,omitzero"`
}

// ReadRecords is Agent.ReadRecords for the hook.
func ReadRecords(files libvirt.Door, domain libvirt.Marker, keys []claim.Key) (map[string]Record, error) {
	r, err := exchange(files, request{Verb: readRecords, Domain: domain, Keys: keys}, recordsTimeout)
	return r.Records, err
}
