package show

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

func job(t *testing.T, text string) *ferryv1.Job {
	var j ferryv1.Job
	if err := prototext.Unmarshal([]byte(text), &j); err != nil {
		t.Fatal(err)
	}
	return &j
}

func repeat(n int, format string) (text string) {
	for i := range n {
		text += fmt.Sprintf(format, i)
	}
	return text
}

func TestOutcome(t *testing.T) {
	tests := []struct{ name, job, want string }{
		{"a move says where the VM is and how long it was paused", `
			order {move: "db-0"} outcome: "committed" started {} ended {seconds: 2}
			plan {estimate {seconds: 3} wire_bound {seconds: 1}} progress {sent: 1073741824}
			moves {vm: "db-0" from: "r0h0" to: "r1h0" state: "committed" attempts {outcome: "aborted"}
				policy {max_slowdown: 0.5} attempts {throttle: 0.3 pause {total {nanos: 6000000} pages {nanos: 1500000} commit {nanos: 2000000}}}}`, `
committed: db-0 moved from r0h0 to r1h0 in 2s
  db-0 was paused for 6ms (stop 0s, last pages 1.5ms, commit 2ms, resume 2.5ms)
  throttled during the copy, within policy: db-0
  sent 1GiB; the estimate was 3s, and the wire bound 1s
`},
		{"a failed memory check is not hidden behind a commit", `
			order {move: "db-0"} outcome: "committed" started {} ended {seconds: 2}
			moves {vm: "db-0" from: "r0h0" to: "r1h0" state: "committed" attempts {outcome: "committed" digest: 1 frozen: 2}}`, `
committed: db-0 moved from r0h0 to r1h0 in 2s
  db-0 FAILED its memory check: it runs on r1h0 without a write that it made on r0h0; ask its tenant to restart it
`},
		{"a refusal says why, what is true now and what to try", `
			order {move: "db-0"} outcome: "refused" moves {vm: "db-0" from: "r0h0" state: "refused"}
			plan {blockers {reason: "db-0 is too hot" detail: "it writes 900MB/s" cure: "raise max_slowdown"}}`, `
refused: db-0 is too hot
  it writes 900MB/s
  db-0 is still running on r0h0; nothing was changed
  try: raise max_slowdown
`},
		{"a hundred blockers of one kind do not hide another", `order {drain: "r0"} outcome: "refused" plan {` +
			repeat(100, `blockers {kind: "room" subject: "web-%d" reason: "no room for web-%[1]d" cure: "undrain a rack"}`) +
			`blockers {kind: "policy" subject: "db-0" reason: "db-0 is too hot" cure: "raise max_slowdown"}}`, `
refused: cannot drain r0
  no room for web-0
  no room for web-1
  no room for web-2
  the same is true of web-3, web-4, web-5, web-6 and 93 more
  db-0 is too hot
  nothing was changed
  try: undrain a rack
  try: raise max_slowdown
`},
		{"a VM in doubt is never said to be running", `
			order {drain: "r0" also: "r1"} outcome: "partial" started {} ended {seconds: 90}
			moves {vm: "a" from: "r0h0" state: "aborted" reason: "its deadline has come"}
			moves {vm: "b" from: "r0h0" to: "r2h0" state: "in-doubt"}
			moves {vm: "c" from: "r0h1" state: "lost" reason: "r0h1 holds no copy of it"}`, `
partial: 0 of 3 VMs moved in 1m30s
  c is no longer running: r0h1 holds no copy of it
  b is in doubt: r2h0 vanished while taking it over, and a complete copy is paused on r0h0
  try: ferry recover b, once r2h0 has rebooted or is powered off
  a stays on r0h0: its deadline has come
  r0 stays cordoned: to finish, run the drain again; to go back, run ferry undrain r0 --return
  r1 stays cordoned: to finish, run the drain again; to go back, run ferry undrain r1 --return
`},
	}
	for _, test := range tests {
		var got strings.Builder
		Outcome(&got, job(t, test.job))
		if got.String() != test.want[1:] {
			t.Errorf("%s: got\n%swant%s", test.name, &got, test.want)
		}
	}
}

func TestTheMeterNeverRunsBackwardsOrWraps(t *testing.T) {
	var screen strings.Builder
	m := &Meter{w: &screen, columns: func() int { return 40 }}
	for _, done := range []string{"0.5", "0.25"} {
		screen.Reset()
		m.Update(job(t, `plan {} progress {done: `+done+`}`+repeat(9, `moves {vm: "a-name-that-is-too-long-%d" state: "copying"}`)))
	}
	frame, erased := strings.CutPrefix(screen.String(), "\r\x1b[4A\x1b[J")
	if !erased || !strings.HasPrefix(frame, bar(0.5)+"  50%") {
		t.Errorf("the second frame is %q", screen.String())
	}
	for line := range strings.Lines(frame) {
		if len([]rune(line)) > 40 {
			t.Errorf("%q would wrap", line)
		}
	}
}

