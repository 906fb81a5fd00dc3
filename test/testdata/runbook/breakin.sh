ferry vm create db --memory 16MiB --max-silence 2s --tenant default --ip 100.64.0.10 --at r0h0
eventually reaches 100.64.0.10

: 'A host opens no file outside its directories for guests, even for an operator.'
ssh $r1h0 'mkdir -p /var/lib/ferry/guests && truncate -s 1M /var/lib/ferry/secret && ln -s ../secret /var/lib/ferry/guests/planted'
for disk in /var/lib/ferry/secret /var/lib/ferry/guests/../secret /var/lib/ferry/guests/planted; do
    expect 3 "is outside this host's directories for guests" ferry vm create thief --memory 64MiB --disk $disk --at r1h0
done

: 'A host gets more memory only while it is cordoned, and works on meanwhile.'
ssh $r0h0 "sed -i 's/^memory:.*/memory: 2GiB/' /etc/ferry/agent.yaml && systemctl restart ferry-agent"
eventually expect 2 'ferry cordon r0h0' ssh $r0h0 ferry doctor
eventually is db running
ferry host list r0 | grep -E '^r0h0 +r0 .* 1GiB '
ferry cordon r0h0
eventually expect 0 2GiB ferry host list r0

: 'The runbook for a host that has been broken into. The host does not cooperate until its power is cut.'
mac=$(ferry vm list db --json | sed -n 's/.*"mac": "\(.*\)".*/\1/p')
ferry cordon r0h0
ferry revoke host r0h0
eventually expect 0 unreachable ferry host list r0h0
powercut $r0h0
ferry host down r0h0
eventually ferry audit
expect 0 db ferry vm list --at r0h0
ferry vm delete db
ferry vm create db --memory 16MiB --max-silence 2s --tenant default --ip 100.64.0.10 --mac "$mac"
ferry host remove r0h0
eventually expect 0 'all agree' ferry audit
eventually reaches 100.64.0.10

: 'The reinstalled host joins again, with a directory for guests of its own.'
ssh $r0h0 rm -r /etc/ferry
ssh $r0h0 ferry join "$(ferry token --role host --name r0h0)" --rack r0 --memory 1GiB --link 1Gbit --guest-dirs /srv/a,/srv/b
start_agent $r0h0
ssh $r0h0 truncate -s 1M /var/lib/ferry/secret
expect 3 '(/srv/a, /srv/b)' ferry vm create thief --memory 64MiB --disk /var/lib/ferry/secret --at r0h0
ferry move db --to r0h0
eventually reaches 100.64.0.10
