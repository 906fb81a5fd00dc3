package libvirt

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
)

// This file fits the Needs of a domain with large definitions into what a controller passes on.

// Encode returns the needs as JSON. If that is too large it compresses them, and if that does not
// help it leaves the definitions out, for the move alone to check.
func (n Needs) Encode() []byte {
	whole, _ := json.Marshal(n) // of plain fields, so it cannot fail
	if len(whole) <= maxNeedsBytes {
		return whole
	}
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write(whole) // a Buffer does not fail
	_ = packer.Close()
	n.Running, n.Persistent, n.Origin, n.Packed = nil, nil, Origin{}, packed.Bytes()
	text, _ := json.Marshal(n)
	if len(text) > maxNeedsBytes {
		n.Packed = nil
		text, _ = json.Marshal(n)
	}
	return text
}

// DecodeNeeds reads what Encode has written.
func DecodeNeeds(text []byte) (Needs, error) {
	var sent, whole Needs
	if err := json.Unmarshal(text, &sent); err != nil || sent.Packed == nil {
		return sent, err
	}
	unpacker, err := gzip.NewReader(bytes.NewReader(sent.Packed))
	if err == nil {
		err = json.NewDecoder(io.LimitReader(unpacker, maxUnpackedNeeds)).Decode(&whole)
	}
	return whole, err
}
