package fleet

import "time"

// A Fence records that Ferry has set out to fence a host with no operator's order.
type Fence struct {
	Host string    `json:"host"`
	For  string    `json:"for"` // the drain or the rollout that the host held up
	At   time.Time `json:"at"`

	// Cut means that the host had power, Off that it has been fenced, and Done that its VMs run elsewhere
	// or that it has answered since.
	Cut  bool `json:"cut,omitzero"`
	Off  bool `json:"off,omitzero"`
	Done bool `json:"done,omitzero"`
}
