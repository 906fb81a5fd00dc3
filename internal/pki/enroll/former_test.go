package enroll

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 852. Without them, the new controller could not open older backups.
func TestJoiningBringsAControllerTheFormerAuthorities(t *testing.T) {
	old := must.Get(pki.NewAuthority())
	r := newRig(t, old)
	formerOf := func(role pki.Role, name string) []*pki.Authority {
		return must.Get(pki.LoadFormerAuthorities(must.Get(r.join(r.token(role, name, time.Hour), name))))
	}
	if former := formerOf(pki.Controller, "c1"); len(former) != 1 || former[0].PushKey("a") != old.PushKey("a") {
		t.Errorf("the controller has %d former authorities, and not just the old one", len(former))
	}
	if len(formerOf(pki.Host, "r0h0")) > 0 {
		t.Error("a host was given a former authority's key")
	}
}
