package judge

import (
	"testing"
	"time"
)

// The VM answers at half the rate of its requests for part of its copy, and then catches up. Its replies never stop.
func TestAVMThatFallsBehindInItsMoveBreaksItsMaxSilence(t *testing.T) {
	s := newStory(t)
	s.behind = func(ms int) time.Duration {
		return max(min(time.Duration(ms-1000)*time.Millisecond, time.Duration(1900-ms)*time.Millisecond/2), 0)
	}
	switch found := findings(s.judge(Options{})); found {
	case "silence broken":
	case "":
		t.Errorf("a client waited %v for its reply, and the judge finds nothing wrong", s.behind(1300))
	default:
		t.Errorf("the judge finds %q", found)
	}
}

// The VM's host is cut off for 100 ms, and the replies of that time are lost.
func TestAFaultExplainsOnlyTheRepliesThatItTookFromAVMThatWasBehind(t *testing.T) {
	const cutAt, mendedAt = 4500, 4600
	for _, test := range []struct {
		name             string
		behind           int
		lostFrom, lostTo int // besides, by when they were sent
		passes           bool
	}{
		{"a prompt VM", 0, 0, 0, true},
		{"a VM that is behind", 1500, 0, 0, true},
		{"requests that were lost before the cut", 1500, 2820, 2890, false},
		{"or all until the cut", 1500, 2700, 3000, false},
		{"or on from the cut", 1500, 3100, 3400, false},
		{"or after it", 1500, 3300, 3310, false},
	} {
		s := newStory(t)
		s.fault(cutAt, mendedAt, "cut r1h0")
		s.behind = func(ms int) time.Duration {
			return time.Duration(min(max(ms-2500, 0)*5, test.behind)) * time.Millisecond
		}
		s.lose = func(_ string, ms int) bool {
			answered := ms + int(s.behind(ms).Milliseconds())
			return cutAt <= answered && answered < mendedAt || test.lostFrom <= ms && ms < test.lostTo
		}
		s.counter = func(ms int, value uint64) uint64 { // the cut took only the replies
			if answered := ms + int(s.behind(ms).Milliseconds()); cutAt <= answered && answered < mendedAt {
				return value + uint64(len(s.Clients))
			}
			return value
		}
		if report := s.judge(Options{SafetyOnly: true}); report.Passed() != test.passes {
			t.Errorf("%s: the judge finds %q, and passing should be %t", test.name, findings(report), test.passes)
		} else if test.behind > 0 && report.Promises[Loss] != Broken {
			t.Errorf("%s: the loss is %v, although the VM was too slow", test.name, report.Promises[Loss])
		}
	}
}

// The counter shows that the VM had every request, so only the time at which a reply was due can tell.
func TestAFaultDoesNotExplainRepliesThatWereDueAfterIt(t *testing.T) {
	s := newStory(t)
	s.fault(4500, 4600, "cut r1h0")
	s.behind = func(ms int) time.Duration { return time.Duration(min(max(ms-2500, 0)*5, 1500)) * time.Millisecond }
	s.lose = func(_ string, ms int) bool { return 3000 <= ms && ms < 3400 }
	s.counter = func(ms int, value uint64) uint64 {
		if s.lose("", ms) {
			return value + uint64(len(s.Clients))
		}
		return value
	}
	if s.judge(Options{SafetyOnly: true}).Passed() {
		t.Error("replies were lost for 300 ms after the cut, and the run passes")
	}
}

// The VM answers four times as fast as it is asked, so a cut of 100 ms takes the replies to 400 ms of requests.
func TestOnlyItsCounterShowsThatAVMWasCatchingUpInAFault(t *testing.T) {
	for _, carriedOut := range []bool{true, false} {
		s := newStory(t)
		s.fault(4500, 4600, "cut r1h0")
		s.behind = func(ms int) time.Duration {
			return time.Duration(max(min((ms-2500)*5, 1500, 1500-(ms-3000)*3/4), 0)) * time.Millisecond
		}
		s.lose = func(_ string, ms int) bool { return 3000 <= ms && ms < 3400 }
		s.counter = func(ms int, value uint64) uint64 {
			if carriedOut && s.lose("", ms) {
				return value + uint64(len(s.Clients))
			}
			return value
		}
		if report := s.judge(Options{SafetyOnly: true}); report.Passed() != carriedOut {
			t.Errorf("with the requests carried out %t, the judge finds %v", carriedOut, report.Failures)
		}
	}
}

// One request is answered 1.5 s late, and those behind it never reach the VM. A cut follows that reply.
func TestAFaultDoesNotExplainRequestsThatWereNeverInTheQueue(t *testing.T) {
	s := newStory(t)
	s.fault(4510, 5500, "cut r1h0")
	s.behind = func(ms int) time.Duration {
		if ms == 3000 {
			return 1500 * time.Millisecond
		}
		return 0
	}
	s.drop(3001, 5500)
	if s.judge(Options{SafetyOnly: true}).Passed() {
		t.Error("1.5 s of requests were lost before the cut, and the run passes")
	}
}
