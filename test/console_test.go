package test

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/creack/pty"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/system/must"
)

const controlC, controlBracket = "\x03", "\x1d"

// The shell works out each answer, so that the echo of a command cannot pass for one.
func TestAConsoleOnATerminalFollowsItsGuest(t *testing.T) {
	l := newLab(t, "fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB}").up()
	recipe := linux.Recipe{Ferry: "busybox", Script: "PS1='ready> ' setsid cttyhack sh"}
	g := must.Get(recipe.Build(filepath.Join(filepath.Dir(l.file), "initrd"))).Guest("guest", fleet.Workload{})
	l.ferry("vm", "create", "guest", "--at", "r0h0", "--memory", "128MiB", "--max-silence", "5s", "--accelerator", "tcg",
		"--kernel", g.Kernel, "--initrd", g.Initrd, "--cmdline", g.Cmdline)

	console := l.openTerminal("vm", "console", "guest")
	console.awaitText("press Ctrl-] to leave")
	console.awaitText("ready> ")
	console.press("x=20; echo $((x + 1))-first\r")
	console.awaitText("21-first")

	console.press("sh -c 'echo $((30 + 1))-asleep; exec sleep 1h'\r")
	console.awaitText("31-asleep")
	console.press(controlC) // which is for the guest, and not for ferry
	console.awaitText("ready> ")

	console.press(`printf '\033]52;c;aGk=\007\033[1m%d-bold\n' $((40 + 1))` + "\r")
	if console.awaitText("41-bold"); strings.Contains(console.text(), "\x1b]52") {
		t.Error("the guest has written to the terminal's clipboard")
	}

	l.ferry("move", "guest", "--to", "r1h0")
	console.press("echo $((x + 2))-moved\r")
	console.awaitText("22-moved")
	if n := strings.Count(console.text(), "21-first"); n != 1 {
		t.Errorf("the first answer was shown %d times", n)
	}
	console.press(controlBracket)
	console.awaitExit()
	console.awaitText("left the console")
}

// A terminal is a pseudoterminal on which ferry runs.
type terminal struct {
	lab              *lab
	cmd              *exec.Cmd
	keyboard, device *os.File
	settings         unix.Termios // before ferry ran
	seen             int          // how much of the screen awaitText has passed

	mu     sync.Mutex
	screen strings.Builder
}

func (l *lab) openTerminal(args ...string) *terminal {
	keyboard, device, err := pty.Open()
	must.Do(l.t, err)
	l.t.Cleanup(func() { device.Close(); keyboard.Close() })
	term := &terminal{lab: l, cmd: l.command(args...), keyboard: keyboard, device: device}
	term.settings = term.currentSettings()
	term.cmd.Stdin, term.cmd.Stdout, term.cmd.Stderr = device, device, device
	term.cmd.SysProcAttr = &unix.SysProcAttr{Setsid: true, Setctty: true}
	must.Do(l.t, term.cmd.Start())
	go io.Copy(term, keyboard)
	return term
}

func (term *terminal) currentSettings() unix.Termios {
	return *must.Get(unix.IoctlGetTermios(int(term.keyboard.Fd()), unix.TCGETS))
}

func (term *terminal) Write(output []byte) (int, error) {
	term.mu.Lock()
	defer term.mu.Unlock()
	return term.screen.Write(output)
}

func (term *terminal) text() string {
	term.mu.Lock()
	defer term.mu.Unlock()
	return term.screen.String()
}

func (term *terminal) press(keys string) { must.Get(term.keyboard.WriteString(keys)) }

// awaitText waits for a text to appear after the one that was last awaited.
func (term *terminal) awaitText(text string) {
	term.lab.t.Helper()
	waiter := diskGuest{TB: term.lab.t}
	waiter.await("the terminal shows "+text, func() bool { return strings.Contains(term.text()[term.seen:], text) })
	term.seen += strings.Index(term.text()[term.seen:], text) + len(text)
}

func (term *terminal) awaitExit() {
	t := term.lab.t
	t.Helper()
	if err := term.cmd.Wait(); err != nil {
		t.Errorf("ferry ended with %v:\n%s", err, term.text())
	}
	if term.currentSettings() != term.settings {
		t.Error("ferry did not give the terminal its settings back")
	}
}
