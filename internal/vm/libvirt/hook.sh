#!/bin/sh
# Ferry's hook for libvirt, /etc/libvirt/hooks/qemu.d/ferry. It refuses to start a domain that was in a
# move when this host last knew of it, and so may be running on another host.
#
# libvirtd finds a new hook when it starts or reloads. `ferry doctor` checks that it has.

# This must be the directory `moving` in the agent's data directory.
markers='/var/lib/ferry/agent/moving'

[ "$2/$3" = prepare/begin ] || exit 0
marker=$markers/$(sed -n 's|^  <uuid>\([0-9a-f-]*\)</uuid>$|\1|p')
[ -f "$marker" ] || exit 0

# Ferry locks the marker while it starts the domain's QEMU for a move to this host.
flock --shared --nonblock --conflict-exit-code 75 3 3<"$marker"
[ $? = 75 ] && exit 0

echo "Ferry was moving $1, which may be running on another host. Ferry's agent ends this refusal once it knows; see \`ferry vm list $1\`." \
	"If you know that it runs nowhere, remove $marker" >&2
exit 1
