package ledger

import (
	"context"
	"slices"
)

// VersionKey names the document that holds the fleet's Version.
const VersionKey = "version"

// The formats of the records, oldest first. A ledger with no Version has the format of release
// 0.1.0, in which a VM's settings may be unsigned.
const (
	// SignedSettings means that every VM's policy and virtual IPs are signed.
	SignedSettings = iota + 1

	LatestFormat = SignedSettings
)

// A Version says how far the fleet's records have been migrated. It only ever rises.
type Version struct {
	Format int `json:"format"`

	// Hosts lists, sorted, the hosts whose own copies of the records have been migrated to Format.
	// The store accepts no older format from these hosts. Any other host may need the older format
	// to restore a VM's record.
	Hosts []string `json:"hosts"`
}

// ParseVersion decodes a Version. It returns the zero Version for a damaged document, so that the
// migration runs again.
func ParseVersion(document []byte) Version {
	v, err := decode[Version](VersionKey, document)
	if err != nil {
		return Version{}
	}
	return v
}

// Covers reports whether a host's copies of the records have been migrated.
func (v Version) Covers(host string) bool {
	_, listed := slices.BinarySearch(v.Hosts, host)
	return listed
}

// Merge returns the lowest version that is at least both v and other.
func (v Version) Merge(other Version) Version {
	switch {
	case v.Format > other.Format:
		return v
	case v.Format < other.Format:
		return other
	}
	return Version{v.Format, slices.Compact(slices.Sorted(slices.Values(slices.Concat(v.Hosts, other.Hosts))))}
}

// Version reads the fleet's version.
func (c *Client) Version(ctx context.Context) (Version, error) {
	document, err := c.Document(ctx, VersionKey)
	return ParseVersion(document), err
}

// RaiseVersion merges v into the fleet's version.
func (c *Client) RaiseVersion(ctx context.Context, v Version) error {
	if v.Format == 0 {
		return nil
	}
	return c.UpdateDocument(ctx, VersionKey, func(old []byte) ([]byte, error) { return encode(ParseVersion(old).Merge(v)), nil })
}
