package audit

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// These stories try a domain's local disk, its move hook, and the two ways in which Ferry boots it on another host.

// logger is a boot sector like counter, but writes each count to the sector of that number. A lost write so leaves a gap.
var logger = []byte{
	0x31, 0xc0, 0x8e, 0xd8, 0x8e, 0xc0, 0xfb, // xor ax,ax; mov ds,ax; mov es,ax; sti
	0x66, 0xff, 0x06, 0x00, 0x80, // inc dword [0x8000]
	0x66, 0xff, 0x06, 0x26, 0x7c, // inc dword [the request's sector]
	0xbe, 0x1e, 0x7c, 0xb8, 0x00, 0x43, 0xb2, 0x80, 0xcd, 0x13, // make the request
	0xf4, 0xeb, 0xe9, // hlt; and again
	0x10, 0x00, 0x01, 0x00, 0x00, 0x80, 0x00, 0x00, // the request: write one sector from 0x8000
}

var localImage = filepath.Join(libvirt.ImagesDir, "db.raw")

// localImage is where the audit finds that file of a host's.
func (n *node) localImage() string {
	return filepath.Join(n.libvirtDisk(), strings.TrimPrefix(localImage, "/var"))
}

// logged returns the last count that a host's local image has, and the earlier ones that it lacks.
func (n *node) logged() (last uint32, gaps []uint32) {
	disk, _ := os.ReadFile(n.localImage()) // a host without the file has none
	for count := uint32(max(len(disk)/512-1, 0)); count > 0; count-- {
		if binary.LittleEndian.Uint32(disk[count*512:]) == count {
			last = max(last, count)
		} else if last > 0 {
			gaps = append(gaps, count)
		}
	}
	return last, gaps
}

// strikeALocalDisksMoves cuts no power, since a guest that booted again would fill its gaps.
func strikeALocalDisksMoves(s *shift) {
	s.strikeEachPhase([]string{"kill", "kill-libvirtd", "kill-domain-keeper", "freeze", "cut"}, s.hasEveryWrite)
}

// hasEveryWrite checks the domain's local disk, on both hosts.
func (s *shift) hasEveryWrite(after string) {
	_, here, there := s.ends()
	written, _ := here.logged()
	_, gaps := here.logged() // a reading can miss the writes that come during it
	gaps = slices.DeleteFunc(gaps, func(count uint32) bool { return count > written })
	s.require("P137", written > 0 && len(gaps) == 0, "after %s, %s lacks the writes %v of %d", after, here.name, gaps, written)
	hidden := eventually(patience, func() bool { _, err := os.Stat(there.localImage()); return err != nil })
	s.require("P138", hidden, "after %s, %s could boot its old copy", after, there.name)
	s.hasOneDefinition(after)
}

// strikeAGuestsLocalDisk moves a guest that confirms each request only once its disk has it. The
// shift's end looks for all of them on that disk.
func strikeAGuestsLocalDisk(kinds ...string) func(*shift) {
	return func(s *shift) {
		s.strikeEachPhase(kinds, func(after string) {
			v, _, there := s.ends()
			old := filepath.Join(there.drive(), filepath.Base(v.diskOnHost()))
			hidden := eventually(patience, func() bool { _, err := os.Stat(old); return err != nil })
			s.require("P138", hidden, "after %s, %s could boot its old copy", after, there.name)
		})
	}
}

// recordingHook takes a directory. It logs its calls there, and keeps a record of the domain's host.
const recordingHook = `#!/bin/sh
[ $1 = check ] || echo $1 >>%[1]s/calls-$(hostname)
[ $1 != commit ] || printf $FERRY_TO >%[1]s/owner
`

// strikeAHooksMoves requires that a manager which hears only the move hook knows where the domain is.
func strikeAHooksMoves(s *shift) {
	v, first, _ := s.ends()
	must(os.WriteFile(filepath.Join(home, "hook"), fmt.Appendf(nil, recordingHook, home), 0o755))
	must(os.WriteFile(filepath.Join(home, "owner"), []byte(first.name), 0o644))
	must(os.WriteFile(filepath.Join(home, "calls-"+first.name), []byte("prepare\ncommit\n"), 0o644))
	for _, n := range v.domain.hosts {
		n.args = append(n.args, "--move-hook", filepath.Join(home, "hook"))
		s.inflict(blow{kind: "kill", on: n})()
	}
	s.comesToRest()

	const came, past = `prepare (commit )+`, `^((prepare )?(undo )+|prepare (commit )+(leave )+)*`
	read := func(file string) string {
		text, _ := os.ReadFile(filepath.Join(home, file)) // the hook may have had no call
		return strings.ReplaceAll(string(text), "\n", " ")
	}
	s.strikeEachPhase([]string{"kill", "kill-libvirtd", "cut", "no-ledger"}, func(after string) {
		_, here, there := s.ends()
		held := eventually(patience, func() bool {
			return read("owner") == here.name &&
				regexp.MustCompile(past+came+"$").MatchString(read("calls-"+here.name)) && regexp.MustCompile(past+"$").MatchString(read("calls-"+there.name))
		})
		s.require("P139", held, "after %s, the record names %s; the calls were %q on the owner, %s, and %q on the other host",
			after, read("owner"), read("calls-"+here.name), here.name, read("calls-"+there.name))
	})
}

// evacuateADomain has its host come back in each of some ways. The judge looks for a second copy.
func evacuateADomain(kinds ...string) func(*shift) {
	return func(s *shift) {
		s.insist("move", "s0", "--to", "r2h0") // the judge is told only of the domain's boots
		for _, kind := range kinds {
			v, here, there := s.ends()
			powerOn := s.inflict(blow{kind: kind, on: here})
			s.expect("P140", refused, "host", "evacuate", here.name)
			s.startByHand(v, func() { s.expect("P140", succeeds, "host", "evacuate", here.name, "--fenced") })
			s.require("P140", s.hostOf(v) == there && s.answers(v), "%s does not run on %s", v.name, there.name)
			powerOn()
			if !s.comesToRest() {
				s.t.FailNow()
			}
			s.hasOneDefinition("an evacuation and a " + kind)
			s.expect("P140", refused, "host", "evacuate", there.name, "--fenced")
		}
	}
}

// restartAStuckDomain strikes a node while the guest has its notice. The guest ignores its power button.
func restartAStuckDomain(s *shift) {
	s.insist("vm", "policy", "db", "--max-silence", "1ms", "--if-stuck", "restart")
	for _, victim := range []string{"leader", "destination"} {
		v, here, there := s.ends()
		id := s.newID("stuck")
		s.asksFor(v, "vm reboot", func() {
			s.insist("drain", here.name, "--deadline", "50s", "--id", id, "--detach")
			noticed := eventually(patience, func() bool {
				events, _ := ferryText("events")
				return regexp.MustCompile(`restart\.notice.*` + id).MatchString(events)
			})
			s.require("P141", noticed, "%s has given no notice", id)
			s.inflict(blow{kind: "kill", on: map[string]*node{"leader": s.leader(), "destination": there}[victim]})()
			s.expect("P141", succeeds, "attach", id)
		})
		s.require("P141", s.hostOf(v) == there && s.answers(v), "%s does not run on %s, after the death of the %s", v.name, there.name, victim)
		s.comesToRest()
		s.hasOneDefinition("a restart")
	}
}
