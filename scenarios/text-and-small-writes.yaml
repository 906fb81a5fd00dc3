# Memory that need not travel whole, on a thin link: one VM is mostly text, and the other rewrites
# a little of every page at three quarters of the link's rate. Each step's wire bound is 1.1 s.
name: text-and-small-writes
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, host_link: 1Gbit}
vms:
  - {group: text, count: 1, at: [r0h0], memory: 128MiB, fill: {text: 0.8}, dirty: {rate: 5MB/s, pattern: zipf}}
  - {group: counters, count: 1, at: [r0h0], memory: 128MiB, dirty: {rate: 90MB/s, pattern: uniform, bytes_per_page: 128}, policy: {max_slowdown: 0}}
traffic:
  - {to: text, from: [r1h1], rate: 500}
  - {to: counters, from: [r1h1], rate: 500}
steps:
  - {move: text-0, to: r1h0, deadline: 20s}
  - {move: counters-0, to: r1h0, deadline: 20s}
