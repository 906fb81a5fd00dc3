package libvirt

import (
	"fmt"
	"slices"
)

// Obstacles joins the refusals of several checks into one error, so that an operator learns of
// them all at once. It leaves out nil errors and repeats, and returns nil if none is left.
func Obstacles(refusals ...error) error {
	var all obstacles
	for _, refusal := range refusals {
		several, isSeveral := refusal.(obstacles)
		if !isSeveral && refusal != nil {
			several = obstacles{refusal}
		}
		for _, one := range several {
			if !slices.ContainsFunc(all, func(known error) bool { return known.Error() == one.Error() }) {
				all = append(all, one)
			}
		}
	}
	switch len(all) {
	case 0:
		return nil
	case 1:
		return all[0]
	}
	return all
}

type obstacles []error

// Error is one numbered line, since each obstacle has its own cure after a semicolon. It only counts
// those that do not fit.
func (o obstacles) Error() string {
	text := fmt.Sprint("(1) ", o[0])
	for i := 1; i < len(o); i++ {
		next := fmt.Sprintf("; (%d) %v", i+1, o[i])
		if len(text)+len(next) > maxObstaclesText {
			return fmt.Sprintf("%s; and %d more", text, len(o)-i)
		}
		text += next
	}
	return text
}

func (o obstacles) Unwrap() []error { return o }
