package job

import (
	"slices"

	"github.com/tallowmere/ferry/internal/controller/jobs/maintenance"
)

// A rack is the hosts that stand in it now. Machines are added and replaced during a maintenance,
// and after a wipe of the store a rack's hosts register again one by one.

// holdNewHosts widens each maintenance that holds a rack to the hosts that have come to stand there.
func (s *State) holdNewHosts(v *View) {
	held := map[string][]*maintenance.Maintenance{}
	for _, m := range s.book.Live() {
		if !m.Held() {
			continue
		}
		held[m.Place] = append(held[m.Place], m)
		for _, name := range m.Hosts() {
			if h := v.Fleet[name]; h != nil && h.Used > 0 {
				m.NoteHostWithVMs(h.Host)
			}
		}
	}
	widened := false
	for name, h := range v.Fleet { // any order
		for _, m := range held[h.Rack] {
			if !m.Has(name) {
				m.AddHosts(name)
				widened = true
			}
		}
	}
	if widened {
		for _, j := range s.Live() {
			j.serve(j.maintenances)
		}
	}
}

// CoverNewHosts widens the Redraft of a drain to the hosts that are in each of its places now.
func (j *Job) CoverNewHosts(hostsOf map[string][]string) {
	j.hostsByPlace = hostsOf
	j.serve(j.maintenances)
}

// excludeNewHosts excludes the hosts that have come to stand in the racks which the job excludes.
func (j *Job) excludeNewHosts(v *View) {
	places := j.Order.GetExclude()
	if len(places) == 0 && j.HasPlace() {
		for _, m := range j.maintenances {
			places = slices.Concat(places, m.ExcludedPlaces())
		}
	}
	if len(places) == 0 {
		return
	}
	named := map[string]bool{}
	for _, place := range places {
		named[place] = true
	}
	excluded := slices.Clone(j.excluded) // readers share the old one
	for name, h := range v.Fleet {       // any order
		if named[h.Rack] {
			excluded = append(excluded, name)
		}
	}
	slices.Sort(excluded)
	if excluded = slices.Compact(excluded); !slices.Equal(excluded, j.excluded) {
		j.excluded, j.excludedAs = excluded, nil
	}
}
