package libvirtd

import (
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file has shell commands for a host's own mount namespace.

// OwnSysfs makes /sys show the host's network devices. It keeps the cgroups, which a domain's keeper needs.
const OwnSysfs = "mount --rbind /sys/fs/cgroup /var/cache; mount -t sysfs sysfs /sys; mount --move /var/cache /sys/fs/cgroup"

// SetUpHost hides this machine's own libvirt, and configures another. It takes the host's name, a
// directory of its disk, the sandbox's directory, a UUID, more lines of qemu.conf, and the hook.
//
// What libvirt keeps in /etc and /var is on that disk, and so outlasts a power cut. Debian's libvirt
// does not start unless its usual user exists, and each migration looks the host's name up.
const SetUpHost = `
hostname $1
` + OwnSysfs + `
mkdir -p $2/etc $2/lib $2/log $2/cache $2/sandbox $3/libvirt/$1
mount --bind $2/etc /etc/libvirt
for dir in lib log cache; do mount --bind $2/$dir /var/$dir; done
mount --bind $3 $2/sandbox
mount -t tmpfs tmpfs /run
mkdir -p $3 /run/libvirt; mount --bind $2/sandbox $3; mount --bind $3/libvirt/$1 /run/libvirt
{ cat /etc/passwd; echo libvirt-qemu:x:64055:64055::/:/bin/false; } >/run/passwd
{ cat /etc/group; echo libvirt-qemu:x:64055:; } >/run/group
printf '127.0.0.1 localhost\n192.0.2.1 %s\n' $1 >/run/hosts
for file in passwd group hosts; do mount --bind /run/$file /etc/$file; done
printf 'auth_unix_rw = "none"\nhost_uuid = "%s"\n' $4 >/etc/libvirt/libvirtd.conf
printf '%s\n' 'security_driver = "none"' 'remember_owner = 0' 'cgroup_controllers = []' 'namespaces = []' \
	'stdio_handler = "file"' 'swtpm_user = "root"' 'swtpm_group = "root"' "$5" >/etc/libvirt/qemu.conf
[ -z "$6" ] || printf %s "$6" | ` + libvirt.InstallHook + `
# If root may use KVM and QEMU's user may not, libvirt examines QEMU anew in each call.
if [ -z "$5" ] && [ -e /dev/kvm ]; then install -m 600 /dev/null /run/kvm; mount --bind /run/kvm /dev/kvm; fi
`

// AsRoot is lines of qemu.conf that have QEMU run as root.
const AsRoot = "user = \"root\"\ngroup = \"root\"\ndynamic_ownership = 0"

// A script that stands between wrapperBegins and wrapperEnds can edit QEMU's args. It needs a /run of the host's own.
const (
	wrapperBegins = `
mkdir /run/usr; mount --rbind /usr /run/usr
install /dev/stdin /run/qemu <<'END'
#!/bin/bash
args=("$@")
kib=0
if [[ " $* " =~ " -m "([0-9]+)" " ]]; then kib=$((BASH_REMATCH[1] * 1024)); fi
if [[ " $* " =~ " -m size="([0-9]+)k ]]; then kib=${BASH_REMATCH[1]}; fi
`
	wrapperEnds = `
exec -a "$0" /run/usr/bin/qemu-system-x86_64 "${args[@]}"
END
mount --bind /run/qemu /usr/bin/qemu-system-x86_64
`
)

// padMemory gives a domain 8 KiB more, which libvirt would round off. QEMU 7.2 misses an emulated
// guest's writes in a migration only if its memory is a multiple of 256 KiB. For any other size it
// goes page by page, and resets the guest's TLB as it should. That stops a guest for a second for each GiB.
const padMemory = `
for i in "${!args[@]}"; do
	[ "${args[i-1]} ${args[i]}" = "-m $((kib / 1024))" ] && args[i]=$((kib + 8))k
	args[i]=${args[i]/#size=${kib}k/size=$((kib + 8))k}
	args[i]=${args[i]/\"size\":$((kib * 1024))/\"size\":$(((kib + 8) * 1024))}
done
`

// TrackSmallGuests pads the memory of each domain of 32 MiB, and leaves a test's other domains alone.
const TrackSmallGuests = wrapperBegins + "if [ $kib = 32768 ]; then" + padMemory + "fi" + wrapperEnds

// LargestPadded is the most memory that daemonScript pads. A larger guest must flush its TLB often.
const LargestPadded = 262144 * fleet.KiB

// daemonScript is SetUpHost, and then the daemon. It also takes a Host's Witness.
const daemonScript = SetUpHost + `
[ -z "$7" ] || ln -s "$7" /run/witness
` + wrapperBegins + `
if [[ " $* " =~ " -name guest="([^, ]+) ]]; then
	[ -e /run/witness ] && args+=(-trace ` + traceEvent + ` -D "/run/witness/${BASH_REMATCH[1]}.$$` + traceSuffix + `")
	if [ $kib -le 262144 ]; then` + padMemory + `fi
fi` + wrapperEnds + `
ip link show ` + Bridge + ` >/dev/null 2>&1 || ip link add ` + Bridge + ` up type bridge
exec libvirtd`
