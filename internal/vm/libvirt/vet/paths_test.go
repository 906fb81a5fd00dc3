package vet

import "testing"

func TestABaseMayBeNamedFromItsOverlaysDirectory(t *testing.T) {
	copied := Rules{GuestDirs: []string{"/guests", "/local/vm/db", "/local/bases/a"}}
	for path, allowed := range map[string]bool{
		"/guests/vm/../bases/a":       true,
		"/guests/vm/db/../../bases/a": true,
		"/local/vm/../bases/a":        true,
		"/local/vm/../bases/other":    false,
		"/guests/../etc/shadow":       false,
		"/guests/vm/../../etc/shadow": false,
		"/guests/dir/../shadow":       false,
		"/guests/vm/../planted":       false,
		"/tmp/../guests/a":            false,
		"/guests/../tmp/../guests/a":  false,
	} {
		if err := copied.Disk(fakeHost{}, path, true); (err == nil) != allowed {
			t.Errorf("that %s is allowed is %v, and the check said %v", path, allowed, err)
		}
	}
}
