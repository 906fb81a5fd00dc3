package fleet

import (
	"encoding/json"
	"iter"
)

// A Domain is what the ledger knows of a VM that libvirt runs. Its definition stays with libvirt.
//
// The VM's own NIC is the first of its interfaces that is on a tenant's network. If none is, that
// NIC has only a made-up MAC, which tells the VM from another of the same name.
type Domain struct {
	UUID string `json:"uuid"`

	// More are its other interfaces on tenants' networks.
	More Attachments `json:"more,omitzero"`

	// Bridged counts the interfaces that stay on the operator's own networks. Ferry announces no route for them.
	Bridged int `json:"bridged,omitzero"`
}

// An Attachment is one interface on a tenant's network.
type Attachment struct {
	Tenant string `json:"tenant"`
	NIC
}

// Attachments is a list of them, as JSON. Unlike a slice it can be compared, and unlike an array
// it takes no room in the VMs that have one interface.
type Attachments string

// AttachmentsOf lists attachments, in the order given.
func AttachmentsOf(all ...Attachment) Attachments {
	if len(all) == 0 {
		return ""
	}
	text, _ := json.Marshal(all) // of plain fields, so it cannot fail
	return Attachments(text)
}

// All returns the attachments.
func (a Attachments) All() (all []Attachment) {
	if a != "" {
		_ = json.Unmarshal([]byte(a), &all) // AttachmentsOf wrote it
	}
	return all
}

// MarshalJSON writes a list.
func (a Attachments) MarshalJSON() ([]byte, error) { return json.Marshal(a.All()) }

// UnmarshalJSON reads what MarshalJSON writes.
func (a *Attachments) UnmarshalJSON(text []byte) error {
	var all []Attachment
	err := json.Unmarshal(text, &all)
	*a = AttachmentsOf(all...)
	return err
}

// Attached reports whether the VM is on any tenant's network. Only a domain may not be.
func (s Spec) Attached() bool { return s.Hypervisor != Libvirt || s.VNI != 0 }

// PerNIC yields the VM as each of its tenants' networks sees it: with that tenant and that NIC.
// Every such NIC has a route of its own, at the VM's sequence. Virtual addresses belong to the first.
func (s Spec) PerNIC() iter.Seq[Spec] {
	return func(yield func(Spec) bool) {
		if !s.Attached() || !yield(s) {
			return
		}
		for _, more := range s.Domain.More.All() {
			seen := s
			seen.Tenant = more.Tenant
			seen.NIC = more.NIC
			seen.Virtual = ""
			if !yield(seen) {
				return
			}
		}
	}
}

// NICs returns those of PerNIC.
func (s Spec) NICs() (nics []NIC) {
	for seen := range s.PerNIC() {
		nics = append(nics, seen.NIC)
	}
	return nics
}

// Identities returns the NICs for which the VM leaves tombstones when it is deleted. A new VM's
// sequence must be above any tombstones of these NICs.
func (s Spec) Identities() []NIC {
	if !s.Attached() {
		return []NIC{s.NIC}
	}
	return s.NICs()
}

// MayHaveDisk reports whether the VM may write to storage that outlasts it. A domain can be given a disk at any time.
func (s Spec) MayHaveDisk() bool { return s.Guest.Disk != "" || s.Hypervisor == Libvirt }

// DisksID returns the id by which the labels of local disks refer to this VM's disks. It is empty
// unless the VM has run with a disk, or may have.
func (s Spec) DisksID() string { return string(s.Guest.DiskID) + s.Domain.UUID }
