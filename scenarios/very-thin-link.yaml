# One route to 500 endpoints takes a reflector's 2 Mb/s almost half a second, and a VM could leave in 20 ms.
# No route may wait behind another move's, so the drain has to hand over one VM at a time.
name: very-thin-link
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, endpoints: 500}
vms: [{group: web, count: 24, at: [r0], memory: 16MiB}]
steps: [{wait: 2s}, {drain: r0, deadline: 3m}, {power_off: r0}]
faults: [{when: {at: 0s}, do: slow, target: reflectors, rate: 2Mbit}]
