create_db="ferry vm create db --memory 16MiB --max-silence 2s --ip 100.64.0.10 --at r0h0"
$create_db
eventually reaches 100.64.0.10

: 'A host joins again, as after its certificate has expired, and keeps its settings.'
ssh $r0h0 ferry join "$(ferry token --role host --name r0h0)"
restart_agent $r0h0
ferry host list r0 | grep -E '^r0h0 +r0 .* 1GiB +1Gbit '
unsafe r0 'db runs on r0h0'

: 'A host that has lost its rack and memory all the same is still checked, and drained.'
ssh $r0h0 "sed -i '/^rack:/d; /^memory:/d' /etc/ferry/agent.yaml"
restart_agent $r0h0
unsafe r0 'db runs on r0h0'
expect 0 '1 VM moved' ferry drain r0
ferry host check r0 --wait 3m

: 'A lost VM that has moved is booted by creating it again, and by recover --boot.'
for cure in "$create_db" "ferry recover db --boot"; do
    before=$(sequence_of db)
    powercut $r1h0
    start_agent $r1h0
    eventually is db lost
    eventually $cure
    eventually is db running
    has_risen db "$before"
    eventually reaches 100.64.0.10
done

: 'A fresh boot outbids the old route, though the restored record is far behind it.'
ssh $control ferry store backup /var/lib/ferry/backup
ferry vm stop db # so that the backup is out of date, and each restore makes the sequence jump
ferry vm start db
for incarnation in 2 3; do
    before=$(sequence_of db)
    ssh $control 'systemctl stop ferry-store && ferry store restore /var/lib/ferry/backup && systemctl start ferry-store'
    eventually has_risen db "$before"
done
before=$(sequence_of db)
powercut $r1h0
ssh $control 'systemctl stop ferry-store && ferry store restore /var/lib/ferry/backup && systemctl start ferry-store'
start_agent $r1h0
eventually is db lost
eventually ferry recover db --boot
eventually has_risen db "$before"
eventually reaches 100.64.0.10

: 'When no reflector runs, the cure is to start one, and not to declare every host down.'
ssh $control systemctl stop ferry-reflector
unsafe r0 'start a route reflector'
ssh $control systemctl start ferry-reflector
ferry host check r0 --wait 3m

: 'A port is disconnected while its interface is missing, after a reboot or without one.'
powercut $gateway
start_agent $gateway
eventually is client disconnected
make_client_interface
eventually is client running
eventually reaches 100.64.0.10

ssh $gateway 'ip link delete client && ip netns delete client'
eventually is client disconnected
make_client_interface
eventually reaches 100.64.0.10

: 'A new host takes the address of a retired one, whose name is removed afterwards.'
ferry undrain r0 # or its maintenance would hold the new host too
powercut $r0h0
ferry host down r0h0
ssh $r0h0 rm -r /etc/ferry
ssh $r0h0 ferry join "$(ferry token)" --name new --rack r0 --memory 1GiB --link 1Gbit
start_agent $r0h0
ferry move db --to new
eventually reaches 100.64.0.10
ferry host remove r0h0
sleep 2 # for the agents to hear of it; were they slower, the test would pass too easily, not fail
eventually reaches 100.64.0.10
