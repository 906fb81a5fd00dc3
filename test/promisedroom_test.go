package test

import "testing"

// idle-0 can go only to r1, which has no VM yet.
func TestADrainOfAnEmptyRackTakesNoRoomFromAnEarlierDrain(t *testing.T) {
	l := newLab(t, fourHosts).up()
	l.ferry("drain", "r0", "--bandwidth", "1Mbit", "--detach")
	if r := l.try("drain", "r1"); r.code != 3 {
		t.Error(r)
	}
}
