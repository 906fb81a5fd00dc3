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
package simulation
