# ten-racks.yaml, with one order for each rack, all given at once.
name: ten-jobs
fleet: {racks: 100, hosts_per_rack: 40, modelled: true, host_memory: 30GiB, host_link: 25Gbit, rack_uplink: 100Gbit}
vms:
  - {group: small, count: 48000, at: [all], memory: 256MiB, tenants: 3000, dirty: {rate: 1MB/s, pattern: zipf, working_set: 0.3}}
  - {group: medium, count: 40000, at: [all], memory: 512MiB, tenants: 2000, dirty: {rate: 5MB/s, pattern: zipf, working_set: 0.3}}
  - {group: large, count: 16000, at: [all], memory: 1GiB, tenants: 1000, dirty: {rate: 20MB/s, pattern: zipf, working_set: 0.4}}
  - {group: larger, count: 8000, at: [all], memory: 2GiB, tenants: 500, dirty: {rate: 60MB/s, pattern: zipf, working_set: 0.4}}
  - {group: largest, count: 8000, at: [all], memory: 4GiB, tenants: 200, dirty: {rate: 200MB/s, pattern: zipf, working_set: 0.2}}
steps:
  - {at: 5s, drain: r0, deadline: 5m}
  - {at: 5s, drain: r1, deadline: 5m}
  - {at: 5s, drain: r2, deadline: 5m}
  - {at: 5s, drain: r3, deadline: 5m}
  - {at: 5s, drain: r4, deadline: 5m}
  - {at: 5s, drain: r5, deadline: 5m}
  - {at: 5s, drain: r6, deadline: 5m}
  - {at: 5s, drain: r7, deadline: 5m}
  - {at: 5s, drain: r8, deadline: 5m}
  - {at: 5s, drain: r9, deadline: 5m}
limits: {wire_ratio: 1.25}