func TestThePlanAndTheMeterShowTheShareOfLocalDisks(t *testing.T) {
	drain := job(t, `plan {bytes: 3221225472 disk_bytes: 2147483648 stopped_disk_bytes: 1073741824} progress {disks_left: 536870912} moves {vm: "db" state: "copying"}`)
	var screen strings.Builder
	(&Meter{w: &screen, columns: func() int { return 200 }}).Update(drain)
	for _, want := range []string{"2GiB of that is local disks", "1GiB of stopped VMs' disks", "512MiB of disks to go"} {
		if shown := planLine(drain) + screen.String(); !strings.Contains(shown, want) {
			t.Errorf("%q lacks %q", shown, want)
		}
	}
}

func TestNearest(t *testing.T) {
	names := strings.Fields("r0 r0h0 r0h1 r10 web web-0 web-12 x")
	for typed, want := range map[string]string{
		"wbe-0": "web-0", "web12": "web-12", "R0H1": "r0h1", "r0h9": "r0h0 r0h1",
		"web": "", "database": "", "q": "",
	} {
		if got := Nearest(typed, names); !slices.Equal(got, strings.Fields(want)) {
			t.Errorf("for %s: got %q, want %q", typed, got, want)
		}
	}
}

func TestTime(t *testing.T) {
	for exact, want := range map[string]string{"0s": "0s", "6.049ms": "6ms", "12.34ms": "12.3ms", "850.4ms": "850ms", "27.84s": "27.8s", "20m0.2s": "20m", "19m30s": "19m30s"} {
		if d, _ := time.ParseDuration(exact); Time(d) != want {
			t.Errorf("%s is shown as %s, want %s", exact, Time(d), want)
		}
	}
}

func TestExplainSaysThatAVMIsInDoubtWhileItsJobStillWaits(t *testing.T) {
	var out strings.Builder
	ExplainMove(&out, &ferryv1.Job{Order: &ferryv1.Order{Id: "j", Drain: "r0"}}, &ferryv1.Task{Vm: "db", State: ferryv1.Copying, InDoubt: true, Reason: "r0h0 has released the VM"})
	if text := out.String(); !strings.HasPrefix(text, "in-doubt: db") || !strings.Contains(text, "r0h0 has released the VM") {
		t.Error(text)
	}
}

func TestOnlyAThrottleWithinThePolicyIsCalledSo(t *testing.T) {
	stalled := func(vm string, share float64) *ferryv1.Task {
		return &ferryv1.Task{Vm: vm, Policy: ferryv1.PolicyOf(fleet.Policy{MaxSlowdown: 0.3}), Attempts: []*ferryv1.Attempt{{Throttle: share}, {}}}
	}
	var out strings.Builder
	throttling(&out, []*ferryv1.Task{stalled("calm", 0), stalled("kept", 0.3), stalled("over", 0.9)})
	if text := out.String(); !strings.HasSuffix(text, "within policy: kept\n") || !strings.Contains(text, "over was stalled for up to 90%") || strings.Contains(text, "calm") {
		t.Errorf("the output is:\n%s", text)
	}
}

func TestCompressionIsMentionedOnlyIfItGained(t *testing.T) {
	for wire, want := range map[fleet.Bytes]string{0: "", fleet.GiB: "", 400 * fleet.MiB: ", compressed to 400MiB"} {
		job := &ferryv1.Job{Moves: []*ferryv1.Task{{Attempts: []*ferryv1.Attempt{{Sent: int64(fleet.GiB), Wire: int64(wire)}}}}}
		if got := compressedTo(job); got != want {
			t.Errorf("for %v on the wire, the words are %q", wire, got)
		}
	}
}

// Bug 171.
func TestBlockersOfOneKindAreNotCalledTheSameUnlessTheyAre(t *testing.T) {
	var blockers []*ferryv1.Blocker
	for _, vm := range []string{"web-1", "web-2", "web-3", "web-4"} {
		blockers = append(blockers, &ferryv1.Blocker{Kind: "host", Subject: vm, Reason: vm + " has a local disk"})
	}
	blockers = append(blockers, &ferryv1.Blocker{Kind: "host", Subject: "ceph", Reason: "ceph has storage that is not allowed", Cure: "allow that storage"})
	var said strings.Builder
	PowerOff(&said, "r0", &ferryv1.CheckPowerOffResponse{Blockers: blockers})
	for _, want := range []string{"the same is true of web-4\n", "ceph has storage that is not allowed", "try: allow that storage"} {
		if !strings.Contains(said.String(), want) {
			t.Errorf("%q is missing from:\n%s", want, &said)
		}
	}
}
