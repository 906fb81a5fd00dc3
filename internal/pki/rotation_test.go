package pki

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want an error with %q", err, text)
	}
}

func TestARotationRefusesStepsOutOfOrder(t *testing.T) {
	old, dir, next := must.Get(NewAuthority()), t.TempDir(), filepath.Join(t.TempDir(), "next")
	must.Do(t, old.Issue(dir, Controller, "c0"))
	must.Do(t, old.Save(dir))
	before := must.Get(Load(dir))
	successor := must.Get(before.NewSuccessor(next))

	wantError(t, successor.TakeOver(dir), "ferry authority trust")
	wantError(t, Trust(dir, filepath.Join(next, AuthorityKeyFile)), "private key")
	must.Do(t, Trust(dir, filepath.Join(next, AuthorityFile)))
	wantError(t, Retire(dir), "ferry authority switch")
	must.Do(t, successor.TakeOver(dir))
	must.Do(t, Retire(dir))
	must.Do(t, Retire(dir))

	after := must.Get(Load(dir))
	if after.Cluster() != before.Cluster() || !slices.Equal(after.Authorities(), []string{successor.Name()}) {
		t.Errorf("the controller trusts %v, in the cluster %x that was %x", after.Authorities(), after.Cluster(), before.Cluster())
	}

	// Trusting the old authority again must not make it the newest.
	path := filepath.Join(next, "old.pem")
	must.Do(t, os.WriteFile(path, before.MarshalAuthorities(), 0o600))
	must.Do(t, Trust(dir, path))
	if newest := must.Get(Load(dir)).NewestAuthority(); newest != successor.Name() {
		t.Errorf("the newest authority is %s, and not %s", newest, successor.Name())
	}
}

// Such a host would trust no authority that vouches for it, and could never renew.
func TestAHostCannotRetireTheAuthorityOfItsOwnCertificate(t *testing.T) {
	old, dir, next := must.Get(NewAuthority()), t.TempDir(), filepath.Join(t.TempDir(), "next")
	must.Do(t, old.Issue(dir, Host, "a"))
	must.Get(must.Get(Load(dir)).NewSuccessor(next))
	must.Do(t, Trust(dir, filepath.Join(next, AuthorityFile)))
	wantError(t, Retire(dir), "is still from "+old.Name())
}

func TestAHolderTakesNoAuthorityFromAnotherClusterOrFromARenewal(t *testing.T) {
	ours, theirs, dir, theirDir := must.Get(NewAuthority()), must.Get(NewAuthority()), t.TempDir(), t.TempDir()
	must.Do(t, ours.Issue(dir, Host, "a"))
	must.Do(t, theirs.Issue(theirDir, Host, "a"))
	wantError(t, Trust(dir, filepath.Join(theirDir, AuthorityFile)), "no authority of the cluster")

	request := NewRequest()
	renewed := must.Get(theirs.Sign(Grant{Peer: Peer{Host, "a"}}, request.PublicKey()))
	wantError(t, request.Replace(dir, renewed.Holder), "does not trust")
}

func TestOnlyACountersignedPermitOutlastsItsAuthority(t *testing.T) {
	old, dir, next := must.Get(NewAuthority()), t.TempDir(), filepath.Join(t.TempDir(), "next")
	must.Do(t, old.Issue(dir, Store, "s0"))
	successor := must.Get(must.Get(Load(dir)).NewSuccessor(next))
	must.Do(t, Trust(dir, filepath.Join(next, AuthorityFile)))
	both, retired := must.Get(Load(dir)), must.Get(successor.Identity(Store, "s0"))

	vm := fleet.VM{Spec: fleet.Spec{Name: "db"}, Host: "a"}
	vm.Permit = old.PermitToRun(vm)
	must.Do(t, both.VerifyPermit(vm))
	wantError(t, retired.VerifyPermit(vm), "no permit")

	signed := vm
	signed.Permit = successor.Countersign(vm)
	must.Do(t, retired.VerifyPermit(signed))
	if !both.HasOldPermit(vm) || both.HasOldPermit(signed) || signed.Permit.Serial != vm.Permit.Serial {
		t.Errorf("the permit %+v became %+v", vm.Permit, signed.Permit)
	}
}
