# The kinds of VM in rack-slice, but only nine of them behind a thin uplink, so that it fits three cores.
# Play it with and without --modelled to see the error of modelled hosts. Wire bound 24.7 s.
name: small-slice
fleet: {racks: 3, hosts_per_rack: 2, host_memory: 4GiB, host_link: 1Gbit, rack_uplink: 500Mbit}
vms:
  - {group: web, count: 4, at: [r0], memory: 128MiB, tenant: shop, dirty: {rate: 1MB/s, pattern: zipf, working_set: 0.3, bytes_per_page: 256}}
  - {group: app, count: 1, at: [r0], memory: 256MiB, tenant: shop, dirty: {rate: 5MB/s, pattern: zipf, working_set: 0.4, bytes_per_page: 1024}}
  - group: gateway
    at: [r0]
    memory: 128MiB
    tenant: exchange
    dirty: {rate: 7MB/s, pattern: zipf, working_set: 0.1, bytes_per_page: 128}
    policy: {max_slowdown: 0}
  - group: db
    count: 2
    at: [r0]
    memory: 256MiB
    tenant: exchange
    dirty: {rate: 12MB/s, pattern: zipf, working_set: 0.5}
    policy: {max_slowdown: 0.2, spread: true}
  - group: cache
    at: [r0]
    memory: 64MiB
    tenant: shop
    dirty: {rate: 45MB/s, pattern: uniform, working_set: 0.8}
    policy: {max_slowdown: 0.3}
steps:
  - {drain: r0, deadline: 80s}
