package pki

import (
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAnIdentityKnowsThatItIsRevoked(t *testing.T) {
	id := must.Get(must.Get(NewAuthority()).Identity(Controller, "c0"))
	must.Do(t, id.CheckNotRevoked())
	if id.Distrust(Revocations{id.Peer.String(): 1}); id.CheckNotRevoked() == nil {
		t.Error("it takes its own certificate for valid")
	}
}
