package cli

import "testing"

// The rig's agents move nothing, so each drain here goes on until it is cancelled.
func TestAPlaceNamesEveryDrainOfIt(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, createDB)
	r.expect(0, "drain r0 --detach --id first")
	r.expect(0, "drain r0 --detach --id second --reason again")
	r.expect(0, "pause first", "job second also drains r0")
	r.expect(0, "pause r0", "(job first)", "(job second)")
	r.expect(2, "cancel r0h0", "concerns all of r0")
	r.expect(0, "cancel r0 --json", `"id": "first"`)
	r.expect(1, "resume first", "has already ended")
	r.expect(1, "resume second", "has already ended")
}

func TestARefusalNamesTheCommandThatWouldHelp(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, createDB+" --memory 1GiB")
	r.expect(0, "vm create web --at r0h1 --memory 1GiB")
	r.expect(3, "move db --exclude r1", "--exclude that names fewer hosts")
	r.expect(0, "drain r1")
	r.expect(3, "move db --to r1h0", "ferry undrain r1,")
	r.expect(0, "undrain r1")
	r.expect(0, "cordon r1h0")
	r.expect(3, "move db --to r1h0", "ferry uncordon r1h0,")
}

func TestAnIDDoesNotHideAVMThatGetsItsName(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "drain r1 --at 24h --id db --detach")
	r.expect(0, createDB)
	r.expect(0, "move db --to r0h1 --id away --detach")
	r.expect(2, "pause db", "could mean two jobs", "job away")
	r.expect(0, "cancel r1", "cancelled")
	r.expect(0, "pause db", "(job away)")
}

func TestANewTimeDoesNotResumeAPausedSchedule(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "drain r0 --at 24h --id night --detach")
	r.expect(0, "pause night")
	r.expect(0, "drain r0 --at 48h --id night --detach")
	r.expect(0, "status", "AT RISK", "it was paused by ann")
}
