package qemu

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// oldestVersion is the first QEMU that Ferry was tested with.
var oldestVersion = []int{7, 2}

var (
	versionNumber = regexp.MustCompile(`\d+\.\d+`)

	// QEMU names each flag as in "feature: CPUID.07H:EBX.avx512f [bit 16]".
	missingFlag = regexp.MustCompile(`support requested feature: \S*?(?:E[A-D]X|\))\.(\S+) \[bit`)
)

// workingPlatforms holds the platforms that have been seen to work.
var workingPlatforms sync.Map

// probePlatform has QEMU build the guest's machine, empty. No list of machine types
// and CPU flags could be as sure.
func probePlatform(g fleet.Guest) error {
	path, err := exec.LookPath(Program)
	if err != nil {
		return fmt.Errorf("%w (on Debian, install qemu-system-x86; on RHEL, link that name to /usr/libexec/qemu-kvm)", err)
	}
	binary, err := os.Stat(path)
	if err != nil {
		return err
	}
	key := fmt.Sprint(binary.ModTime(), platform(g))
	if _, ok := workingPlatforms.Load(key); ok {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	if err := checkVersion(ctx); err != nil {
		return err
	}
	if said, err := buildEmptyMachine(ctx, g); err != nil {
		return explainFailedProbe(g, said, err)
	}
	workingPlatforms.Store(key, true)
	return nil
}

func checkVersion(ctx context.Context) error {
	said, err := exec.CommandContext(ctx, Program, "-version").CombinedOutput()
	if err != nil {
		return fmt.Errorf("ask QEMU for its version: %w: %.200s", err, said)
	}
	version := make([]int, 2)
	if _, err := fmt.Sscanf(string(versionNumber.Find(said)), "%d.%d", &version[0], &version[1]); err != nil {
		return fmt.Errorf("QEMU gave %.60q, and not its version", said)
	}
	if slices.Compare(version, oldestVersion) < 0 {
		return fmt.Errorf("QEMU is version %d.%d; upgrade it to %d.%d or later", version[0], version[1], oldestVersion[0], oldestVersion[1])
	}
	return nil
}

// buildEmptyMachine returns QEMU's errors.
func buildEmptyMachine(ctx context.Context, g fleet.Guest) (said string, err error) {
	c := &CommandLine{Cmd: exec.CommandContext(ctx, Program, append(platform(g), "-S", onlyMigratable)...)}
	var stderr bytes.Buffer
	c.Stderr = &stderr
	socket, err := c.AddMonitor()
	if err != nil {
		return "", err
	}
	defer socket.Close()
	err = c.Start()
	ipc.CloseAll(c.ExtraFiles)
	if err != nil {
		return "", err
	}
	if monitor, err := NewMonitor(socket, func(Event) {}); err == nil {
		_ = monitor.Run(Command{Name: "quit"}) // QEMU may end before it answers
	}
	err = c.Wait()
	return strings.TrimSpace(stderr.String()), err
}

func explainFailedProbe(g fleet.Guest, said string, err error) error {
	var flags []string
	for _, match := range missingFlag.FindAllStringSubmatch(said, -1) {
		flags = append(flags, match[1])
	}
	if len(flags) == 0 {
		return fmt.Errorf("QEMU cannot make a %s with %d of the CPU %s: %w: %s", g.Machine, g.CPUs, g.CPU, err, said)
	}
	slices.Sort(flags)
	flags = slices.Compact(flags)
	return fmt.Errorf("under %s this host lacks requested features of the CPU %s: %s; name an older model, or turn each off, as in --cpu %s,-%s",
		g.Accelerator, g.CPU, strings.Join(flags, ", "), g.CPU, flags[0])
}
