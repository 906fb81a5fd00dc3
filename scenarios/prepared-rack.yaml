# full-rack, copied ahead of its window and then drained as one job. For many machines.
# Wire bound 27.1 s; with --scale 0.06 (600 Mb/s a host), 452 s, and the VMs write for 33 s between the two steps.
name: prepared-rack
fleet: {racks: 2, hosts_per_rack: 40, host_memory: 13GiB, rack_uplink: 133Gbit, endpoints: 4000, routes: 120000}
vms:
  - {group: web, count: 800, at: [r0], memory: 256MiB, tenant: shop, dirty: {rate: 5MB/s, pattern: zipf, working_set: 0.3, bytes_per_page: 256}}
  - {group: app, count: 200, at: [r0], memory: 512MiB, tenant: shop, dirty: {rate: 30MB/s, pattern: zipf, working_set: 0.4, bytes_per_page: 1024}}
  - group: gateway
    count: 120
    at: [r0]
    memory: 256MiB
    tenant: exchange
    dirty: {rate: 40MB/s, pattern: zipf, working_set: 0.1, bytes_per_page: 128}
    policy: {max_slowdown: 0}
  - group: db
    count: 40
    at: [r0]
    memory: 2GiB
    tenant: exchange
    dirty: {rate: 300MB/s, pattern: zipf, working_set: 0.5}
    policy: {max_slowdown: 0.2, spread: true}
  - group: cache
    count: 40
    at: [r0]
    memory: 256MiB
    tenant: shop
    dirty: {rate: 900MB/s, pattern: uniform, working_set: 0.8}
    policy: {max_slowdown: 0.3}
traffic:
  - {to: gateway, from: [r1], rate: 20000, skew: 1.1}
  - {to: db, from: [r1], rate: 8000, skew: 1.1, size: 512}
  - {to: web, from: [r1], rate: 8000, skew: 0.9}
steps:
  - {prepare: r0, deadline: 80s}
  - wait: 2s
  - {drain: r0, deadline: 40s}
  - power_off: r0
  - wait: 200ms
limits: {wire_ratio: 0.4}
