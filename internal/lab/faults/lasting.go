package faults

import (
	"fmt"
	"slices"

	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// A lasting fault has no `for`, and so is still in force when the scenario is over.

// A hidingFault is a lasting one that cuts nodes off from everybody, or freezes
// their VMs. However well Ferry works, no VM there can answer while it lasts.
type hidingFault struct {
	scenario.Fault
	nodes []string
	undo  func() error
}

func (in *Injector) noteLasting(fault scenario.Fault, nodes []string, e effect) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if fault.Do == scenario.FreezeAll || fault.Do == scenario.Cut && fault.From == "" {
		in.hiding = append(in.hiding, hidingFault{fault, nodes, e.undo})
	}
}

// StillStruck names the nodes on which a fault is still in force.
func (in *Injector) StillStruck() (nodes []string) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for name, count := range in.struck {
		if count > 0 {
			nodes = append(nodes, name)
		}
	}
	return nodes
}

// Reveal undoes the faults that hide any of the hosts, now that the scenario is over,
// and returns their nodes. The record still has those faults as lasting, so that they
// excuse the time that the fleet takes to get over them.
func (in *Injector) Reveal(hosts []string) (nodes []string, err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, fault := range in.hiding {
		if !slices.ContainsFunc(fault.nodes, func(node string) bool { return slices.Contains(hosts, node) }) {
			continue
		}
		in.bed.Progress.Printf("the scenario is over; undoing %v, so that the VMs there can be asked", fault.Fault)
		if err := fault.undo(); err != nil {
			return nil, fmt.Errorf("undo the fault on line %d, %v: %w", fault.Line, fault.Fault, err)
		}
		nodes = append(nodes, fault.nodes...)
	}
	return nodes, nil
}
