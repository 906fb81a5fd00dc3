package record

import (
	"slices"
	"strings"
)

// checkClaims follows each acknowledged change until an operator undid it. A store that
// loses its disks may forget the change (P64), but a place stays empty until it has.
func (j *judge) checkClaims() {
	for _, k := range j.Claims {
		j.Counts["acknowledged changes followed"]++
		span := Span{k.From, min(k.To, j.To)}
		for _, f := range j.faultsOn("", k.By.From, span.To) {
			if f.Forgets {
				span.To = min(span.To, f.From)
			}
		}
		if span.To < span.From {
			continue
		}
		j.checkNothingRan(k, span)
		for _, c := range j.Commands[k.By.ID:] {
			if c.Exit == 0 && c.From > span.From && c.To < span.To && len(c.Args) == 2 {
				j.checkStillListed(k, c)
			}
		}
	}
}

func (j *judge) checkNothingRan(k *Claim, span Span) {
	promise := map[ClaimKind]string{Stopped: "P45", Deleted: "P46", Drained: "P40", Safe: "P42"}[k.Kind]
	for _, v := range j.VMs {
		var r *Run
		switch {
		case (k.Kind == Stopped || k.Kind == Deleted) && k.Subject == v.Name && span.From+0.05 < span.To:
			r = j.ranOn(v.Name, "", span.From+0.05, span.To)
		case k.Kind == Drained || k.Kind == Safe:
			r = j.ranOn(v.Name, k.Subject, span.From, span.To)
		}
		if r != nil {
			j.broken(promise, span.From, "after %v said %s, %s ran on %s from %v to %v", k.By, k.Kind, v.Name, r.Host, r.From, r.To)
		}
	}
}

func (j *judge) checkStillListed(k *Claim, c *Command) {
	switch {
	case c.Verb() == "vm list" && slices.Contains([]ClaimKind{Exists, Deleted, Stopped, Policy}, k.Kind):
		j.Counts["acknowledged changes seen again"]++
		var row ListedVM
		for _, listed := range Decode[[]ListedVM](c) {
			if listed.Name == k.Subject {
				row = listed
			}
		}
		if !j.bearsOut(row, k, c) {
			j.broken("P63", c.To, "%v was acknowledged, and %v shows %+v", k.By, c, row)
		}
	case c.Verb() == "host list" && (k.Kind == Cordoned || k.Kind == Held):
		j.Counts["acknowledged changes seen again"]++
		for _, h := range Decode[[]ListedHost](c) {
			held := slices.ContainsFunc(h.Holds, func(hold Hold) bool {
				return hold.Place == k.Subject && (hold.Maintenance == "") == (k.Kind == Cordoned)
			})
			if strings.HasPrefix(h.Name, k.Subject) && !held {
				j.broken("P55", c.To, "%v was acknowledged, and %v shows the host open: %+v", k.By, c, h)
			}
		}
	}
}

// bearsOut reports whether a VM's row, which is empty if the VM was not listed, agrees with a claim.
func (j *judge) bearsOut(row ListedVM, k *Claim, c *Command) bool {
	if row.Name == "" {
		return k.Kind != Exists
	}
	switch k.Kind {
	case Deleted:
		return false
	case Stopped:
		return row.State == "stopped" || row.State == "unknown" || j.asked(k.Subject, k.From, c.To, "vm delete") != nil
	case Policy:
		return row.Policy.MaxSilence == k.Value
	}
	return true
}
