package movehook

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A site has a program that logs each call, and then runs the script of that name if there is one.
type site struct {
	*testing.T
	dir   string
	place atomic.Int32
}

var (
	first   = Move{VM: "db", UUID: "1234", ID: "first", From: "a", To: "b"}
	second  = Move{VM: "db", UUID: "1234", ID: "second", From: "b", To: "c"}
	offered = Definitions{Live: "<live/>", Persistent: "<persistent/>"}
)

func newSite(t *testing.T) *site {
	s := &site{T: t, dir: t.TempDir()}
	s.write("hook", "#!/bin/sh\nsite="+s.dir+"\necho $1 >>$site/calls\n[ ! -f $site/$1 ] || . $site/$1\n")
	return s
}

func (s *site) write(name, text string) {
	must.Do(s, os.WriteFile(filepath.Join(s.dir, name), []byte(text), 0o700))
}

func (s *site) open(timeout time.Duration) *Hook {
	return must.Get(Open(Config{filepath.Join(s.dir, "hook"), timeout}, filepath.Join(s.dir, "data"), s.judge))
}

func (s *site) judge(context.Context, Debt) Place { return Place(s.place.Load()) }

func (s *site) prepare(h *Hook, move Move) error {
	return h.Prepare(s.Context(), move, offered, func(Definitions) error { return nil })
}

func (s *site) calls() string {
	text, _ := os.ReadFile(filepath.Join(s.dir, "calls"))
	return strings.Join(strings.Fields(string(text)), " ")
}

func (s *site) await(what string, holds func() bool) {
	s.Helper()
	for until := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(until) {
			s.Fatalf("never: %s; the calls are %q", what, s.calls())
		}
	}
}

func (s *site) runUntilPaid(h *Hook, place Place) {
	s.place.Store(int32(place))
	go h.Run(s.Context(), slog.New(slog.DiscardHandler))
	s.await("nothing is owed", func() bool { return len(h.Debts()) == 0 })
}

func TestTheNextAgentRepeatsTheEndOfAMoveUntilItSucceeds(t *testing.T) {
	for place, end := range map[Place]string{Here: "commit", Elsewhere: "undo"} {
		s := newSite(t)
		s.write("prepare", "echo $FERRY_VM-$FERRY_MOVE-$FERRY_FROM-$FERRY_TO >live.xml")
		s.write(end, "[ -f failed ] || { touch failed; exit 1; }; cat live.xml >>$site/calls")
		must.Do(t, s.prepare(s.open(time.Minute), first))
		s.runUntilPaid(s.open(time.Minute), place)
		if want := "check prepare " + end + " " + end + " db-first-a-b"; s.calls() != want || len(s.open(time.Minute).Debts()) > 0 {
			t.Errorf("the calls are %q, want %q and no debt", s.calls(), want)
		}
	}
}

func TestAnUndoWaitsForThePrepareOfAnEarlierAgent(t *testing.T) {
	s := newSite(t)
	s.write("prepare", "sleep 1; echo prepared >>$site/calls; exit 1")
	ended := make(chan error)
	go func() { ended <- s.prepare(s.open(time.Minute), first) }()
	s.await("the prepare has begun", func() bool { return strings.Contains(s.calls(), "prepare") })
	s.runUntilPaid(s.open(time.Minute), Elsewhere)
	if <-ended; s.calls() != "check prepare prepared undo" {
		t.Error("the calls are", s.calls())
	}
}

func TestADomainLeavesOnlyOnceItsArrivalIsCommitted(t *testing.T) {
	s := newSite(t)
	h := s.open(time.Minute)
	must.Do(t, s.prepare(h, first))
	s.place.Store(int32(Here))
	s.write("commit", "echo the record is down >&2; exit 1")
	if err := h.ExpectLeave(t.Context(), second, offered); err == nil || fleet.IsIncompatible(err) || !strings.Contains(h.Debts()[0].Failure, "the record is down") {
		t.Fatal("a move after a failed commit gave", err, h.Debts())
	}
	s.write("commit", "")
	for range 2 { // as after a late pause
		must.Do(t, h.ExpectLeave(t.Context(), second, offered))
	}
	if s.runUntilPaid(h, Elsewhere); s.calls() != "check prepare commit commit leave" {
		t.Error("the calls are", s.calls())
	}
}

func TestASourceThatKeepsItsDomainIsNotCalled(t *testing.T) {
	s := newSite(t)
	h := s.open(time.Minute)
	must.Do(t, h.ExpectLeave(t.Context(), first, offered))
	if s.runUntilPaid(h, Here); s.calls() != "" {
		t.Error("the calls are", s.calls())
	}
}

