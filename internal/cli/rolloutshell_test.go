package cli

import (
	"errors"
	"testing"

	"github.com/spf13/cobra"

	"github.com/tallowmere/ferry/api/client"
)

// Bug 2190.
func TestOnlyACommandThatEndsByItselfIsKnownToBeOver(t *testing.T) {
	for command, want := range map[string]bool{"exit 1": false, "exit 127": false, "kill $$": true, "exit 143": true, "exit 255": true} {
		shell := newRackShell(t.Context(), &cobra.Command{}, false, command)
		if err := shell.run("r0", "mine", nil); err == nil || errors.Is(err, client.ErrCutShort) != want {
			t.Errorf("%q ends with %v", command, err)
		}
		shell.close()
	}
}
