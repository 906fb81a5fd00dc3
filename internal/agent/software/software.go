// Package software finds out what a host runs: its kernel, its CPU, its boot, the QEMU that is
// installed, and the QEMU of each running VM.
//
// It reads files, and executes nothing: a guest that has broken out could have chosen the program
// that its process now runs.
package software

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/system/uptime"
	"github.com/tallowmere/ferry/internal/vm/qemu"
)

const (
	// shutdownNotice exists while systemd has a shutdown or a reboot scheduled.
	shutdownNotice = "/run/systemd/shutdown/scheduled"

	// maxTextBytes is the longest description that the controller accepts.
	maxTextBytes = 128

	// maxProgramBytes is how much of a program is searched for its version. QEMU has about 25 MB.
	maxProgramBytes = 256 << 20
)

// A Boot is one spell for which a host has been up.
type Boot struct {
	ID string
	At time.Time

	Unclean bool // no shutdown came before it
}

// ThisBoot is the machine's present boot.
func ThisBoot() Boot { return Boot{ID: uptime.Boot(), At: time.Now().Add(-uptime.Now())} }

// Describe says what the host runs, apart from its QEMU.
func Describe(boot Boot) *agentv1.Software {
	_, err := os.Stat(shutdownNotice)
	return &agentv1.Software{Kernel: kernel(), Cpu: cpu(), Boot: boot.ID, BootedS: max(boot.At.Unix(), 0), GoingDown: err == nil, UncleanBoot: boot.Unclean}
}

var kernel = sync.OnceValue(func() string {
	var name unix.Utsname
	_ = unix.Uname(&name) // fails only for a bad pointer
	return printable(unix.ByteSliceToString(name.Release[:]))
})

var cpu = sync.OnceValue(func() string {
	info, _ := os.ReadFile("/proc/cpuinfo") // no agent runs without /proc
	if match := regexp.MustCompile(`(?m)^model name\s*: (.*)$`).FindSubmatch(info); match != nil {
		return printable(string(match[1]))
	}
	return ""
})

// printable returns the start of a text, up to its first byte that is not printable ASCII.
func printable(text string) string {
	text = text[:min(len(text), maxTextBytes)]
	if end := strings.IndexFunc(text, func(r rune) bool { return r < ' ' || r > '~' }); end >= 0 {
		return text[:end]
	}
	return text
}

// InstalledQEMU is the version that a guest would get if it booted now. It is empty without QEMU.
func InstalledQEMU() string {
	path, _ := exec.LookPath(qemu.Program) // no file has the empty name
	return versionOf(path)
}

// QEMUOf returns the version of the QEMU that a process runs, and whether that program or one of its
// libraries has since been replaced on disk. The version is empty if the process is no QEMU.
func QEMUOf(pid int) (version string, replaced bool) {
	program := fmt.Sprintf("/proc/%d/exe", pid)
	path, _ := os.Readlink(program) // the process may have ended
	version = versionOf(program)
	return version, version != "" && (strings.HasSuffix(path, " (deleted)") || hasReplacedLibrary(pid))
}

// A fileID tells a program from the one that replaces it.
type fileID struct {
	device, inode uint64
	changed       syscall.Timespec
}

// versions has the version of each program that has been read, by fileID. Each upgrade adds one.
var versions sync.Map

func versionOf(path string) string {
	var stat syscall.Stat_t
	if syscall.Stat(path, &stat) != nil {
		return ""
	}
	id := fileID{stat.Dev, stat.Ino, stat.Ctim}
	if version, known := versions.Load(id); known {
		return version.(string)
	}
	program, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer program.Close()
	version := findVersion(io.LimitReader(program, maxProgramBytes))
	versions.Store(id, version)
	return version
}

// findVersion searches a program for the text that QEMU prints for --version.
func findVersion(program io.Reader) string {
	const banner, overlap = "QEMU emulator version ", 2 * maxTextBytes
	window := make([]byte, 1<<20)
	for {
		n, err := io.ReadFull(program, window[overlap:])
		for _, rest := range bytes.Split(window[:overlap+n], []byte(banner))[1:] {
			isWhole := len(rest) >= maxTextBytes || err != nil
			if isWhole && len(rest) > 0 && '0' <= rest[0] && rest[0] <= '9' {
				return printable(string(rest[:min(len(rest), maxTextBytes)]))
			}
		}
		if err != nil {
			return ""
		}
		copy(window, window[len(window)-overlap:])
	}
}
