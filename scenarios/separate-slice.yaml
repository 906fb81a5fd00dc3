# Three of full-rack's forty source hosts, with the same VMs and traffic on each, inside its whole fabric.
# For nine machines, which keeps the probers apart from the reflectors. With --scale 0.04 the wire bound is 678 s.
name: separate-slice
fleet: {racks: 2, hosts_per_rack: 3, host_memory: 13GiB, rack_uplink: 9975Mbit, endpoints: 4000, routes: 120000}
vms:
  - {group: web, count: 60, at: [r0], memory: 256MiB, tenant: shop, dirty: {rate: 5MB/s, pattern: zipf, working_set: 0.3, bytes_per_page: 256}}
  - {group: app, count: 15, at: [r0], memory: 512MiB, tenant: shop, dirty: {rate: 30MB/s, pattern: zipf, working_set: 0.4, bytes_per_page: 1024}}
  - group: gateway
    count: 9
    at: [r0]
    memory: 256MiB
    tenant: exchange
    dirty: {rate: 40MB/s, pattern: zipf, working_set: 0.1, bytes_per_page: 128}
    policy: {max_slowdown: 0}
  - group: db
    count: 3
    at: [r0]
    memory: 2GiB
    tenant: exchange
    dirty: {rate: 300MB/s, pattern: zipf, working_set: 0.5}
    policy: {max_slowdown: 0.2, spread: true}
  - group: cache
    count: 3
    at: [r0]
    memory: 256MiB
    tenant: shop
    dirty: {rate: 900MB/s, pattern: uniform, working_set: 0.8}
    policy: {max_slowdown: 0.3}
traffic:
  - {to: gateway, from: [r1], rate: 1500, skew: 1.1}
  - {to: db, from: [r1], rate: 600, skew: 1.1, size: 512}
  - {to: web, from: [r1], rate: 600, skew: 0.9}
steps:
  - {drain: r0, deadline: 80s}
  - power_off: r0
  - wait: 2s
limits: {wire_ratio: 1.3}
