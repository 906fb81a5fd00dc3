package libvirt

import (
	"cmp"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/durable"
)

// This file keeps libvirt from starting a domain that may be running on another host.

// HookPath is where Ferry's package puts the hook. The daemon calls it through a link at DaemonHookPath when it starts.
const (
	HookPath       = "/etc/libvirt/hooks/qemu.d/ferry"
	DaemonHookPath = "/etc/libvirt/hooks/daemon.d/ferry"
)

// InstallHook is a shell's command that installs its input as the hook, as the package would. It is for labs,
// in which the first process has the package's program.
const InstallHook = "{ sed s,/usr/bin/ferry,/proc/1/exe, | install -D /dev/stdin " + HookPath + " && mkdir -p /etc/libvirt/hooks/daemon.d && ln -sf ../qemu.d/ferry " + DaemonHookPath + "; }"

//go:embed hook.sh
var hook string

// Markers is a directory that outlasts a power cut. The hook refuses to start a domain that has a file there.
type Markers string

// defaultMarkers are those that the package's hook reads.
const defaultMarkers = "/var/lib/ferry/agent/moving"

// dataLink leads the hook to a data directory other than the default.
const dataLink = "/etc/libvirt/ferry-data"

// MarkersIn returns those of the agent with this data directory.
func MarkersIn(data string) Markers { return Markers(filepath.Join(data, "moving")) }

// Hook is the text of a hook that reads these markers.
func (m Markers) Hook() string { return strings.Replace(hook, defaultMarkers, string(m), 1) }

// program is the link by which the hook finds the agent's program.
func (m Markers) program() string { return filepath.Join(filepath.Dir(string(m)), "hook") }

// LinkProgram has the hook run this process's program from now on.
func (m Markers) LinkProgram() error {
	self, err := os.Executable()
	if linked, _ := os.Readlink(m.program()); err != nil || linked == self {
		return err
	}
	next := m.program() + ".next"
	_ = os.Remove(next) // seldom there
	return cmp.Or(os.Symlink(self, next), os.Rename(next, m.program()), durable.SyncDirOf(next))
}

// A Marker stands from before a domain's move until this host knows that the domain is its own, or has given its definition up.
type Marker struct {
	Name string `json:"name"`
	UUID string `json:"uuid"`

	// Arriving is for Adoptions. It means that a move to this host has begun, and that the domain has yet to run here.
	Arriving bool `json:"arriving,omitzero"`

	// Transient means that the move has neither taken nor brought a definition. One that this host has is an operator's, and stays.
	Transient bool `json:"transient,omitzero"`

	// Inactive means that the guest moves paused, and that its QEMU's disks may be inactive: see Conn.ActivateDisks.
	Inactive bool `json:"inactive,omitzero"`

	// OwesBoot means that the guest has powered off for a reboot. It boots if the domain turns out to be this host's.
	OwesBoot bool `json:"owes_boot,omitzero"`

	// Replaced is a definition of the same UUID that this host had before the move. It comes back if the domain does not stay.
	Replaced              string `json:"replaced,omitzero"`
	ReplacedRecords       string `json:"replaced_records,omitzero"` // as JSON
	ReplacedAutostart     bool   `json:"replaced_autostart,omitzero"`
	ReplacedAutostartOnce bool   `json:"replaced_autostart_once,omitzero"`
}

// Domain names the marker's in calls.
func (m Marker) Domain() virt.Domain { return Handle(m.Name, m.UUID) }

func (m Markers) path(id string) string { return filepath.Join(string(m), strings.ToLower(id)) }

// Write returns once the marker is on the disk.
func (m Markers) Write(marker Marker) error {
	text, _ := json.Marshal(marker) // of plain fields, so it cannot fail
	if err := m.create(); err != nil {
		return err
	}
	return durable.WriteFile(m.path(marker.UUID), text)
}

func (m Markers) create() error {
	if err := durable.MkdirAll(string(m), 0o700); err != nil {
		return fmt.Errorf("make the directory of the markers of moving domains: %w", err)
	}
	return nil
}

