package pki_test

import (
	"testing"

	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAControllerThatJoinsGetsTheFormerAuthorities(t *testing.T) {
	old, present, dir := must.Get(pki.NewAuthority()), must.Get(pki.NewAuthority()), t.TempDir()
	given := present.MarshalWithFormer([]*pki.Authority{old})
	for _, text := range [][]byte{given, given, present.Marshal()} {
		must.Do(t, pki.SaveWithFormer(dir, text))
		former := must.Get(pki.LoadFormerAuthorities(dir))
		if len(former) != 1 || former[0].PushKey("a") != old.PushKey("a") || must.Get(pki.LoadAuthority(dir)).PushKey("a") != present.PushKey("a") {
			t.Fatalf("the controller has other keys than it was given, and %d former ones", len(former))
		}
	}
}
