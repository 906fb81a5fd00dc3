# thin-reflectors with one reflector dead. The other must tell every endpoint of every move within 500 ms.
name: thin-reflectors-killed
fleet: {racks: 3, hosts_per_rack: 4, host_memory: 4GiB, rack_uplink: 20Gbit, endpoints: 4000, routes: 30000}
vms:
  - {group: web, count: 120, at: [r0], memory: 64MiB, tenant: shop, dirty: {rate: 1MB/s, pattern: zipf, working_set: 0.2}}
traffic:
  - {to: web, from: [r1, r2], rate: 8000, skew: 0.9}
steps:
  - wait: 2s
  - {drain: r0, deadline: 45s}
  - power_off: r0
  - wait: 2s
faults:
  - {when: {at: 1s}, do: slow, target: reflectors, rate: 50Mbit}
  - {when: {at: 1500ms}, do: kill, target: reflector}
