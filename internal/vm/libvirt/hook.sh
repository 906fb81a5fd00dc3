#!/bin/sh
# Ferry's hook for libvirt, /etc/libvirt/hooks/qemu.d/ferry, to which daemon.d/ferry is a link. Do not
# edit it: each upgrade replaces it. The program `ferry` does the work, whether or not the agent is alive.

# If the agent has another data directory, the link ferry-data names it.
markers='/var/lib/ferry/agent/moving'
data=$(readlink /etc/libvirt/ferry-data) && markers=${data%/}/moving
data=${markers%/*}

# The agent links its own program there, so that the two agree on their files.
ferry=$data/hook
[ -x "$ferry" ] || ferry=/usr/bin/ferry

# For `ferry doctor`: this stub passes on every domain.
export FERRY_HOOK_SEES_ALL=1

# libvirt kills a running domain if a hook fails at `reconnect`, so every other call ends here.
case $2/$3 in
prepare/begin | start/begin) ;;
started/begin | stopped/end | migrate/begin | restore/begin) trap 'exit 0' EXIT ;; # these only keep a record
start/-)
	"$ferry" libvirt-hook daemon "$markers" "$PPID"
	exit 0
	;;
*) exit 0 ;;
esac

# The first UUID is the domain's own. Its metadata may have others.
definition=$(cat)
id=$(printf '%s\n' "$definition" | sed -n '0,/^  <uuid>/s|^  <uuid>\([0-9a-f-]*\)</uuid>$|\1|p')

# One of this host's adopted domains starts only if the program agrees.
for file in "$markers/$id" "/etc/libvirt/ferry-adopted/$id" "$data/adopted/$id" "$data/joined/$id"; do
	if [ -f "$file" ]; then
		printf '%s\n' "$definition" | "$ferry" libvirt-hook "$2" "$markers" "$id"
		exit
	fi
done

# Any other may be a copy of another host's. It does not depend on the program, but obeys its refusal.
case $2 in
start) exit 0 ;;
started | stopped) [ -f "/run/libvirt/ferry-door/start-$id" ] || [ -f "/run/libvirt/ferry-door/opening-$id" ] || exit 0 ;;
esac
printf '%s\n' "$definition" | "$ferry" libvirt-hook "$2" "$markers" "$id"
[ $? -ne 3 ]
