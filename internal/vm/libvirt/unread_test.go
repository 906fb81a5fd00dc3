package libvirt

import (
	"encoding/binary"
	"strings"
	"testing"
)

func TestOnlyASwitchoverThatFollowsAPassProvesASuspend(t *testing.T) {
	texts := map[string]string{"stop": "STOP", "pass": "MIGRATION_PASS", "switchover": `{"status":"pre-switchover"}`, "name": "pre-switchover"}
	for events, want := range map[string]bool{
		"pass stop pass switchover pass": true,
		"pass switchover":                true, // the last keeper has read the stop
		"pass stop switchover pass":      false,
		"switchover pass":                false,
		"pass name stop name switchover": false,
		"pass":                           false,
		"":                               false,
	} {
		var unread []byte
		for event := range strings.FieldsSeq(events) {
			unread = append(binary.BigEndian.AppendUint32(unread, uint32(len(texts[event]))), texts[event]...)
		}
		if got := switchesWithoutStop(unread); got != want {
			t.Errorf("%q: got %v", events, got)
		}
	}
}
