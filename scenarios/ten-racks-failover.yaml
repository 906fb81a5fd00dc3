# ten-racks.yaml, with a leader that loses power in the middle.
name: ten-racks-failover
fleet: {racks: 100, hosts_per_rack: 40, modelled: true, host_memory: 30GiB, host_link: 25Gbit, rack_uplink: 100Gbit}
vms:
  - {group: small, count: 48000, at: [all], memory: 256MiB, tenants: 3000, dirty: {rate: 1MB/s, pattern: zipf, working_set: 0.3}}
  - {group: medium, count: 40000, at: [all], memory: 512MiB, tenants: 2000, dirty: {rate: 5MB/s, pattern: zipf, working_set: 0.3}}
  - {group: large, count: 16000, at: [all], memory: 1GiB, tenants: 1000, dirty: {rate: 20MB/s, pattern: zipf, working_set: 0.4}}
  - {group: larger, count: 8000, at: [all], memory: 2GiB, tenants: 500, dirty: {rate: 60MB/s, pattern: zipf, working_set: 0.4}}
  - {group: largest, count: 8000, at: [all], memory: 4GiB, tenants: 200, dirty: {rate: 200MB/s, pattern: zipf, working_set: 0.2}}
steps:
  - {drain: [r0, r1, r2, r3, r4, r5, r6, r7, r8, r9], deadline: 5m}
  - power_off: r0
faults:
  - {when: {at: 40s}, do: crash, target: controller, for: 30s}
