#!/bin/bash
# record.sh FERRY NAME writes NAME.tar.gz: all that a small fleet of that build has stored, and what
# that build said of it. It needs root. README.md describes the contents.
set -euo pipefail
ferry=$(realpath "$1") archive=$(realpath "$(dirname "$0")")/$2.tar.gz
work=$(mktemp -d -p /var/tmp)
export FERRY_LAB=${FERRY_LAB:-$work/lab}
trap '"$ferry" lab down; rm -rf "$work"' EXIT
mkdir -p "$work/out/said"
cd "$work/out"

cat > ../fleet.yaml <<END
name: stored
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB, host_link: 1Gbit, rack_uplink: 1Gbit, controllers: 1, store_members: 1}
vms:
  - {group: web, count: 2, at: [r0], memory: 16MiB, policy: {max_silence: 5s}}
END
"$ferry" lab up ../fleet.yaml
"$ferry" network create shop --subnet 10.9.0.0/24 --subnet6 fd00:9::/64
for vm in db idle gone; do
	"$ferry" vm create $vm --tenant shop --at r0h0 --memory 16MiB
done
"$ferry" vm policy db --max-silence 2s
"$ferry" vm virtual-ip db --allow 10.9.0.100
"$ferry" vm stop idle
"$ferry" vm delete gone
"$ferry" move web-0 --to r1h0 --id first-move
"$ferry" cordon r1h0 --reason 'new firmware'
sleep 5 # for the controller's and the agents' disks

for command in 'vm list' 'host list' 'network list' history events; do
	# shellcheck disable=SC2086
	"$ferry" $command --json > "said/$command"
done

nodes=$FERRY_LAB/nodes
store=$(pgrep -f -- "^ferry store .*--data $nodes/store0/disk ")
printf 'addr: 10.0.1.1\nstore: [10.0.1.1]\ndata: %s\ncerts: %s\n' "$nodes/store0/disk" "$nodes/store0/certs" > ../store.yaml
nsenter --target "$store" --net "$ferry" store backup backup --config ../store.yaml
kill -STOP "$store" # so that the copy is what a power cut would leave
cp -r "$nodes/store0/disk" data
kill -CONT "$store"
rm data/*/member/wal/*.tmp # room that the log has set aside
cp -r "$nodes/authority" authority
for node in controller0 r0h0 r1h0; do
	if [ -d "$nodes/$node/disk" ]; then cp -r "$nodes/$node/disk" $node; fi
done
tar --create --sparse --hole-detection=raw --owner=0 --group=0 -- * | gzip -9 > "$archive"
