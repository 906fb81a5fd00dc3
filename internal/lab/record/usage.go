package record

import "time"

// A Usage is one reading of a machine's cores, all together, since it booted.
type Usage struct {
	At   time.Time `json:"at"`
	Part int       `json:"part,omitzero"`
	CoreTime
}

// CoreTime is in seconds, by what the cores did.
type CoreTime struct {
	Programs float64 `json:"programs"`
	Kernel   float64 `json:"kernel"`
	Packets  float64 `json:"packets"` // in interrupts
	Disk     float64 `json:"disk"`    // idle, while a thread waited for a disk
	Stolen   float64 `json:"stolen"`  // by the machine's own hypervisor
	Idle     float64 `json:"idle"`
}

// Plus adds so many times u.
func (t CoreTime) Plus(times float64, u CoreTime) CoreTime {
	return CoreTime{t.Programs + times*u.Programs, t.Kernel + times*u.Kernel, t.Packets + times*u.Packets, t.Disk + times*u.Disk, t.Stolen + times*u.Stolen, t.Idle + times*u.Idle}
}

// Busy is the time in which the cores could have done nothing more.
func (t CoreTime) Busy() float64 { return t.Programs + t.Kernel + t.Packets + t.Stolen }

// Total is all the time.
func (t CoreTime) Total() float64 { return t.Busy() + t.Disk + t.Idle }