// Read reports false unless the domain has a marker.
func (m Markers) Read(id string) (marker Marker, found bool) {
	text, err := os.ReadFile(m.path(id))
	return marker, m != "" && err == nil && json.Unmarshal(text, &marker) == nil && strings.EqualFold(marker.UUID, id)
}

// All returns the markers.
func (m Markers) All() (all []Marker) {
	files, _ := os.ReadDir(string(m)) // most hosts have no such directory
	for _, file := range files {
		if marker, found := m.Read(file.Name()); found {
			all = append(all, marker)
		}
	}
	return all
}

// Remove lets the domain start again.
func (m Markers) Remove(id string) error {
	if m == "" {
		return nil
	}
	return durable.Remove(m.path(id))
}

// Admitting calls start, and has the hook let the domain through meanwhile. That ends with this process, if not before.
func (m Markers) Admitting(id string, start func() error) error {
	file, err := os.Open(m.path(id))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		return os.NewSyscallError("flock", err)
	}
	return start()
}

// unbootable is a domain that could not start even without the hook, since it has no such disk.
const unbootable = `<domain type='qemu'><name>%s</name><uuid>%s</uuid><memory unit='MiB'>16</memory><os><type>hvm</type></os>
<devices><disk type='file'><source file='/proc/ferry-probe'/><target dev='vda' bus='virtio'/></disk></devices></domain>`

// IsPlaceholder reports whether a definition is the unbootable one that a keeper of the last release gives an arriving domain.
func IsPlaceholder(definition string) bool {
	return strings.Contains(definition, "<source file='/proc/ferry-probe'/>")
}

// What the hook says to the probe if the daemon has it under both names.
const (
	HookIsWhole   = "This hook is also the daemon's. It holds adopted domains." // 0.2.0's says only this
	HookIsCurrent = HookIsWhole + " It runs Ferry's program."
)

// CheckHook fails unless the daemon obeys these markers, and will call the hook when it starts. It asks the daemon to start a domain that has one.
func (c *Conn) CheckHook(m Markers) error {
	_, err := hookWorks.get(c.daemon, string(m), func() (struct{}, error) { return struct{}{}, c.probeHook(m, HookIsWhole) })
	return err
}

// CheckHookIsCurrent also fails for an earlier hook, which lets a host start another host's domain.
func (c *Conn) CheckHookIsCurrent(m Markers) error {
	_, err := hookIsCurrent.get(c.daemon, string(m), func() (struct{}, error) { return struct{}{}, c.probeHook(m, HookIsCurrent) })
	return err
}

var hookWorks, hookIsCurrent memo[struct{}]

func (c *Conn) probeHook(m Markers, words string) error {
	id := uuid.NewString()
	if err := m.create(); err != nil {
		return err
	}
	if err := os.WriteFile(m.path(id), nil, 0o600); err != nil {
		return err
	}
	defer os.Remove(m.path(id))
	_, err := c.DomainCreateXML(fmt.Sprintf(unbootable, "ferry-probe-"+id, id), virt.DomainStartPaused|virt.DomainStartAutodestroy)
	switch {
	case err != nil && strings.Contains(err.Error(), m.path(id)):
		if strings.Contains(err.Error(), words) {
			return nil
		}
		return fmt.Errorf("libvirt has only a part of Ferry's hook, so a restart of libvirtd in a move could lose a guest, or a reboot run one twice; "+
			"check that %s is that of this release, and run `ln -sf ../qemu.d/ferry %s`", HookPath, DaemonHookPath)
	case err != nil && !errors.As(err, new(virt.Error)):
		return fmt.Errorf("%w: %w", ErrNoAnswer, err)
	}
	cure := fmt.Sprintf("check that Ferry's package has installed %s, and run `systemctl reload libvirtd` (or virtqemud)", HookPath)
	if m != defaultMarkers {
		cure = fmt.Sprintf("run `ln -sfn %s %s`, ", filepath.Dir(string(m)), dataLink) + cure
	}
	if err != nil && !strings.Contains(err.Error(), "/proc/ferry-probe") {
		cure += fmt.Sprintf("; libvirt said: %v", err)
	}
	return fmt.Errorf("libvirt does not obey Ferry's hook, without which a power cut in a move could start a domain twice; %s", cure)
}
