# Silence against size: one VM of each size from 256 MiB to 16 GiB, there and back, written as big-vm's is.
# big-vm.yaml has 32 GiB. Needs about 50 GiB.
name: sizes
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 40GiB}
vms:
  - {group: quarter, count: 1, at: [r0h0], memory: 256MiB, dirty: {rate: 300MB/s, pattern: zipf, working_set: 0.5}}
  - {group: one, count: 1, at: [r0h0], memory: 1GiB, dirty: {rate: 300MB/s, pattern: zipf, working_set: 0.5}}
  - {group: four, count: 1, at: [r0h0], memory: 4GiB, dirty: {rate: 300MB/s, pattern: zipf, working_set: 0.5}}
  - {group: sixteen, count: 1, at: [r0h0], memory: 16GiB, dirty: {rate: 300MB/s, pattern: zipf, working_set: 0.5}}
traffic:
  - {to: quarter, from: [r1h1], rate: 1000}
  - {to: one, from: [r1h1], rate: 1000}
  - {to: four, from: [r1h1], rate: 1000}
  - {to: sixteen, from: [r1h1], rate: 1000}
steps:
  - {bounce: quarter-0, via: [r1h0, r0h0], moves: 4}
  - {bounce: one-0, via: [r1h0, r0h0], moves: 4}
  - {bounce: four-0, via: [r1h0, r0h0], moves: 4}
  - {bounce: sixteen-0, via: [r1h0, r0h0], moves: 2}
