package ipc

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAStoreIsNotBelievedOnceAnotherUserHasFilledIt(t *testing.T) {
	s := must.Get(NewDescriptorStore())
	must.Do(t, s.Put("honest", nil))
	var message string
	if _, _, err := OpenDescriptorStore(s.File(), &message); err != nil || message != "honest" {
		t.Fatalf("the store has %q, %v", message, err)
	}

	s.Empty()
	forger := exec.Command("echo", `"forged"`)
	forger.Stdout, forger.SysProcAttr = s.in.file, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(os.Getuid()) + 1}}
	must.Do(t, forger.Run())
	if _, _, err := OpenDescriptorStore(s.File(), &message); !errors.Is(err, ErrEmptyStore) {
		t.Errorf("the store has %q, %v", message, err)
	}
}

// Bug 867.
func TestAStoreIsNotLeftBehindByADeathInMidPut(t *testing.T) {
	dead := must.Get(NewDescriptorStore())
	must.Do(t, dead.Put("first", nil))
	var files Descriptors
	files.Add(dead.in.Fd())
	must.Do(t, dead.in.send("second", files))
	for _, step := range []struct{ want, next string }{{"second", "third"}, {"third", "fourth"}} {
		var message string
		s, _, err := OpenDescriptorStore(dead.File(), &message)
		if err != nil || message != step.want {
			t.Fatalf("the store has %q, want %q: %v", message, step.want, err)
		}
		must.Do(t, s.Put(step.next, nil))
	}
}
