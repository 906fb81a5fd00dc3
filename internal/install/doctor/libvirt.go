package doctor

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallowmere/ferry/internal/system/selinux"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/libvirt/door"
)

// examineLibvirt checks that the agent's setting leads to the libvirt that runs this host's domains,
// and that this libvirt obeys the hook. It finds nothing on a host without libvirt.
func examineLibvirt(ctx context.Context, daemon libvirt.Daemon, markers libvirt.Markers) []Finding {
	if err := daemon.Check(); err != nil {
		return []Finding{finding("libvirt", "", err)}
	}
	running := daemon.Active()
	if !daemon.HasSocket() {
		const cure = "start libvirtd or virtqemud, and name its socket as `libvirt` in agent.yaml, or leave that key out"
		switch {
		case len(running) > 0:
			return []Finding{finding("libvirt", "", fmt.Errorf("the domain %s runs here, and there is no socket at %q; %s", running[0].Name, daemon, cure))}
		case daemon != "" && daemon != libvirt.DefaultDaemon:
			return []Finding{finding("libvirt", "", warnf("there is no socket at %q; %s", daemon, cure))}
		}
		return nil
	}
	ctx, hangUp := context.WithTimeout(ctx, libvirt.CallTimeout)
	defer hangUp()
	conn, err := daemon.Dial(ctx)
	if err == nil {
		err = conn.CheckHook(markers)
	}
	if err == nil && conn.CheckHookIsCurrent(markers) != nil {
		err = warnf("%s is that of the last release, with which a restart of libvirtd can kill a domain, or virsh start a second copy; install this release's package", libvirt.HookPath)
	}
	if errors.Is(err, libvirt.ErrNoAnswer) && len(running) == 0 {
		err = warning{err}
	}
	findings := []Finding{finding("libvirt", "obeys Ferry's hook", err), examineDoor(daemon, markers)}
	if conn != nil {
		findings = append(findings, examineImageLog(ctx, conn))
	}
	if selinux.Enforces() {
		findings = append(findings, examineSELinux())
	}
	return findings
}

func examineImageLog(ctx context.Context, conn *libvirt.Conn) Finding {
	err := conn.CheckQEMUCanLog(ctx)
	if err != nil {
		err = warnf("%v. This host still drains, but if it dies, its domains boot elsewhere only with `ferry vm start --new-disk`", err)
	}
	return finding("image log", "QEMU can log which images it writes", err)
}

// examineSELinux always warns: the module has been tried only on Debian, under CentOS Stream 10's policy.
func examineSELinux() Finding {
	err := warnf("SELinux enforces, and has Ferry's module; move a test domain first, and look for denials with `ausearch -m avc`")
	if !selinux.HasFerrysModule() {
		err = errors.New("SELinux enforces, and would keep libvirt from working with Ferry; run `semodule -i /usr/share/ferry/ferry.cil; restorecon -R /etc/libvirt/hooks`")
	}
	return finding("SELinux", "", err)
}

// examineDoor warns if a domain could be changed without Ferry's hearing of it.
// A host with no adopted domain needs no door yet, as before its agent first starts.
func examineDoor(daemon libvirt.Daemon, markers libvirt.Markers) Finding {
	err := door.Examine(daemon)
	if gap := daemon.Gap(); err == nil && gap != "" && len(libvirt.AdoptionsOf(daemon, markers).All()) > 0 {
		err = errors.New(gap)
	}
	if err != nil {
		err = warnf("%v. This host still drains, but if it dies, its domains boot elsewhere only with `ferry vm start --new-disk`", err)
	}
	return finding("door", "can hear of each change to a domain", err)
}
