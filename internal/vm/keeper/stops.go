package keeper

import (
	"errors"
	"slices"
)

// Stops is every place that may have a VM's StopNote. The first is on the host's disk. If that has
// failed or has no room, the keepers' own directory takes the note, and keeps it for as long as the host is up.
type Stops []StopNotes

// Stops returns where the host's keepers leave their notes.
func (c Config) Stops() Stops { return Stops{c.StopNotes, StopNotes(c.Dir)} }

func (k *keeper) noteStop() (err error) {
	for _, dir := range (Config{Dir: k.machine.Dir, StopNotes: k.order.StopNotes}).Stops() {
		failed := dir.Write(StopNote{k.machine.Spec, k.gate.label})
		if failed == nil {
			return nil
		}
		err = errors.Join(err, failed)
	}
	return err
}

// VMs names the VMs that have a note.
func (s Stops) VMs() (names []string) {
	for _, dir := range s {
		names = append(names, dir.VMs()...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Read returns a VM's note, and reports whether there is one that can be read.
func (s Stops) Read(vm string) (note StopNote, found bool) {
	for _, dir := range s {
		if note, found = dir.Read(vm); found {
			break
		}
	}
	return note, found
}

// Remove removes a VM's note, if it has one.
func (s Stops) Remove(vm string) (err error) {
	for _, dir := range s {
		err = errors.Join(err, dir.Remove(vm))
	}
	return err
}