func TestEveryPrepareThatFailsIsUndoneAndOnlyARefusalRulesTheHostOut(t *testing.T) {
	for _, test := range []struct {
		script, want string
		refuses      bool
	}{
		{`yes | head -c 100000 >&2; printf 'no\033 room\377\n' >&2; exit 1`, "y no room", true},
		{"exit 255", "exit status 255", true},
		{"exit 75", "exit status 75", false},
		{"kill -9 $$", "prepare failed", false},
		{"rm live.xml", "no usable live.xml", true},
		{"rm live.xml; mkfifo live.xml", "empty", true},
		{": >persistent.xml", "empty", true},
		{"head -c 5000000 /dev/zero >live.xml", "has over", true},
	} {
		s := newSite(t)
		s.write("prepare", test.script)
		h := s.open(time.Minute)
		if err := s.prepare(h, first); err == nil || !strings.Contains(err.Error(), test.want) || len(err.Error()) > 2*maxQuoted || fleet.IsIncompatible(err) != test.refuses {
			t.Errorf("%s gave %v, want %q; a refusal: %v", test.script, err, test.want, test.refuses)
		}
		if s.runUntilPaid(h, Elsewhere); s.calls() != "check prepare undo" {
			t.Errorf("after %s the calls are %q", test.script, s.calls())
		}
	}
}

func TestAPlansCheckIsRepeatedOnlyIfItsObstacleMayPass(t *testing.T) {
	for code, want := range map[string]string{"75": "check check", "1": "check"} {
		s := newSite(t)
		s.write("check", "[ -f $site/failed ] || { touch $site/failed; exit "+code+"; }")
		if _, _, err := s.open(time.Minute).Check(t.Context(), first, offered); s.calls() != want || (err == nil) != (code == "75") {
			t.Errorf("after the exit code %s the calls are %q, and the check gives %v", code, s.calls(), err)
		}
	}
}

func TestACallThatTakesTooLongIsKilledWithItsChildren(t *testing.T) {
	for _, verb := range []string{"check", "prepare"} {
		s := newSite(t)
		s.write(verb, "(until [ -f $site/late ]; do sleep 0.05; done; echo survived >>$site/calls) & wait")
		if err := s.prepare(s.open(2*time.Second), first); err == nil || !strings.Contains(err.Error(), "did not end within 2s") || fleet.IsIncompatible(err) {
			t.Errorf("a %s that hangs gave %v", verb, err)
		}
		s.write("late", "")
		if time.Sleep(300 * time.Millisecond); strings.Contains(s.calls(), "survived") {
			t.Error("a child has outlived the", verb)
		}
	}
}

func TestADomainThatIsShutOffIsCommittedOnceItIsDefined(t *testing.T) {
	s := newSite(t)
	for _, place := range []Place{Undecided, Here, Elsewhere} { // the last domain has gone on before its commit
		failure := map[Place]error{Undecided: os.ErrInvalid}[place]
		if err := s.open(time.Minute).Prepare(t.Context(), first, Definitions{Persistent: "<p/>"}, func(Definitions) error { return failure }); err != failure {
			t.Fatal(err)
		}
		s.runUntilPaid(s.open(time.Minute), place)
	}
	if s.calls() != "check prepare undo check prepare commit check prepare undo" {
		t.Error("the calls are", s.calls())
	}
}

func TestAHookCannotChangeTheHardwareOfTheNextBoot(t *testing.T) {
	db := Definitions{Persistent: `<domain><memory unit='KiB'>32768</memory><vcpu>2</vcpu><devices>
<disk type='file'><source file='/old/db.raw'/><target dev='vda'/></disk>
<interface type='bridge'><mac address='52:54:00:00:00:60'/><source bridge='br0'/></interface>
</devices></domain>`}
	for edit, allowed := range map[string]bool{
		"s/old/new/; s/br0/br1/": true, "s/32768/65536/": false, "s/KiB/MiB/": false, "s/>2</>4</": false, "s/:60/:61/": false, "/<interface/d": false, "/<disk/d": false,
	} {
		s := newSite(t)
		s.write("prepare", "sed -i '"+edit+"' persistent.xml")
		hook := s.open(time.Minute)
		errPrepare := hook.Prepare(t.Context(), first, db, func(Definitions) error { return nil })
		s.write("check", ". $site/prepare")
		if _, _, errCheck := hook.Check(t.Context(), first, db); (errCheck == nil) != allowed || (errPrepare == nil) != allowed {
			t.Errorf("after %s, check says %v, and prepare %v", edit, errCheck, errPrepare)
		}
	}
}
