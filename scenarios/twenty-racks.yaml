# Twenty racks' worth of hosts, with 24,000 VMs, drain at once among 16,000 modelled hosts. A lab has at most 250 racks,
# so each rack here is two of those in ten-racks. It needs 32 cores and 128 GiB. Wire bound 82 s.
name: twenty-racks
fleet: {racks: 200, hosts_per_rack: 80, modelled: true, host_memory: 30GiB, host_link: 25Gbit, rack_uplink: 200Gbit}
vms:
  - {group: small, count: 192000, at: [all], memory: 256MiB, tenants: 12000, dirty: {rate: 1MB/s, pattern: zipf, working_set: 0.3}}
  - {group: medium, count: 160000, at: [all], memory: 512MiB, tenants: 8000, dirty: {rate: 5MB/s, pattern: zipf, working_set: 0.3}}
  - {group: large, count: 64000, at: [all], memory: 1GiB, tenants: 4000, dirty: {rate: 20MB/s, pattern: zipf, working_set: 0.4}}
  - {group: larger, count: 32000, at: [all], memory: 2GiB, tenants: 2000, dirty: {rate: 60MB/s, pattern: zipf, working_set: 0.4}}
  - {group: largest, count: 32000, at: [all], memory: 4GiB, tenants: 800, dirty: {rate: 200MB/s, pattern: zipf, working_set: 0.2}}
steps:
  - {at: 5s, drain: [r0, r1, r2, r3, r4], deadline: 5m}
  - {at: 5s, drain: [r5, r6, r7, r8, r9], deadline: 5m}
limits: {wire_ratio: 1.5}
