package cli

import (
	"testing"

	"github.com/tallowmere/ferry/api/client"
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestTypingOnAConsoleLeavesAnEventWhateverTheCallerSays(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	api := must.Get(client.New(must.Get(client.ReadConfig(r.config))))
	defer api.Close()
	_, _ = api.UseConsole(t.Context(), &ferryv1.UseConsoleRequest{Name: "db", Input: []byte("reboot\n"), After: &ferryv1.ConsolePosition{}}) // there is no such VM
	r.expect(0, "vm create other")                                                                                                           // whose event comes later
	r.expect(0, "events", "console")
}
