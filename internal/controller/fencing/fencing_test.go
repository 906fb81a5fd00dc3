package fencing

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/controller/fencing/bmctest"
	"github.com/tallowmere/ferry/internal/system/must"
)

func write(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	must.Do(t, os.WriteFile(path, []byte(text), 0o700))
	return path
}

func TestARealFenceAgentIsBelievedOnlyForTheStatusOff(t *testing.T) {
	bmc := bmctest.Serve(t, must.Get(net.Listen("tcp", "127.0.0.1:0")), func(string) {})
	agent := must.Get(New(bmctest.Agent, bmc.OptionsFile))
	ctx := t.Context()

	if err := agent.CheckOff(ctx, "a"); !errors.Is(err, ErrPoweredOn) || bmc.State("a") != bmctest.On {
		t.Errorf("the check of a host that is on gave %v, and left it in state %d", err, bmc.State("a"))
	}
	must.Do(t, agent.PowerOff(ctx, "a"))
	must.Do(t, agent.CheckOff(ctx, "a"))
	if bmc.State("a") != bmctest.Off || bmc.State("b") != bmctest.On {
		t.Errorf("fencing a has left a in state %d, and b in state %d", bmc.State("a"), bmc.State("b"))
	}
	for _, state := range []bmctest.State{bmctest.Stuck, bmctest.Dead} {
		bmc.Set("b", state)
		if agent.PowerOff(ctx, "b") == nil || agent.CheckOff(ctx, "b") == nil {
			t.Errorf("a BMC in state %d passes for off", state)
		}
	}
}

func TestABrokenAgentNeverPassesForOff(t *testing.T) {
	for name, script := range map[string]string{
		"a syntax error, which exits 2": "if then",
		"success for every action":      "exit 0",
		"a failure":                     "exit 1",
		"a crash":                       "kill -KILL $$",
		"a hang":                        "sleep 600",
	} {
		agent := must.Get(New(write(t, "#!/bin/sh\n"+script+"\n"), ""))
		for _, call := range []func(context.Context, string) error{agent.CheckOff, agent.PowerOff} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if call(ctx, "a") == nil {
				t.Errorf("%s passes for off", name)
			}
			cancel()
		}
	}
}

func TestAnAgentsErrorShowsNoPassword(t *testing.T) {
	agent := must.Get(New(write(t, "#!/bin/sh\ngrep pass\nexit 1\n"), write(t, "hosts: {a: {ip: bmc, password: hunter2}}")))
	if err := agent.CheckOff(t.Context(), "a"); err == nil || !strings.Contains(err.Error(), "password=(hidden)") {
		t.Errorf("got %v", err)
	}
}

func TestEachHostGetsItsOwnOptions(t *testing.T) {
	const head = "action=off\nnodename=a\n"
	for _, c := range []struct{ file, input, refusal string }{
		{file: "options: {ip: '{host}.bmc', lanplus: true}", input: head + "plug=a\nip=a.bmc\nlanplus=true\n"},
		{file: "options: {ip: pdu, plug: 1}\nhosts: {a: {plug: 07}}", input: head + "ip=pdu\nplug=07\n"},
		{file: "\ufeffhosts:\r\n  a: {ip: pdu, port: 3}\r\n", input: head + "ip=pdu\nport=3\n"},
		{file: "", refusal: "which power switch is a's"},
		{file: "options: {ip: bmc}\nhosts: {b: {ip: other}}", refusal: "which power switch is a's"},
		{file: "options: {ip: bmc, password: 'x{host}'}", refusal: "which power switch is a's"},
		{file: "hosts: {a: {ip: bmc}, b: {ip: bmc}}", refusal: "a and b have the same options"},
		{file: "options:\n  ip: {host}", refusal: "put quotes around"},
		{file: "options: {action: on}", refusal: "Ferry sets action itself"},
		{file: `hosts: {a: {ip: "bmc\naction=on"}}`, refusal: "a value of one line"},
		{file: "ip: bmc", refusal: `unknown key "ip"`},
	} {
		options, err := (&Agent{optionsFile: write(t, c.file)}).optionsOf("a")
		switch {
		case c.refusal != "" && (err == nil || !strings.Contains(err.Error(), c.refusal)):
			t.Errorf("%q: got the error %v, want %q", c.file, err, c.refusal)
		case c.refusal == "" && (err != nil || options.input("off", "a") != c.input):
			t.Errorf("%q: got %q and the error %v, want %q", c.file, options.input("off", "a"), err, c.input)
		}
	}
}
