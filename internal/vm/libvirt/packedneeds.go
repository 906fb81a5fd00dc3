package libvirt

import (
	"encoding/json"
	"regexp"
)

// This file fits the Needs of a domain with large definitions into what a controller passes on.

// Encode returns the needs as JSON. If that is too large it compresses them, and then leaves out what
// only a move hook reads. If that does not help it leaves the definitions out, for the move alone to check.
func (n Needs) Encode() []byte {
	text, _ := json.Marshal(n) // of plain fields, so it cannot fail
	if len(text) > maxNeedsBytes {
		text = n.packed()
	}
	if len(text) > maxNeedsBytes {
		n.Running, n.Persistent, n.Abridged = freeText.ReplaceAll(n.Running, nil), freeText.ReplaceAll(n.Persistent, nil), true
		text = n.packed()
	}
	if len(text) > maxNeedsBytes {
		text, _ = json.Marshal(n.WithoutDefinitions())
	}
	return text
}

// freeText matches a domain's own description and metadata, as the daemon indents them.
var freeText = regexp.MustCompile(`(?ms)^  <description>[^<]*</description>|^  <metadata>.*^  </metadata>`)

// WithoutDefinitions returns the needs that a dry run can check without them.
func (n Needs) WithoutDefinitions() Needs {
	n.Running, n.Persistent, n.Origin = nil, nil, Origin{}
	return n
}

func (n Needs) packed() []byte {
	packed := gzipJSON(n)
	n = n.WithoutDefinitions()
	n.Packed = packed
	text, _ := json.Marshal(n)
	return text
}

// DecodeNeeds reads what Encode has written.
func DecodeNeeds(text []byte) (Needs, error) {
	var sent, whole Needs
	if err := json.Unmarshal(text, &sent); err != nil || sent.Packed == nil {
		return sent, err
	}
	err := gunzipJSON(sent.Packed, maxUnpackedNeeds, &whole)
	return whole, err
}
