package show

import (
	"strings"
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

func TestAPolicyThatIsNotOnRecordIsNotShownAsZero(t *testing.T) {
	var out strings.Builder
	throttling(&out, []*ferryv1.Task{{Vm: "web-3", Attempts: []*ferryv1.Attempt{{Throttle: 0.71}}}})
	if got := out.String(); got != "  web-3 was stalled for up to 71% of its time\n" {
		t.Errorf("the summary says %q", got)
	}
}
