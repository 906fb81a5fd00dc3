#!/bin/bash
# record.sh FERRY NAME writes NAME.tar.gz: the labels and notes of two hosts of that build, after a guest
# and a domain have moved from r0h0 to r1h0. The disks keep only their names. It needs root.
set -euo pipefail
ferry=$(realpath "$1") archive=$(realpath "$(dirname "$0")")/$2.tar.gz
work=/var/tmp/ferry-stored # the notes name it, and stored_test.go knows it
mkdir $work
export FERRY_LAB=$work/lab
trap '"$ferry" lab down; rm -rf "$work"' EXIT
cd $work

cat > fleet.yaml <<END
name: stored
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 2GiB, host_link: 1Gbit, rack_uplink: 1Gbit, controllers: 1, store_members: 1}
vms:
  - {group: own, count: 1, at: [r0], memory: 256MiB, hypervisor: qemu, disk: local, disk_size: 16MiB, policy: {max_silence: 10s}}
  - {group: domain, count: 1, at: [r0], memory: 256MiB, hypervisor: libvirt, disk: local, disk_size: 16MiB, policy: {max_silence: 10s}}
END
"$ferry" lab up fleet.yaml
"$ferry" drain r0h0

nodes=/proc/$(pgrep -f -- "^ferry store .*--data $FERRY_LAB/")/root$FERRY_LAB/nodes
for host in r0h0 r1h0; do
	mkdir $host
	cp -r "$nodes/$host/disk/guests/." $host
	cp -r "$nodes/$host/disk/local-disks" $host/notes
done
truncate --size 0 r0h0/.ferry-copy.* r1h0/*.raw
tar --create --owner=0 --group=0 r0h0 r1h0 | gzip -9 > "$archive"
