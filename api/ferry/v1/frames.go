package ferryv1

import "github.com/tallowmere/ferry/internal/fleet"

// FramesOf converts a fleet.Frames to its message. It returns nil for nil.
func FramesOf(f *fleet.Frames) *Frames {
	if f == nil {
		return nil
	}
	return &Frames{Dropped: f.Dropped, LongestWait: span(f.LongestWait)}
}

// Fleet undoes FramesOf, and returns zeros for nil.
func (f *Frames) Fleet() fleet.Frames {
	return fleet.Frames{Dropped: f.GetDropped(), LongestWait: f.GetLongestWait().AsDuration()}
}
