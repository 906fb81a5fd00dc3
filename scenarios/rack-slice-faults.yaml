# rack-slice, and in mid-drain a destination loses power, the store's leader is killed, and so is the leading
# controller. It must still drain. Wire bound 27.8 s. Needs about 32 cores and 110 GiB.
name: rack-slice-faults
fleet: {racks: 4, hosts_per_rack: 4, host_memory: 16GiB, rack_uplink: 13Gbit, endpoints: 4000, routes: 120000}
vms:
  - {group: web, count: 80, at: [r0], memory: 256MiB, tenant: shop, dirty: {rate: 5MB/s, pattern: zipf, working_set: 0.3, bytes_per_page: 256}}
  - {group: app, count: 20, at: [r0], memory: 512MiB, tenant: shop, dirty: {rate: 30MB/s, pattern: zipf, working_set: 0.4, bytes_per_page: 1024}}
  - group: gateway
    count: 12
    at: [r0]
    memory: 256MiB
    tenant: exchange
    dirty: {rate: 40MB/s, pattern: zipf, working_set: 0.1, bytes_per_page: 128}
    policy: {max_slowdown: 0}
  - group: db
    count: 4
    at: [r0]
    memory: 2GiB
    tenant: exchange
    dirty: {rate: 300MB/s, pattern: zipf, working_set: 0.5}
    policy: {max_slowdown: 0.2, spread: true}
  - group: cache
    count: 4
    at: [r0]
    memory: 256MiB
    tenant: shop
    dirty: {rate: 900MB/s, pattern: uniform, working_set: 0.8}
    policy: {max_slowdown: 0.3}
traffic:
  - {to: gateway, from: [r2, r3], rate: 20000, skew: 1.1}
  - {to: db, from: [r1, r3], rate: 8000, skew: 1.1, size: 512}
  - {to: web, from: [r1, r2], rate: 8000, skew: 0.9}
steps:
  - {drain: r0, deadline: 80s}
faults:
  - {when: {vm: any, phase: copying, nth: 20}, do: crash, target: destination}
  - {when: {at: 14s}, do: kill, target: store-leader}
  - {when: {at: 20s}, do: kill, target: controller}
limits: {wire_ratio: 1.6}
