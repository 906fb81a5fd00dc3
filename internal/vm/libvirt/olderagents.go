package libvirt

import "slices"

// This file makes an agent of 0.2.0 refuse a domain whose Origin has a part that it would drop. Every
// kind of arrival there, and its dry run, checks the paths of Images, and quotes one that is not absolute.

var tooNew = File{Path: "its snapshots, checkpoints or pause, for which this host's agent must be upgraded"}

// barOlderAgents follows each change of Records or Stopped.
func (o *Origin) barOlderAgents() {
	if o.Images = o.realImages(); !o.Records.IsZero() || o.Stopped != "" {
		o.Images = append(o.Images, tooNew)
	}
}

func (o Origin) realImages() []File {
	return slices.DeleteFunc(slices.Clone(o.Images), func(f File) bool { return f == tooNew })
}
