package mayuse

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

func TestEntriesAreOrdinaryRiskyOrBad(t *testing.T) {
	kinds := map[string][]string{
		"ordinary": {
			"disks:/srv/images", "disks:/tank", "disks:/var/lib/nova/instances/{uuid}", "disks:/srv/{name}", "read-only:/var/lib/libvirt/images/a.iso",
			"logs:/var/log/consoles", "firmware:/usr/share/AAVMF", "rbd://10.0.5.1:6789/vms", "nbd:///", "secret:client.cinder secret", "pool:ceph", VolumeSecrets, SharedCPUs,
		},
		"risky": {
			"/srv/images", "disks:/", "disks:/etc/shadow", "disks:/dev/sda", "disks:/{name}", "disks:/var/lib/{name}", "disks:/var/lib/ferry", "disks:/var/lib/nova",
			"disks:/var/lib/libvirt/images2", "disks:/usr/share/a", "disks:/srv/a/.ssh", "logs:/var/log", "logs:/etc/cron.d", "read-only:/var/lib/libvirt/qemu", "sockets:/run",
			"qemu:commandline", "devices", "devices/filesystem", "seclabel", UnreadHeaders,
		},
		"bad": {
			"", "--remove", "srv/images", "disk:/srv", "disks:srv", "disks:/srv/../etc", "/srv/", "secret:", "secrets:abc", "volume-secret", "http://a/b",
			"disks:/srv/a\nreboot", "disks:/srv/\xff", "disks:/" + strings.Repeat("a", MaxEntryBytes),
		},
	}
	for want, entries := range kinds {
		for _, entry := range entries {
			ordinary, risky := Divide([]string{entry})
			if got := map[[2]int]string{{1, 0}: "ordinary", {0, 1}: "risky", {0, 0}: "bad"}[[2]int{len(ordinary), len(risky)}]; got != want {
				t.Errorf("%q is %s, want %s", entry, got, want)
			}
		}
	}
}

func TestAShellReadsTheCommandAsItsEntries(t *testing.T) {
	entries := []string{"disks:/srv/$(echo a)", "disks:/srv/a'; echo 'b", "logs:/srv/{a,b}/*", "secret:`echo a` #b", "rbd://[::1]:6789/a&b", `pool:a\b"!c`}
	out, err := exec.Command("bash", "-c", `ferry() { printf '%s\n' "$@"; }; `+Command(entries)).Output()
	if got := strings.Split(strings.TrimSpace(string(out)), "\n"); err != nil || !slices.Equal(got[1:], entries) {
		t.Errorf("the shell has read %q (%v), want %q", got, err, entries)
	}
}

func TestTheListIsBounded(t *testing.T) {
	var many []string
	for i := range 2000 {
		many = append(many, fmt.Sprint("disks:/srv/images/", i))
	}
	if _, err := Edit(nil, many, nil); err == nil {
		t.Error("a list of 50 KiB has passed")
	}
	if list, err := Edit([]string{"pool:b", "pool:c"}, []string{"pool:b", "pool:a"}, []string{"pool:c"}); err != nil || !slices.Equal(list, []string{"pool:a", "pool:b"}) {
		t.Errorf("the list is %q, %v", list, err)
	}
}
