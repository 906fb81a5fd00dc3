package libvirt

import (
	"encoding/binary"
	"slices"
	"testing"
)

func TestUnreadEventsAreToldFromADomainsName(t *testing.T) {
	var unread []byte
	for _, text := range []string{"MIGRATION_PASS", "pre-switchover", "SHUTDOWN", "STOP", "failed", "MIGRATION", `{"status":"pre-switchover"}`, `{"status":"failed"}`, "RESUME"} {
		unread = append(binary.BigEndian.AppendUint32(unread, uint32(len(text))), text...)
	}
	want := []QEMUEvent{PassBegan, GuestPoweredOff, GuestStopped, SwitchingOver, MigrationFailed, GuestResumed}
	if got := eventsIn(unread); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
