#!/bin/sh
# Ferry's hook for libvirt, /etc/libvirt/hooks/qemu.d/ferry, to which daemon.d/ferry is a link. It does
# what must come before libvirt's next step, whether or not any process of Ferry's is alive.
#
# libvirtd finds a new hook when it starts or reloads. `ferry doctor` checks that it has.

# This must be the directory `moving` in the agent's data directory.
markers='/var/lib/ferry/agent/moving'

# The first is the domain's own. Its metadata may have others.
uuid() { sed -n '0,/^  <uuid>/s|^  <uuid>\([0-9a-f-]*\)</uuid>$|\1|p'; }

# A domain that was in a move when this host last knew of it may be running on another host.
refuse_if_moving() {
	marker=$markers/$id
	[ -f "$marker" ] || return 0

	# Ferry locks the marker while it starts the domain's QEMU for a move to this host.
	flock --shared --nonblock --conflict-exit-code 75 3 3<"$marker"
	[ $? = 75 ] && remove_image_log "$1" && exit 0

	# Ferry's test of the hook has an empty marker, and looks for these words.
	[ ! -s "$marker" ] && cmp -s "$0" "${0%/*}/../daemon.d/ferry" && echo "This hook is also the daemon's. It holds adopted domains." >&2

	echo "Ferry was moving $1, which may be running on another host. Ferry's agent ends this refusal once it knows; see \`ferry vm list $1\`." \
		"If you know that it runs nowhere, remove $marker" >&2
	exit 1
}

# While this host was away, Ferry may have booted one of its domains on another. The agent confirms a
# domain within seconds of its own start, so only the first refusal after a boot waits for that.
refuse_unless_confirmed() {
	confirmed=/run/libvirt/ferry-confirmed/$id deferred=/run/libvirt/ferry-deferred
	for _ in $(seq 50); do
		[ -f "$adopted" ] && [ ! -f "$confirmed" ] || return 0
		[ -d "$deferred" ] && break
		sleep 0.1
	done
	mkdir -p "$deferred" && : >"$deferred/$id"
	[ -f "$confirmed" ] && rm -f "$deferred/$id" && return 0

	echo "Ferry has yet to confirm that $1 is still this host's, and may have booted it on another. If not, Ferry's agent will start it; see \`ferry vm list $1\`." \
		"If you know that it runs nowhere, remove $adopted" >&2
	exit 1
}

# The log of the domain's last QEMU proves that no image has been switched since Ferry saved the
# definition. The next QEMU logs nothing until Ferry tells it to, so the proof must go first. Storage
# that squashes root takes that from the log's owner, or from the owner of a closed directory above it.
remove_image_log() {
	[ -f "$adopted.log" ] || return 0
	log=$(cat "$adopted.log")
	at=$log
	until owner=$(stat -c '--reuid=%u --regid=%g' "$at" 2>/dev/null); do at=$(dirname "$at"); done
	if ! rm -f "$log" 2>/dev/null && ! setpriv $owner --clear-groups rm -f "$log"; then
		echo "Ferry cannot delete $log, without which an evacuation of $1 could lose writes. Mend its storage." >&2
		exit 1
	fi
	touch "$adopted.log" || true # the agent then makes another, even if this start fails
}

# A new libvirtd would leave a guest that has been sent paused, and obey commands on which its QEMU aborts. Told
# that the move has failed, it resumes the guest first. A copy that must not run does not hear that: Ferry has
# stopped its QEMU's process, and lets it go on only if the guest is to stay.
#
# It would also resume a guest that an operator has suspended in mid-copy, since it takes that for the move's pause.
fail_sent_moves() {
	# Each of libvirt's modular daemons calls this when it starts, and virtqemud may have a job open then.
	case $(cat "/proc/$PPID/comm") in
	virtqemud) ;;
	virt*d) exit 0 ;;
	esac
	for status in /run/libvirt/qemu/*.xml; do
		if [ -f "$status" ] && [ -f "$markers/$(sed 's/^  //' "$status" | uuid)" ]; then
			sed -i "/^  <job .*async='migration out'/s/phase='perform3_done'/phase='confirm3_cancelled'/" "$status"
			name=${status##*/}
			[ ! -f "/run/libvirt/ferry-unpausable/${name%.xml}" ] ||
				sed -i "s/^<domstatus state='paused' reason='migration'/<domstatus state='paused' reason='user'/" "$status"
		fi
	done
}

# The autostart link of a moving domain leads through /run, so it boots nothing after a power cut even without
# this hook. Here the marker holds the domain back, so libvirt may see the flag again, and an operator can turn it off.
show_parked_autostart() {
	for link in /etc/libvirt/qemu/autostart/*.xml; do
		detour=/run/libvirt/ferry-autostart/${link##*/} definition=/etc/libvirt/qemu/${link##*/}
		if [ "$(readlink "$link")" = "$detour" ] && [ -f "$definition" ] && [ -f "$markers/$(uuid <"$definition")" ] &&
			[ -x "${0%/*}/../qemu.d/ferry" ]; then
			mkdir -p "${detour%/*}" && ln -sf "$definition" "$detour"
		fi
	done
}

# libvirt has put the domain's TAPs into their bridges, and has yet to start QEMU. Those that are on a tenant's
# network leave again, and lose the frames that they have been sent. A macvlan keeps each from being put back.
# The agent's firewall keeps the host's processes from sending into the group 4789.
leave_bridges() {
	definition=$(cat)
	joined=${markers%/*}/joined/$(printf '%s\n' "$definition" | uuid)
	[ -f "$joined" ] || exit 0
	printf '%s\n' "$definition" |
		sed -n "/^    <interface /,/^    <\/interface>/{s/^      <mac address='\([^']*\)'.*/mac \1/p;s/^      <target dev='\([^']*\)'.*/tap \1/p;}" |
		while read -r kind value; do
			if [ "$kind" = mac ]; then
				mac=$value
			elif grep -qiF "\"$mac\"" "$joined" && [ -d "/sys/class/net/$value/brport" ]; then
				length=$(cat "/sys/class/net/$value/tx_queue_len")
				ip link set dev "$value" group 4789 nomaster && ip link set dev "$value" txqueuelen 0 && ip link set dev "$value" txqueuelen "$length" || exit 1
				ip link add link "$value" name "fpin$(cat "/sys/class/net/$value/ifindex")" type macvlan || true
			fi
		done
}

# A reboot must not boot older images than those with which the domain has ended, and libvirt is about to forget them.
note_last_disks() {
	definition=$(cat)
	final=/run/libvirt/ferry-last-disks/$(printf '%s\n' "$definition" | uuid).xml
	[ -f "$final" ] && printf '%s\n' "$definition" >"$final.ended" && mv "$final.ended" "$final" || true
}

if [ "$2/$3" = prepare/begin ]; then
	id=$(uuid)
	adopted=/etc/libvirt/ferry-adopted/$id
	[ -f "$adopted" ] || adopted=${markers%/*}/adopted/$id
	refuse_if_moving "$1"
	refuse_unless_confirmed "$1"
	remove_image_log "$1"
elif [ "$2/$3" = start/begin ]; then
	leave_bridges
elif [ "$2/$3" = stopped/end ]; then
	note_last_disks
elif [ "$1/$2" = -/start ]; then
	show_parked_autostart
	fail_sent_moves
fi
