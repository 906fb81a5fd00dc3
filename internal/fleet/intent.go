package fleet

// An Intent is a host's word that libvirt was about to change one of its domains. The ledger has
// the last one for each domain, and a saved definition has the one that it is known to include.
type Intent struct {
	// Edit is a new random token before each change. Switch is one before each that may give the guest another image.
	Edit   string `json:"edit,omitzero"`
	Switch string `json:"switch,omitzero"`

	// Version is the host's hash of the domain's files. In the ledger it is zero until libvirt has answered.
	Version uint64 `json:"version,omitzero"`
}

// Lacks reports what a definition that was saved with this intent may lack, given the ledger's.
func (saved Intent) Lacks(last Intent) (anEdit, aSwitch bool) {
	if last == (Intent{}) || last.Version != 0 && last.Version == saved.Version {
		return false, false // nothing was changed, or the changes have left the domain as it was saved
	}
	return saved.Edit != last.Edit, saved.Switch != last.Switch
}
