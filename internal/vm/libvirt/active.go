package libvirt

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/google/uuid"
	"github.com/prometheus/procfs"
)

// This file finds the domains that run on this host. A host is safe to power off only if there are
// none, so the answer must not depend on a setting or on a daemon that answers.

// An Active is a domain that has a QEMU, running or paused.
type Active struct {
	Name, UUID string
	Pid        int
}

// Active returns the daemon's domains, and those of any other libvirt in this network namespace.
// The daemon may be down, or misnamed, or empty.
func (d Daemon) Active() []Active {
	domains := d.listed()
	if countMonitors() <= len(domains) {
		return domains // which spares a search of all processes
	}
	for _, found := range domainProcesses() {
		if !slices.ContainsFunc(domains, func(known Active) bool { return known.Pid == found.Pid }) {
			domains = append(domains, found)
		}
	}
	return domains
}

var uuidInStatus = regexp.MustCompile(`<uuid>([0-9a-f-]{36})</uuid>`)

// listed reads the daemon's files.
func (d Daemon) listed() (domains []Active) {
	if d == "" {
		return nil
	}
	files, _ := filepath.Glob(filepath.Join(d.pidFiles(), "*.xml")) // the pattern is well formed
	for _, file := range files {
		active := Active{Name: strings.TrimSuffix(filepath.Base(file), ".xml")}
		active.Pid, _ = d.Pid(active.Name) // no process has the number zero
		if _, err := os.Stat(fmt.Sprint("/proc/", active.Pid)); err != nil {
			continue
		}
		status, _ := os.ReadFile(file) // the domain may be ending
		if match := uuidInStatus.FindSubmatch(status); match != nil {
			active.UUID = string(match[1])
		}
		domains = append(domains, active)
	}
	return domains
}

// countMonitors counts the sockets at which QEMUs listen for libvirt. Each domain has one.
func countMonitors() (n int) {
	const listening = " 00010000 "
	sockets, _ := os.ReadFile("/proc/thread-self/net/unix") // no agent runs without /proc
	for line := range strings.Lines(string(sockets)) {
		if strings.HasSuffix(line, "/monitor.sock\n") && strings.Contains(line, listening) {
			n++
		}
	}
	return n
}

func domainProcesses() (domains []Active) {
	own, _ := os.Readlink("/proc/thread-self/ns/net") // no agent runs without /proc
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if network, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", process.PID)); network != own {
			continue
		}
		arguments, _ := process.CmdLine() // the process may have ended
		if domain, is := domainIn(arguments); is {
			domain.Pid = process.PID
			domains = append(domains, domain)
		}
	}
	return domains
}

// nameOption is QEMU's, in which a comma is doubled. 64 characters fit in a host's status.
var nameOption = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^guest=((?:[^,\pC]|,,){1,64})`) }) // which takes 9 ms

// domainIn reads the command line that libvirt gives a QEMU.
func domainIn(arguments []string) (domain Active, is bool) {
	for i := 1; i < len(arguments); i++ {
		switch option, value := arguments[i-1], arguments[i]; option {
		case "-name":
			if match := nameOption().FindStringSubmatch(strings.ToValidUTF8(value, "?")); match != nil {
				domain.Name = strings.ReplaceAll(match[1], ",,", ",")
			}
		case "-uuid":
			if id, err := uuid.Parse(value); err == nil {
				domain.UUID = id.String()
			}
		case "-chardev":
			is = is || strings.Contains(value, "charmonitor")
		}
	}
	return domain, is && domain.Name != ""
}
