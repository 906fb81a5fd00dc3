package libvirt

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
)

// This file writes and reads a History, and reads what an earlier release had in its place.

// A history of over maxPlainHistory images is compressed, to fit the 256 kB that describe a stopped domain's disks.
const maxPlainHistory, maxUnpackedHistory = 64, 16 << 20

type plainHistory History

type storedHistory struct {
	plainHistory
	Packed []byte `json:"packed,omitzero"` // in place of Images
}

// MarshalJSON implements json.Marshaler.
func (h History) MarshalJSON() ([]byte, error) {
	stored := storedHistory{plainHistory: plainHistory(h)}
	if len(h.Images) > maxPlainHistory {
		stored.Images, stored.Packed = nil, gzipJSON(h.Images)
	}
	return json.Marshal(stored)
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *History) UnmarshalJSON(text []byte) error {
	var stored storedHistory
	err := json.Unmarshal(text, &stored)
	if err == nil && stored.Packed != nil {
		err = gunzipJSON(stored.Packed, maxUnpackedHistory, &stored.Images)
	}
	*h = History(stored.plainHistory)
	return err
}

// gzipJSON is for a value of plain fields.
func gzipJSON(value any) []byte {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_ = json.NewEncoder(packer).Encode(value) // a buffer takes everything
	_ = packer.Close()
	return packed.Bytes()
}

func gunzipJSON(packed []byte, limit int64, into any) error {
	text, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return err
	}
	return json.NewDecoder(io.LimitReader(text, limit)).Decode(into)
}

// historyOfRelease is for a record that an earlier release wrote. That named the top images of
// former runs, unless one of those had switched images.
func historyOfRelease(last *lastImages, text []byte) History {
	var stored struct {
		Unswitched bool     `json:"unswitched"`
		Former     []string `json:"former"`
	}
	_ = json.Unmarshal(text, &stored) // as its caller has
	h := History{Whole: last.History.Whole || stored.Unswitched}.with(sight{disks: last.Disks, ended: last.Ended}, oldFilesOf(last.User))
	return h.withNames(stored.Former)
}

// KnownImages returns the history that came with an offer. An earlier release named the top images, if it knew them all.
func (o Origin) KnownImages() History {
	if len(o.EveryImage) > 0 {
		return History{Whole: true}.withNames(o.EveryImage)
	}
	return o.History
}

func (h History) withNames(names []string) History {
	for _, name := range names {
		if h.find(name) == nil {
			h.Images = append(h.Images, knownImage{layer: layer{Name: name}})
		}
	}
	return h
}
