# A small rack, drained under traffic and then powered off. Fits 2 cores and 2 GiB.
name: demo
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, host_link: 1Gbit, rack_uplink: 1Gbit}
vms:
  - {group: web, count: 4, at: [r0], memory: 64MiB, tenant: shop, dirty: {rate: 2MB/s, pattern: zipf, working_set: 0.3, bytes_per_page: 256}}
  - {group: db, count: 2, at: [r0], memory: 256MiB, tenant: shop, dirty: {rate: 20MB/s, pattern: zipf, working_set: 0.5}, policy: {spread: true}}
traffic:
  - {to: web, from: [r1], rate: 500, skew: 0.9}
  - {to: db, from: [r1], rate: 500}
steps:
  - {drain: r0, deadline: 40s}
  - power_off: r0
  - wait: 1s
