package libvirt

import "testing"

func TestNoGuestRunsEarlyWhoseFinishCouldStillFail(t *testing.T) {
	nic := func(text string) string { return "<devices><interface " + text + "</interface></devices>" }
	for inside, want := range map[string]bool{
		"":                                   true,
		"<on_poweroff>restart</on_poweroff>": false,
		nic("type='bridge'><source bridge='b'/>"):                           true,
		nic("type='bridge'><source bridge='b' macTableManager='libvirt'/>"): false,
		nic("type='bridge' trustGuestRxFilters='yes'><source bridge='b'/>"): false,
		nic("type='direct'><source dev='e' mode='bridge'/>"):                false,
	} {
		if got := finishOnlyAsks("<domain>" + inside + "</domain>"); got != want {
			t.Errorf("%s gives %v", inside, got)
		}
	}
}
