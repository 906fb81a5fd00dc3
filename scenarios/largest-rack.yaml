# The largest rack that machines of 32 GiB hold: 40 hosts x 30 VMs of a 32nd of the real sizes, 940 GiB in all. For 106 machines.
# The links are as fast as the best of the machines in journal/where-the-time-goes.md, so the others are grey hosts. Wire bound 135 s.
name: largest-rack
fleet: {racks: 2, hosts_per_rack: 40, host_memory: 27GiB, host_link: 1500Mbit, rack_uplink: 60Gbit, endpoints: 4000, routes: 120000}
vms:
  - {group: tiny, count: 160, at: [r0], memory: 128MiB, tenant: shop, dirty: {rate: 1MB/s, pattern: zipf, working_set: 0.3, bytes_per_page: 256}}
  - group: gateway
    count: 120
    at: [r0]
    memory: 256MiB
    tenant: exchange
    dirty: {rate: 10MB/s, pattern: zipf, working_set: 0.1, bytes_per_page: 128}
    policy: {max_slowdown: 0}
  - group: cache
    count: 40
    at: [r0]
    memory: 256MiB
    tenant: shop
    dirty: {rate: 60MB/s, pattern: uniform, working_set: 0.8}
    policy: {max_slowdown: 0.3}
  - {group: web, count: 320, at: [r0], memory: 512MiB, tenant: shop, dirty: {rate: 2MB/s, pattern: zipf, working_set: 0.3, bytes_per_page: 256}}
  - {group: app, count: 400, at: [r0], memory: 1GiB, tenant: shop, dirty: {rate: 4MB/s, pattern: zipf, working_set: 0.4, bytes_per_page: 1024}}
  - {group: store, count: 120, at: [r0], memory: 2GiB, tenant: exchange, dirty: {rate: 8MB/s, pattern: zipf, working_set: 0.3}}
  - group: db
    count: 40
    at: [r0]
    memory: 2GiB
    tenant: exchange
    dirty: {rate: 30MB/s, pattern: zipf, working_set: 0.5}
    policy: {max_slowdown: 0.2, spread: true}
traffic:
  - {to: gateway, from: [r1], rate: 10000, skew: 1.1}
  - {to: db, from: [r1], rate: 4000, skew: 1.1, size: 512}
  - {to: web, from: [r1], rate: 4000, skew: 0.9}
steps:
  - {drain: r0, deadline: 10m}
  - power_off: r0
  - wait: 2s
