# The guest counts its boots in the first sector of its disk, and its seconds in the next.
sector() { dd if="$GUESTS/disk.img" skip="$1" count=1 status=none | tr -dc 0-9; }
booted() { [[ $(sector 0) == "$1" ]]; }
ticks_past() { [[ $(sector 1) -gt $1 ]]; }
reached() { grep -q "\"$1\"" "$MACHINES/$r1h0/home/ferry-agent.service.log"; }
one_hypervisor() { [[ $(cat /proc/[0-9]*/comm 2> /dev/null | grep -c qemu-system) == 1 ]]; }

guests=/var/lib/ferry/guests
for machine in $r0h0 $r1h0; do ssh $machine "mkdir -p $guests && mount --bind $GUESTS $guests"; done
truncate -s 1M "$GUESTS/disk.img"
ferry vm create db --at r0h0 --ip 100.64.0.10 --memory 192MiB --max-silence 2s \
    --kernel $guests/kernel --initrd $guests/initrd --cmdline "$CMDLINE" --disk $guests/disk.img
eventually booted 1

: 'The destination takes the VM over but cannot tell the store. The VM writes, and the power fails.'
# A preparation opens the move, and then waits for as long as it takes to cut the store off.
ferry drain r0h0 --prepare
for port in 7403 7400 7401; do ssh $r1h0 ip rule add ipproto 6 dport $port blackhole; done # the store, and both kinds of relay
ferry move db --to r1h0 --id doomed &
eventually reached resumed
eventually ticks_past "$(sector 1)"
powercut $r1h0
ssh $r1h0 ip rule add pref 1 blackhole # or the kernel that these machines share would answer for it
eventually is db in-doubt

: 'Recovery neither guesses, nor boots while the destination may be running.'
eventually expect 3 'ferry recover db --boot --fenced' ferry recover db --fenced
eventually expect 3 'may be running on r1h0' ferry recover db --boot
eventually is db in-doubt
eventually expect 0 'booted again on r0h0' ferry recover db --boot --fenced
has_risen db 2
eventually booted 2
eventually reaches 100.64.0.10
eventually one_hypervisor
if wait $!; then echo 'the move was reported as a success' && false; fi

: 'The destination comes back, and the VM can move there.'
for port in 7403 7400 7401; do ssh $r1h0 ip rule delete ipproto 6 dport $port blackhole; done
ssh $r1h0 ip rule delete pref 1 blackhole
start_agent $r1h0
ferry move db --to r1h0
eventually reaches 100.64.0.10
booted 2
