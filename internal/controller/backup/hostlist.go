package backup

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
)

// maxRevocationBytes holds about 35,000 revocations, or 9,000 with the longest names. A thief with an
// operator's key can write more, and must not make the list larger than an agent's answer may be.
const maxRevocationBytes = 720 << 10

// Listable returns the revocations for which a List has room. The earliest come first.
func Listable(revoked pki.Revocations) pki.Revocations {
	holders := slices.SortedFunc(maps.Keys(revoked), func(a, b string) int { return cmp.Or(cmp.Compare(revoked[a], revoked[b]), cmp.Compare(a, b)) })
	listed, size := pki.Revocations{}, 0
	for _, holder := range holders {
		if size += len(holder) + 8; size <= maxRevocationBytes { // a generation is packed into 8 bytes
			listed[holder] = revoked[holder]
		}
	}
	return listed
}

// A List is a checkpoint, with its list of hosts. Every host keeps a signed List, so that the hosts
// are known for as long as any machine has its disk.
type List struct {
	recovery.Checkpoint

	// Revoked lets a wiped store get the revocations back. They are in the signed list because a
	// host's own word cannot revoke anybody.
	Revoked pki.Revocations `json:"revoked,omitempty"`

	packed *packedHosts // of Hosts, or nil
	since  int64        // the first edition that had these hosts and revocations
}

// HasHostsOf reports whether edition e has the same hosts and revocations as l. e must not be later
// than l's edition.
func (l List) HasHostsOf(e fleet.Edition) bool {
	return e.Founded == l.Edition.Founded && e.Number >= l.since
}

// Digest changes with the hosts, with the revocations, and with the authority that is to sign them.
func (l List) Digest(authority *pki.Authority) string {
	parts := []any{authority.Fingerprint(), l.packed.of(l.Hosts).digest}
	if len(l.Revoked) > 0 {
		parts = append(parts, l.Revoked)
	}
	text, _ := json.Marshal(parts) // of plain fields, so it cannot fail
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:])
}

// Sign returns the list as a host keeps it.
func (l List) Sign(authority *pki.Authority) (*agentv1.HostList, error) {
	hosts := l.packed.of(l.Hosts)
	l.Hosts = nil
	rest, _ := json.Marshal(l) // of plain fields, so it cannot fail
	body := append(pack(bytes.TrimSuffix(rest, []byte("}"))), hosts.tail...)
	signature, err := authority.SignHostList(body)
	return &agentv1.HostList{Edition: agentv1.EditionOf(l.Edition), Body: body, Signature: signature}, err
}

// OpenList reads what a host has shown. It fails unless the authority has signed that.
func OpenList(shown *agentv1.HostList, authority *pki.Authority) (l List, err error) {
	if err := authority.VerifyHostList(shown.GetBody(), shown.GetSignature()); err != nil {
		return l, err
	}
	text, err := gzip.NewReader(bytes.NewReader(shown.Body))
	if err == nil {
		err = json.NewDecoder(text).Decode(&l)
	}
	return l, err
}

// packedHosts caches the compressed hosts of a List, which are costly to pack and seldom change. A
// gzip reader joins consecutive streams, so the rest of the List is packed separately.
type packedHosts struct {
	hosts  []fleet.Host
	tail   []byte // the end of the List's JSON, in gzip
	digest [sha256.Size]byte
}

// of returns the packed form of hosts. It reuses p if p has the same hosts. p may be nil.
func (p *packedHosts) of(hosts []fleet.Host) *packedHosts {
	if p != nil && reflect.DeepEqual(p.hosts, hosts) { // at once, for the same slice
		return p
	}
	text, _ := json.Marshal(hosts) // of plain fields, so it cannot fail
	return &packedHosts{hosts, pack(fmt.Appendf(nil, `,"hosts":%s}`, text)), sha256.Sum256(text)}
}

func pack(text []byte) []byte {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write(text) // a buffer takes everything
	_ = packer.Close()
	return packed.Bytes()
}
