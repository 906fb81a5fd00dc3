eventually() {
    local -
    set +x
    local end=$((SECONDS + 180))
    until "$@"; do
        if ((SECONDS > end)); then echo "never succeeded: $*" && return 1; fi
        sleep 0.2
    done
}

# keep_moving moves one VM to and fro, and adds a line to `moves` for each move. A move may
# fail while a daemon restarts.
keep_moving() {
    set +x
    until [ -e stop ]; do
        for rack in r1 r0; do
            if ferry move busy --to $rack >> moves.log 2>&1; then echo $rack >> moves; fi
            sleep 0.2
        done
    done
}

has_lines() { [[ $(wc -l < "$1") -ge $2 ]]; }

await_moves() { eventually has_lines moves $(($(wc -l < moves) + 2)); }

all_run() { [[ $(ferry vm list --json | grep -c '"state": "running"') == 6 ]]; }

# call ADDRESS:PORT CERTS makes a request with the certificate in CERTS, whoever the server is.
call() { curl --silent --show-error --max-time 60 --insecure --output /dev/null --cert "$2/identity.pem" "https://$1/"; }

before_rotation() {
    ferry vm create busy --memory 16MiB --dirty-rate 1MB/s --max-silence 2s --tenant acme --at r0
    cp -r ~/.config/ferry/operator old-operator
    ferry join "$(ferry token --role viewer --name dana)" --dir dana
    ssh root@10.0.0.1 ferry store backup /var/lib/ferry/old.backup
    touch moves
    keep_moving &
    mover=$!
}

after_rotation() {
    touch stop
    wait $mover
    eventually all_run
    eventually ferry audit
    eventually has_lines ping.log $(($(wc -l < ping.log) + 100))
    cp ping.log rotation-ping.log
    echo "$(wc -l < moves) moves were made"

    : 'Every kind of daemon accepts the new authority, and refuses the old one.'
    for server in 10.0.0.1:7400 10.0.0.2:7407 10.0.0.3:7403 10.0.0.3:7405 10.0.1.1:7401; do
        call $server ~/.config/ferry/operator
        if call $server old-operator; then echo "$server accepts the old authority" && false; fi
    done

    : 'A person who missed the rotation joins again, in the same directory.'
    ferry join "$(ferry token --role viewer --name dana)" --dir dana
    ferry vm list --config dana/operator.yaml

    : 'The store loses everything. The hosts put back even the VMs that have not moved since the old authority made them.'
    for machine in $control; do ssh root@$machine 'systemctl stop ferry-store && rm -r /var/lib/ferry/store'; done
    for machine in $control; do ssh root@$machine systemctl start ferry-store; done
    eventually ferry move web-1 --to r1
    eventually all_run

    : 'A backup from before the rotation is still one of this cluster.'
    for machine in $control; do ssh root@$machine systemctl stop ferry-store; done
    ssh root@10.0.0.1 ferry store restore /var/lib/ferry/old.backup
    for machine in $control; do ssh root@$machine systemctl start ferry-store; done
    ssh root@10.0.0.1 ferry doctor --wait 3m
    eventually all_run
    eventually ferry move db --to r1

    : 'The hosts have kept their own signatures, and not those of the backup, so they can put their VMs back once more.'
    for machine in $control; do ssh root@$machine 'systemctl stop ferry-store && rm -r /var/lib/ferry/store'; done
    for machine in $control; do ssh root@$machine systemctl start ferry-store; done
    eventually all_run
}
