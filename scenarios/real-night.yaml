# The target at its real sizes, on a clock that runs 16 times as fast. Links and dirty rates are real, and memory is a sixteenth.
# So VMs have 4 to 64 GiB and 32 on average, hosts are 80% full, a reboot takes ten minutes, and the deadline is four hours.
# Stripes keep VMs in their racks, so six racks take the waves of a hundred, and on this clock they make as many moves a second.
name: real-night
fleet: {racks: 6, hosts_per_rack: 40, modelled: true, host_memory: 75GiB, host_link: 25Gbit, rack_uplink: 100Gbit}
vms:
  - {group: small, count: 480, at: [all], memory: 256MiB, tenants: 60, dirty: {rate: 1MB/s, pattern: zipf, working_set: 0.3}}
  - {group: medium, count: 720, at: [all], memory: 512MiB, tenants: 60, dirty: {rate: 5MB/s, pattern: zipf, working_set: 0.3}}
  - {group: large, count: 1440, at: [all], memory: 1GiB, tenants: 100, dirty: {rate: 20MB/s, pattern: zipf, working_set: 0.4}}
  - {group: larger, count: 2880, at: [all], memory: 2GiB, tenants: 200, dirty: {rate: 60MB/s, pattern: zipf, working_set: 0.4}}
  - {group: largest, count: 1680, at: [all], memory: 4GiB, tenants: 100, dirty: {rate: 200MB/s, pattern: zipf, working_set: 0.2}}
steps:
  - {at: 10s, rollout: all, stripe: 5, reboot: 37500ms, deadline: 15m}
faults:
  # Three hosts are sick, and as full as the others.
  - {when: {every: 30s}, do: cut, target: r1h9, for: 2500ms}
  - {when: {every: 40s}, do: freeze, target: r2h22, for: 3s}
  - {when: {at: 1s}, do: slow, target: r3h17, rate: 5Gbit}
  # Two more links are slow.
  - {when: {at: 1s}, do: slow, target: r4h30, rate: 10Gbit}
  - {when: {at: 1s}, do: slow, target: r5, rate: 25Gbit}
  # The whole control plane loses its power for five minutes.
  - {when: {at: 5m}, do: crash, target: controllers, for: 19s}
  - {when: {at: 5m}, do: crash, target: store, for: 19s}
  - {when: {at: 5m}, do: crash, target: reflectors, for: 19s}
