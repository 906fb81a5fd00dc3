// Package simulation runs the controller's real code on a virtual clock, against models of the
// store, the agents and the reflectors, and checks its answers after every step.
//
// A seed draws a script of operators' commands and of faults, and fixes everything else too: the
// same seed always plays the same run. The models stand in for nothing that the lab tests. They
// are here to try a million orders of events that the lab cannot.
//
//	script, operator, faults    what a run does
//	orders, progress, holds,
//	homes, vms, events, settle  the rules that it checks, from docs/simulation.md
//	store, host, agent, move    the models, which network joins to the controllers
//	runtime, main               how a run is made repeatable, and how runs are shared among cores
//
// The rules have exceptions. A run passes although:
//
//   - safe: another drain takes a stopped VM's disk from a safe host, or an operator recovers a
//     VM there because that host falsely says that its VMs are in doubt.
//   - window: a grant arrives up to 500 ms after an operator has withdrawn it.
//   - holds: a restarted VM boots again on its own held host, because its destination has lost
//     its label.
//   - progress: a liar that has not reported holds up other hosts' drains, once both the store
//     and a controller have restarted. Or a drain gives up a VM, because a restored drive has an
//     old copy of its disk.
//   - outcome: a return is committed, and a stopped VM has stayed away because its home is held.
//   - spread, room: a VM of the group was booted on the destination in the last second before a
//     handover, or the store has been restored. Once a host has changed its rack or memory, room
//     and the spread over racks go unchecked.
//   - rollout: a rollout exceeds its budget after an operator has resumed it or reopened a rack,
//     or repeats a command when it is resumed after a restore. Or a rack has a VM when it reboots,
//     if its command had returned before. Every second rollout has HardReset, so a crash may pass
//     for its reboot.
package simulation
