package domain

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

func eventsOf(story string) (events []libvirt.QEMUEvent) {
	names := map[string]libvirt.QEMUEvent{
		"stop": libvirt.GuestStopped, "resume": libvirt.GuestResumed, "off": libvirt.GuestPoweredOff, "panic": libvirt.GuestPanicked,
		"pass": libvirt.PassBegan, "switchover": libvirt.SwitchingOver, "completed": libvirt.MigrationCompleted,
		"failed": libvirt.MigrationFailed, "cancelled": libvirt.MigrationCancelled, "cut": "cut", "in-job": pausedInJob,
	}
	for word := range strings.FieldsSeq(story) {
		events = append(events, names[word])
	}
	return events
}

func TestEveryStopThatIsNotTheMovesOrTheGuestsIsTheOperators(t *testing.T) {
	for story, want := range map[string]bool{
		"pass stop switchover pass completed":                      false,
		"pass stop switchover cut failed resume":                   false,
		"pass stop failed resume":                                  false, // QEMU could not flush a disk
		"pass stop cut cancelled resume":                           false,
		"pass off stop pass switchover":                            false,
		"pass panic stop cut failed":                               false,
		"pass stop pass":                                           true,
		"pass cut stop failed":                                     true,
		"pass cut failed stop in-job":                              true,
		"pass in-job cancelled stop":                               true,
		"pass stop in-job switchover completed resume stop in-job": true,
		"pass stop in-job switchover completed resume stop":        false, // a snapshot has waited for the job
		"pass cut failed stop resume":                              false,
	} {
		var w stopWatcher
		got := false
		for _, event := range eventsOf(story) {
			w.streamIsCut = w.streamIsCut || event == "cut"
			got = w.hear(event) || got
		}
		if got != want {
			t.Errorf("%q: stopped by a command: %v, want %v", story, got, want)
		}
	}
}

func TestTheNextKeeperFindsASuspendInTheEventsThatTheLastHasMissed(t *testing.T) {
	for story, want := range map[string]bool{
		"pass stop pass switchover pass": true,
		"pass switchover":                true, // the last keeper has read the stop
		"stop failed resume":             true,
		"stop failed resume stop resume": false,
		"pass stop switchover pass":      false,
		"stop switchover failed resume":  false,
		"off stop pass switchover":       false,
		"switchover pass":                false,
		"pass failed":                    false,
		"pass":                           false,
		"":                               false,
	} {
		if got := isSuspendedAfter(eventsOf(story)); got != want {
			t.Errorf("%q: suspended: %v, want %v", story, got, want)
		}
	}
}
