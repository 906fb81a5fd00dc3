package enroll

import (
	"encoding/base64"
	"errors"
	"net/netip"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/pki"
)

// A Token is all that a new machine needs in order to join: whom to ask, how to
// know that it is them, and a secret to show them.
type Token struct {
	Role        pki.Role
	Name        string // empty if the holder chooses
	Controllers []netip.Addr
	Authority   pki.Fingerprint
	Secret      string

	// Cluster differs from Authority once the authority has been rotated.
	Cluster pki.Fingerprint
}

// String is one word that a shell leaves alone.
func (t Token) String() string {
	fingerprints := t.Authority[:]
	if t.Cluster != t.Authority {
		fingerprints = slices.Concat(fingerprints, t.Cluster[:])
	}
	authority := base64.RawURLEncoding.EncodeToString(fingerprints)
	return strings.Join([]string{"ferry", string(t.Role), t.Name, daemon.Addrs(t.Controllers).String(), authority, t.Secret}, ":")
}

// ParseToken reads what String wrote.
func ParseToken(text string) (Token, error) {
	bad := errors.New("that is not a whole token; copy all that `ferry token` prints")
	fields := strings.Split(strings.TrimSpace(text), ":")
	if len(fields) != 6 || fields[0] != "ferry" || fields[5] == "" {
		return Token{}, bad
	}
	t := Token{Role: pki.Role(fields[1]), Name: fields[2], Secret: fields[5]}
	authority, err := base64.RawURLEncoding.DecodeString(fields[4])
	size := len(t.Authority)
	if err != nil || len(authority) != size && len(authority) != 2*size || !t.Role.Known() || (*daemon.Addrs)(&t.Controllers).Set(fields[3]) != nil {
		return Token{}, bad
	}
	t.Authority, t.Cluster = pki.Fingerprint(authority), pki.Fingerprint(authority[len(authority)-size:])
	return t, nil
}
