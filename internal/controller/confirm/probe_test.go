package confirm

import (
	"context"
	"errors"
	"strings"
	"testing"
)

func TestASilentHostIsPassedOverOnlyOnFullEvidence(t *testing.T) {
	inside, outside := finding{prober: "r0h0", inPlace: true, works: true}, finding{prober: "r1h0", works: true}
	reached := map[string]bool{"r2h0": true}
	failure := errors.New("no answer")
	for _, test := range []struct {
		name     string
		findings []finding
		doubt    string
	}{
		{"nobody finds a sign of it", []finding{inside, outside}, ""},
		{"one outsider of two fails", []finding{inside, outside, {err: failure}}, ""},
		{"an outsider redirects for a drain of its own", []finding{inside, {works: true, redirected: true}}, ""},
		{"the rack reaches it", []finding{inside, {inPlace: true, works: true, reached: reached}, outside}, "its kernel answers"},
		{"only an outsider reaches it", []finding{inside, {works: true, reached: reached}}, "its kernel answers"},
		{"it hears nothing, and still sends", []finding{inside, {inPlace: true, works: true, redirected: true}, outside}, "still gets packets"},
		{"one agent of the rack fails", []finding{inside, {inPlace: true, err: failure}, outside}, "could not probe"},
		{"one agent of the rack is slow", []finding{inside, {inPlace: true, err: context.DeadlineExceeded}, outside}, "could not probe"},
		{"a firewall drops every probe", []finding{{inPlace: true}, outside}, "proves nothing"},
		{"every outsider fails", []finding{inside, {err: failure}}, "no host outside"},
		{"nobody probed", nil, "no host outside"},
	} {
		if doubt, _ := findDoubt("r2h0", "r0", test.findings); (doubt == "") != (test.doubt == "") || !strings.Contains(doubt, test.doubt) {
			t.Errorf("%s: the doubt is %q, want %q", test.name, doubt, test.doubt)
		}
	}
}
