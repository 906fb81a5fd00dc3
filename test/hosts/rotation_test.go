package hosts

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// The test of the same guide in package test is the thorough one. This one adds the real units, whose
// sandboxes must let a daemon renew its certificate, and a guest under KVM.
func TestTheAuthorityIsRotatedUnderSystemd(t *testing.T) {
	c := newCluster(t, "r0h0", "r1h0")
	guest := c.createGuest("db", "r0h0", smallGuest)
	guest.run("echo in memory >/dev/note")

	guide := forEmulation.Replace(string(must.Get(os.ReadFile("../../docs/rotation.md"))))
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(guide, -1)
	preamble := blocks[0][1] + fmt.Sprintf("control=%s controllers=%[1]s hosts='%s %s %s'\n", control, addressOf["r0h0"], addressOf["r1h0"], gateway)
	for step, block := range blocks[1:] {
		c.run("%s", preamble+block[1])
		c.until(func() error {
			out, err := c.try("ferry move db --to %s", []string{"r1h0", "r0h0"}[step%2])
			c.logf("after step %d: %s", step+1, out)
			return err
		})
	}
	if note := guest.run("cat /dev/note"); note != "in memory\n" {
		t.Errorf("the guest's note is %q", note)
	}
}
