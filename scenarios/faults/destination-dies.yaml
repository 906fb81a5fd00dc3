# The destination loses power when it holds every byte, before it has committed.
# Twenty times, each to a VM of its own. None may be silent for 50 ms, and all must answer afterwards.
name: destination-dies
fleet: {racks: 2, hosts_per_rack: 20, host_memory: 4GiB}
vms:
  - {group: db, count: 20, at: [r0h0], memory: 128MiB, dirty: {rate: 20MB/s, pattern: zipf, working_set: 0.5}}
traffic:
  - {to: db, from: [r0h1], rate: 10000}
steps:
  - {at: 0s, move: db-0, to: r1h0, deadline: 10s, expect: aborted}
  - {at: 1.5s, move: db-1, to: r1h1, deadline: 10s, expect: aborted}
  - {at: 3s, move: db-2, to: r1h2, deadline: 10s, expect: aborted}
  - {at: 4.5s, move: db-3, to: r1h3, deadline: 10s, expect: aborted}
  - {at: 6s, move: db-4, to: r1h4, deadline: 10s, expect: aborted}
  - {at: 7.5s, move: db-5, to: r1h5, deadline: 10s, expect: aborted}
  - {at: 9s, move: db-6, to: r1h6, deadline: 10s, expect: aborted}
  - {at: 10.5s, move: db-7, to: r1h7, deadline: 10s, expect: aborted}
  - {at: 12s, move: db-8, to: r1h8, deadline: 10s, expect: aborted}
  - {at: 13.5s, move: db-9, to: r1h9, deadline: 10s, expect: aborted}
  - {at: 15s, move: db-10, to: r1h10, deadline: 10s, expect: aborted}
  - {at: 16.5s, move: db-11, to: r1h11, deadline: 10s, expect: aborted}
  - {at: 18s, move: db-12, to: r1h12, deadline: 10s, expect: aborted}
  - {at: 19.5s, move: db-13, to: r1h13, deadline: 10s, expect: aborted}
  - {at: 21s, move: db-14, to: r1h14, deadline: 10s, expect: aborted}
  - {at: 22.5s, move: db-15, to: r1h15, deadline: 10s, expect: aborted}
  - {at: 24s, move: db-16, to: r1h16, deadline: 10s, expect: aborted}
  - {at: 25.5s, move: db-17, to: r1h17, deadline: 10s, expect: aborted}
  - {at: 27s, move: db-18, to: r1h18, deadline: 10s, expect: aborted}
  - {at: 28.5s, move: db-19, to: r1h19, deadline: 10s, expect: aborted}
faults:
  - {when: {vm: db-0, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-1, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-2, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-3, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-4, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-5, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-6, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-7, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-8, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-9, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-10, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-11, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-12, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-13, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-14, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-15, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-16, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-17, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-18, phase: transferred}, do: crash, target: destination}
  - {when: {vm: db-19, phase: transferred}, do: crash, target: destination}
