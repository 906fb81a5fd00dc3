package vet

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

const id = "0b5f3c1e-8a53-4d1c-9f0e-3a1b2c3d4e5f"

func logTo(path string) string {
	return device(`<serial type='pty'><log file='` + path + `'/></serial>`)
}

func encrypted(secret string) string {
	return disk("raw", `file='/guests/db'`, `<encryption format='luks'><secret type='passphrase' uuid='`+secret+`'/></encryption>`)
}

func TestTheAdvisedEntriesAreNarrowAndEnough(t *testing.T) {
	tests := []struct{ story, parts, wanted string }{
		{"a directory of images", disk("raw", `file='/srv/images/db'`, ""), "disks:/srv/images"},
		{"a CD", disk("raw", `file='/srv/isos/a.iso'`, "<readonly/>"), "read-only:/srv/isos"},
		{"or one among this host's own disks", disk("raw", `file='/var/lib/libvirt/images/a.iso'`, "<readonly/>"), "read-only:/var/lib/libvirt/images/a.iso"},
		{"a device", disk("raw", `dev='/dev/san/db'`, ""), "disks:/dev/san/db"},
		{"Nova's log", logTo("/var/lib/nova/instances/" + id + "/console.log"), "logs:/var/lib/nova/instances/{uuid}"},
		{"a directory of the domain's name", disk("raw", `file='/srv/db/disks/a'`, ""), "disks:/srv/{name}"},
		{"but none that another name would turn into /etc", disk("raw", `file='/db/a'`, ""), "disks:/db"},
		{"every monitor", remote("raw", `protocol='rbd' name='vms/db'`, `<host name='a'/><host name='ceph'/><host name='b'/>`), "rbd://a/vms rbd://ceph/vms rbd://b/vms"},
		{"a volume's key", encrypted("volume-1"), "volume-secrets"},
		{"another domain's key", encrypted("bank"), "secret:bank"},
		{"a volume's key as a password", remote("raw", `protocol='rbd' name='pool/db'`, `<host name='ceph'/><auth><secret type='ceph' uuid='volume-1'/></auth>`), "secret:volume-1"},
		{"or for a TPM", device(`<tpm><backend type='emulator'><encryption secret='volume-1'/></backend></tpm>`), "secret:volume-1"},
	}
	own := rules.For("db", id)
	for _, test := range tests {
		_, err := own.Running(fakeHost{}, domain(test.parts))
		if got := strings.Join(Wanted(err), " "); got != test.wanted {
			t.Errorf("%s: the entries are %q, want %q", test.story, got, test.wanted)
		}
		if _, err := own.With(Wanted(err)).Running(fakeHost{}, domain(test.parts)); err != nil {
			t.Errorf("%s: the entries are not enough: %v", test.story, err)
		}
	}
}

func TestAnEntryAllowsNothingElse(t *testing.T) {
	allowed := rules.With([]string{"logs:/nova/{uuid}", "read-only:/isos", "disks:/images", "volume-secrets"})
	for story, parts := range map[string]string{
		"another domain's log":  logTo("/nova/bank/console.log"),
		"a disk beside its log": disk("raw", `file='/nova/`+id+`/disk'`, ""),
		"a CD that it writes":   disk("raw", `file='/isos/a.iso'`, ""),
		"a log among the disks": logTo("/images/bank"),
		"a program among them":  device(`<emulator>/images/program</emulator>`),
		"another domain's key":  encrypted("bank"),
	} {
		if _, err := allowed.For("db", id).Running(fakeHost{}, domain(parts)); err == nil {
			t.Errorf("%s passes", story)
		}
	}
	for _, uuid := range []string{"", ".", "..", "bank/.."} {
		if places := allowed.For("db", uuid).OwnDirs(); len(places) > 0 {
			t.Errorf("the UUID %q gets %q", uuid, places)
		}
	}
}

func TestSupposingFindsWhatLiesBehindARefusal(t *testing.T) {
	noBridge := errors.New("it has no bridge")
	suppose := func(parts string) (lifted, left error) {
		return rules.Suppose(func(r Rules) error {
			if _, err := r.Running(fakeHost{}, domain(parts)); err != nil {
				return err
			}
			return noBridge
		})
	}
	lifted, left := suppose(disk("qcow2", `file='/srv/a/db'`, `<backingStore><format type='raw'/><source file='/srv/b/base'/></backingStore>`))
	if want := []string{"disks:/srv/a", "read-only:/srv/b"}; !slices.Equal(Wanted(lifted), want) || left != noBridge {
		t.Errorf("got %v and %v, want %q and the bridge", lifted, left, want)
	}
	if lifted, left := suppose(disk("raw", `file='/etc/shadow'`, "")); lifted != nil || left == noBridge {
		t.Errorf("a check has gone on with a file of the host's: %v, %v", lifted, left)
	}
}
