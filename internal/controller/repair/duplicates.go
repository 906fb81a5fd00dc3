package repair

import (
	"fmt"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// auditDuplicates finds the hosts that hold two copies of one VM.
func (m *Mender) auditDuplicates() (wrong []*ferryv1.WrongRecord) {
	for _, h := range m.Fleet.Hosts("") {
		seen := map[string]bool{}
		for _, held := range h.Report.Copies {
			if seen[held.Vm] && !h.Report.Silent() {
				wrong = append(wrong, &ferryv1.WrongRecord{
					Vm: held.Vm, Problem: fmt.Sprintf("%s holds two copies of %s", h.Name, held.Vm),
					Remedy: `kill the hypervisor that the agent's log names as an older copy; if it names none, see "A keeper does not answer" in the runbook`,
				})
			}
			seen[held.Vm] = true
		}
	}
	return wrong
}
