package cgroup

import (
	"context"
	"fmt"
	"os"
	"regexp"

	systemd "github.com/coreos/go-systemd/v22/dbus"
	"github.com/godbus/dbus/v5"
)

// slice is where systemd expects virtual machines to be.
const slice = "machine.slice"

var notInUnitNames = regexp.MustCompile(`[^a-zA-Z0-9_.-]`)

// initIsSystemd reports whether systemd runs, and in the caller's PID namespace.
// From inside a lab its socket may be within reach, but it would take the lab's
// process numbers for those of other processes.
func initIsSystemd() bool {
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", initPid))
	_, err := os.Stat("/run/systemd/system") // as sd_booted(3) does
	return string(name) == "systemd\n" && err == nil
}

// startScope returns once systemd has moved the processes into a transient scope.
// The scope ends with the last of them.
func startScope(ctx context.Context, g Group) error {
	name := notInUnitNames.ReplaceAllString(g.Name, "_") + ".scope"
	// A connection that was kept would not survive a restart of systemd or D-Bus.
	conn, err := systemd.NewWithContext(ctx)
	if err != nil {
		return fmt.Errorf("connect to systemd: %w", err)
	}
	defer conn.Close()

	var pids []uint32
	for _, pid := range g.Pids {
		pids = append(pids, uint32(pid))
	}
	done := make(chan string, 1)
	_, err = conn.StartTransientUnitContext(ctx, name, "fail", []systemd.Property{
		systemd.PropDescription(g.Description),
		systemd.PropSlice(slice),
		systemd.PropPids(pids...),
		systemd.PropAfter(g.Stop.Before...), // units stop in the reverse of the order in which they start
		{Name: "KillSignal", Value: dbus.MakeVariant(int32(g.Stop.Signal))},
		{Name: "TimeoutStopUSec", Value: dbus.MakeVariant(uint64(g.Stop.Timeout.Microseconds()))},
		{Name: "CollectMode", Value: dbus.MakeVariant("inactive-or-failed")},
	}, done)
	if err != nil {
		return fmt.Errorf("ask systemd for %s: %w", name, err)
	}
	select {
	case result := <-done:
		if result != "done" {
			return fmt.Errorf("systemd could not start %s (%s); see journalctl", name, result)
		}
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for systemd to start %s: %w", name, context.Cause(ctx))
	}
}
