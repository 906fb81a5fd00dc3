package libvirt

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/fleet"
)

// LoadFailure finishes libvirt's job for an incoming QEMU that has exited or has rejected its
// stream, and returns the reason. It looks for QEMU's own message in the domain's log, because the
// daemon often says only that the domain no longer runs.
func (c *Conn) LoadFailure(domain virt.Domain, rejected bool) error {
	verdict := cmp.Or(c.Finish(domain, false), errors.New("its QEMU has failed"))
	log, _ := os.ReadFile(filepath.Join("/var/log/libvirt/qemu", domain.Name+".log")) // the daemon may keep it elsewhere
	return loadFailureIn(string(log), verdict, rejected)
}

// saidByQEMU matches a line that begins with QEMU's form of the time, and its name.
var saidByQEMU = regexp.MustCompile(`(?m)^\d+-\d+-\d+T\S+ \S+: (.{1,300})`)

func loadFailureIn(log string, verdict error, rejected bool) error {
	const mostLines = 4
	lastRun := log[max(strings.LastIndex(log, ": starting up libvirt"), 0):]
	var lines []string
	for _, match := range saidByQEMU.FindAllStringSubmatch(lastRun, -1) {
		lines = append(lines, match[1])
	}
	lines = append(lines[max(len(lines)-mostLines, 0):], verdict.Error())
	words := strings.ToValidUTF8(strings.Join(lines, "; "), "?")
	rejected = rejected || strings.Contains(words, "load of migration failed") // QEMU may end before its event is heard
	streamWasCut := strings.Contains(words, "Input/output error")
	return fleet.IncompatibleIf(rejected && !streamWasCut, errors.New(words))
}
