package fleet

// Abilities are what Ferry can do with the VMs of one hypervisor. The controller and the agents
// decide by these, and never by a hypervisor's name.
type Abilities struct {
	// Engine copies the VM in a move. It is empty if the VM cannot move.
	Engine Engine

	// Boots means that Ferry starts and stops the VM. Otherwise Ferry only follows what its owner does.
	Boots bool

	// Machine means that the VM has a CPU model and devices. Not every host can run such a VM, and
	// saving its devices adds to the silence of a move.
	Machine bool
}

// An Engine is a way to copy a running VM to another host.
type Engine string

const (
	// PageEngine is Ferry's own, which reads and tracks the VM's memory from outside its hypervisor.
	PageEngine Engine = "ferry"

	// StreamEngine uses QEMU's migration stream. Ferry reads the stream as a dirty log if it can,
	// and otherwise carries the stream unchanged.
	StreamEngine Engine = "qemu"
)

var abilities = map[Hypervisor]Abilities{
	Standin:  {Engine: PageEngine, Boots: true},
	QEMU:     {Engine: PageEngine, Boots: true, Machine: true},
	Libvirt:  {Engine: StreamEngine, Machine: true},
	External: {},
}

// Abilities returns the zero value for a hypervisor that this version of Ferry does not know.
func (h Hypervisor) Abilities() Abilities { return abilities[h] }

// Moves reports whether the VM can be moved at all.
func (a Abilities) Moves() bool { return a.Engine != "" }
