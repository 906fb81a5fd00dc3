# Starts the cluster that each of the runbook's scripts works on: one control machine,
# the hosts r0h0 and r1h0, and a gateway with a client behind it.
control=10.0.0.1 r0h0=10.0.1.1 r1h0=10.0.2.1 gateway=10.0.3.1

# expect CODE TEXT COMMAND... runs a command that must exit with CODE and print TEXT.
expect() {
    local code=0 said
    said=$("${@:3}" 2>&1) || code=$?
    [[ $code == "$1" && $said == *"$2"* ]]
}

# eventually COMMAND... repeats a command until it succeeds.
eventually() {
    local -
    set +x
    local end=$((SECONDS + 180))
    until "$@"; do
        if ((SECONDS > end)); then echo "never succeeded: $*" && return 1; fi
        sleep 0.1
    done
}

# unsafe PLACE TEXT checks that a place is not safe to power off. On a slow machine the
# first reason given may be that an agent is late, so it waits for the expected one.
unsafe() {
    expect 3 'NOT safe' ferry host check "$1" --wait 0
    eventually expect 3 "$2" ferry host check "$1" --wait 0
}

# is VM STATE checks the state that Ferry lists for a VM.
is() { expect 0 "\"state\": \"$2\"" ferry vm list "$1" --json; }

sequence_of() { ferry vm list "$1" --json | sed -n 's/.*"sequence": \([0-9]*\).*/\1/p'; }

has_risen() { [[ $(sequence_of "$1") -gt $2 ]]; }

reaches() { ssh $gateway ip netns exec client ping -c 1 -W 1 "$1" > /dev/null; }

start_agent() { ssh "$1" 'systemctl enable --now ferry-agent && ferry doctor --wait 3m'; }

restart_agent() { ssh "$1" 'systemctl restart ferry-agent && ferry doctor --wait 3m'; }

make_client_interface() {
    ssh $gateway 'ip netns add client &&
        ip link add client type veth peer eth0 address 02:00:00:00:00:01 netns client &&
        ip -n client address add 100.64.0.1/10 dev eth0 &&
        ip -n client link set eth0 up'
}

for machine in $control $r0h0 $r1h0 $gateway; do ssh $machine dpkg --install "$PWD/ferry.deb"; done
ferry init cluster --store $control --controllers $control --reflectors $control
scp -r cluster/$control $control:/etc/ferry
ssh $control 'systemctl enable --now ferry-store ferry-controller ferry-reflector && ferry doctor --wait 3m'
mkdir -p ~/.config
cp -r cluster/operator ~/.config/ferry

token=$(ferry token)
ssh $r0h0 ferry join $token --name r0h0 --rack r0 --memory 1GiB --link 1Gbit
ssh $r1h0 ferry join $token --name r1h0 --rack r1 --memory 1GiB --link 1Gbit
ssh $gateway ferry join $token --name gateway
for machine in $r0h0 $r1h0 $gateway; do start_agent $machine; done
make_client_interface
ferry vm create client --interface client --mac 02:00:00:00:00:01 --ip 100.64.0.1 --at gateway
