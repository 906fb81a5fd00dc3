# 240 VMs of 64 MiB out of a rack of forty hosts. 15 GiB through 20 Gbit: wire bound 6.4 s.
name: small-out-of-forty
fleet: {racks: 2, hosts_per_rack: 40, host_memory: 4GiB, rack_uplink: 20Gbit}
vms:
  - {group: tiny, count: 240, at: [r0], memory: 64MiB, dirty: {rate: 1MB/s, pattern: zipf, working_set: 0.3}}
steps:
  - {drain: r0, deadline: 60s}
limits: {wire_ratio: 1.15}
