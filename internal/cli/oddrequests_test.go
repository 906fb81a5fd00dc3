package cli

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 907.
func TestAnExternalVMIsNotSaidToBeCreatedOnAnotherHost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	const create = "vm create client --interface client --mac 02:00:00:00:00:01 --at "
	r.expect(0, create+"r0h0")
	r.expect(0, create+"r0h0")
	r.expect(exitBadInput, create+"r1h0", "already a different VM named client, on r0h0")
}

// Bug 908.
func TestVMsWithLargeSpecsCanBeDeletedTogether(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	const names = "a b c d e f g h"
	for name := range strings.FieldsSeq(names) {
		r.expect(0, "vm create "+name+" --memory 128MiB --kernel /var/lib/ferry/guests/kernel --cmdline "+strings.Repeat("x", 600<<10))
	}
	r.expect(0, "vm delete "+names)
}

// Bug 909.
func TestAListThatCannotBeWrittenFails(t *testing.T) {
	t.Parallel()
	r, full, root := newRig(t), must.Get(os.OpenFile("/dev/full", os.O_WRONLY, 0)), Root()
	defer full.Close()
	root.SetOut(full)
	root.SetErr(io.Discard)
	r.expect(0, createDB)
	for _, noun := range []string{"host", "vm"} {
		if code := execute(t.Context(), root, []string{noun, "list", "--config", r.config}); code != exitFailed {
			t.Errorf("the exit code of %s list is %d", noun, code)
		}
	}
}

// Bug 910.
func TestWebhooksMayBeListedWithCommas(t *testing.T) {
	for setting, want := range map[string]int{"https://a.example/x, https://b.example/y": 2, "http://a.example/x,http://b.example": 2, "https://a.example/?to=x,y": 1} {
		if got := len(must.Get(loadWebhooks([]string{setting}, ""))); got != want {
			t.Errorf("%q gives %d webhooks", setting, got)
		}
	}
}
