package roster

import (
	"net/netip"
	"strings"
	"testing"
)

func TestAFounderConsultsEveryFormerMember(t *testing.T) {
	addrs := func(digits string) (list []netip.Addr) {
		for _, digit := range []byte(digits) {
			list = append(list, netip.AddrFrom4([4]byte{10, 0, 0, digit - '0'}))
		}
		return list
	}
	// A member is its address, its list, the members that it knows of, and the list of its disk.
	member := func(addr, members, known, disk string, epoch int64) Report {
		return Report{Addr: addrs(addr)[0], Stage: Waiting, Members: addrs(members), KnownMembers: addrs(known), DiskMembers: addrs(disk), Disk: Position{Epoch: epoch}}
	}
	restored := member("4", "4", "1234", "4", 9)
	restored.Disk.Restored = true
	tests := []struct {
		story   string
		reports []Report // the founder's first
		want    string
	}{
		{"a new installation", []Report{member("1", "1", "1", "", 0)}, "the disk of 10.0.0.1 is"},
		{"the one that stays is empty", []Report{member("1", "1", "123", "", 0)}, "waiting for 10.0.0.2, 10.0.0.3,"},
		{"none stays, and they are stopped", []Report{member("4", "4", "14", "", 0)}, "waiting for 10.0.0.1,"},
		{"none stays, and they could go on", []Report{member("4", "4", "14", "", 0), member("1", "1", "1", "1", 5)}, "keep one of 10.0.0.1 in the list"},
		{"none stays, and a backup is restored", []Report{restored}, "the disk of 10.0.0.4 is"},
		{"the one that stays missed the list before", []Report{
			member("3", "3", "12345", "123", 5), member("1", "123", "123", "123", 5), member("2", "123", "123", "123", 5),
		}, "waiting for 10.0.0.4, 10.0.0.5,"},
		{"and its members have come", []Report{
			member("3", "3", "12345", "123", 5), member("1", "123", "123", "123", 5), member("2", "123", "123", "123", 5),
			member("4", "345", "345", "345", 7), member("5", "345", "345", "345", 6),
		}, "the disk of 10.0.0.4 is"},
	}
	for _, test := range tests {
		self, others := test.reports[0], test.reports[1:]
		self.Witnesses = Tickets(others)
		if step := Next(self, others); !strings.Contains(step.Why, test.want) {
			t.Errorf("%s: %s, because %q; want %q", test.story, step.Action, step.Why, test.want)
		}
	}
}
