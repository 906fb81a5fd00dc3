package hosts

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// forEmulation is all that differs from the guide. An emulated host cannot carry 10 Gb/s,
// or keep a pause under 50 ms, and may take minutes to start a daemon on a busy machine.
var forEmulation = strings.NewReplacer(
	"--link 10Gbit", "--link 200Mbit",
	"--memory 128MiB", "--memory 32MiB "+emulatedPause,
	"--dirty-rate 10MB/s", "--dirty-rate 0.1MB/s",
	"--bandwidth 100Mbit", "--bandwidth 5Mbit",
	"--signal INT 4 ", "--signal INT 30 ",
	"--wait 1m", "--wait 3m",
)

const afterGuide = `
(! ferry vm list --config dana/operator.yaml 2>&1) | grep 'viewer dana has been revoked'
` + awaitMorePings

// awaitMorePings ends a guide, so that no ping can have been lost at the very end unseen.
const awaitMorePings = `
ferry audit
seen=$(wc -l < ping.log)
timeout 300 sh -c "until [ \$(wc -l < ping.log) -gt $((seen + 200)) ]; do sleep 0.1; done"
kill %1
`

func TestTheInstallationGuideWorksWithRealSSHAndSystemd(t *testing.T) {
	s := newSite(t, "10.0.0.1", "10.0.0.2", "10.0.0.3", "10.0.1.1", "10.0.1.2", "10.0.2.1", "10.0.2.2", "10.0.3.1")
	script := "PS4='+ ${SECONDS}s '; exec >guide.log 2>&1; set -x\n"
	guide := string(must.Get(os.ReadFile("../../docs/install.md")))
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(guide, -1) {
		script += forEmulation.Replace(block[1])
	}
	_, err := s.Run(s.contextFor(3*stepTimeout), script+afterGuide)
	log := s.readFile("guide.log")
	if err != nil {
		t.Fatalf("the guide stopped:\n%s", log)
	}
	t.Log(log)
	if home := regexp.MustCompile(`(?ms)s ferry vm list$.*?^db +r0h0 `); !home.MatchString(log) {
		t.Error("db did not come home")
	}
	checkPings(t, s.readFile("ping.log"))
}

func (s *site) readFile(name string) string {
	s.t.Helper()
	text, err := os.ReadFile(filepath.Join(s.Home(), name))
	must.Do(s.t, err)
	return string(text)
}

// checkPings fails unless each request has one reply, but for the last few, which may have been in flight.
func checkPings(t *testing.T, log string) {
	replies := map[int]int{}
	latest := 0
	for _, match := range regexp.MustCompile(`bytes from .* icmp_seq=(\d+) `).FindAllStringSubmatch(log, -1) {
		// The number on the wire has 16 bits.
		request := latest + int(int16(must.Get(strconv.Atoi(match[1]))-latest))
		replies[request]++
		latest = max(latest, request)
	}
	var wrong []int
	for request := 1; request < latest-50; request++ {
		if replies[request] != 1 {
			wrong = append(wrong, request)
		}
	}
	if len(wrong) > 0 {
		t.Errorf("%d of %d pings were lost or duplicated, beginning with %v", len(wrong), latest, wrong[:min(len(wrong), 20)])
	}
}
