// Package evpn reads and writes the BGP messages that carry VMs' locations.
//
// A route is an EVPN type-2 route with the MAC Mobility community, as RFC 7432
// and RFC 8365 have it, so any EVPN speaker can read it. GoBGP's codec handles
// the messages that open and close a session. Updates are handled here, without
// allocating, because every endpoint reads every one; they are fuzzed against
// GoBGP. No input makes the package panic. It does no I/O.
package evpn

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
)

// AS is the autonomous system of Ferry's own nodes. All BGP is internal, so towards a third party
// a reflector is in that party's AS.
const AS = 64512

// Port is where BGP is spoken without TLS.
const Port = bgp.BGP_PORT

// Sizes of a message, from RFC 4271, section 4.1.
const (
	HeaderSize = 19
	MaxSize    = 4096
	marker     = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"
)

// A Type is a kind of message. Ferry adds some of its own: see Catchup.
type Type uint8

const (
	Open         Type = bgp.BGP_MSG_OPEN
	Update       Type = bgp.BGP_MSG_UPDATE
	Notification Type = bgp.BGP_MSG_NOTIFICATION
	Keepalive    Type = bgp.BGP_MSG_KEEPALIVE
	RouteRefresh Type = bgp.BGP_MSG_ROUTE_REFRESH
)

// A Message is one BGP message without its header.
type Message struct {
	Type Type
	Body []byte
}

// Next takes the first message off a stream. If the stream does not hold all of
// it yet, size is zero.
func Next(stream []byte) (m Message, size int, err error) {
	if len(stream) < HeaderSize {
		return m, 0, nil
	}
	size = int(binary.BigEndian.Uint16(stream[len(marker):]))
	switch {
	case string(stream[:len(marker)]) != marker:
		return m, 0, &Error{bgp.BGP_ERROR_MESSAGE_HEADER_ERROR, bgp.BGP_ERROR_SUB_CONNECTION_NOT_SYNCHRONIZED, "this is not BGP"}
	case size < HeaderSize || size > MaxSize:
		return m, 0, &Error{bgp.BGP_ERROR_MESSAGE_HEADER_ERROR, bgp.BGP_ERROR_SUB_BAD_MESSAGE_LENGTH, fmt.Sprintf("a message of %d bytes", size)}
	case size > len(stream):
		return m, 0, nil
	}
	return Message{Type(stream[HeaderSize-1]), stream[HeaderSize:size]}, size, nil
}

// Cut returns as many whole messages from the front of a well-formed stream as
// fit in limit bytes.
func Cut(stream []byte, limit int) []byte {
	if len(stream) <= limit {
		return stream
	}
	for end := 0; ; {
		next := end + int(binary.BigEndian.Uint16(stream[end+len(marker):]))
		if next > limit {
			return stream[:end]
		}
		end = next
	}
}

func appendHeader(b []byte, t Type, bodySize int) []byte {
	b = binary.BigEndian.AppendUint16(append(b, marker...), uint16(HeaderSize+bodySize))
	return append(b, byte(t))
}

// AppendKeepalive appends a KEEPALIVE.
func AppendKeepalive(b []byte) []byte { return appendHeader(b, Keepalive, 0) }

// A Speaker is what one end of a session says of itself in its OPEN.
type Speaker struct {
	ID   netip.Addr
	Hold time.Duration // in whole seconds

	// Ferry means that it knows Ferry's own messages, and that no route can make
	// its table go back.
	Ferry bool

	// Standby means that an endpoint counts on another reflector for the first
	// copy of each route, so this one should serve others before it.
	Standby bool

	AS uint32 // AppendOpen takes zero for the constant AS
}

// ferryCapability is from the range that RFC 8810 sets aside for experiments.
// Its value is ferryMagic, which names the version, a byte for Standby, and a 1. That
// tells a reflector of the previous release that the endpoint answers Recompare.
const (
	ferryCapability = 239
	ferryMagic      = "ferry1"
)

// AppendOpen appends the OPEN of s.
func AppendOpen(b []byte, s Speaker) ([]byte, error) {
	as := cmp.Or(s.AS, AS)
	capabilities := []bgp.ParameterCapabilityInterface{
		bgp.NewCapMultiProtocol(bgp.RF_EVPN),
		bgp.NewCapFourOctetASNumber(as),
		bgp.NewCapRouteRefresh(),
		bgp.NewCapGracefulRestart(false, false, 0, nil), // with no families, it only asks for End-of-RIB
	}
	if s.Ferry {
		value := append([]byte(ferryMagic), 0, 1)
		if s.Standby {
			value[len(ferryMagic)] = 1
		}
		capabilities = append(capabilities, bgp.NewCapUnknown(ferryCapability, value))
	}
	hold := uint16(min(s.Hold/time.Second, math.MaxUint16))
	if as > math.MaxUint16 {
		as = bgp.AS_TRANS
	}
	open, err := bgp.NewBGPOpenMessage(uint16(as), hold, s.ID, []bgp.OptionParameterInterface{bgp.NewOptionParameterCapability(capabilities)})
	if err != nil {
		return nil, fmt.Errorf("use %s as a BGP identifier: %w", s.ID, err)
	}
	encoded, err := open.Serialize()
	return append(b, encoded...), err
}

// DecodeOpen reads an OPEN, and refuses a speaker that Ferry cannot work with.
func DecodeOpen(body []byte) (Speaker, error) {
	refuse := func(subcode uint8, why string, args ...any) (Speaker, error) {
		return Speaker{}, &Error{bgp.BGP_ERROR_OPEN_MESSAGE_ERROR, subcode, fmt.Sprintf(why, args...)}
	}
	var open bgp.BGPOpen
	if err := open.DecodeFromBytes(body); err != nil {
		return refuse(0, "%v", err)
	}
	s := Speaker{ID: open.ID, Hold: time.Duration(open.HoldTime) * time.Second, AS: uint32(open.MyAS)}
	speaksEVPN := false
	for _, capability := range capabilitiesOf(&open) {
		switch c := capability.(type) {
		case *bgp.CapMultiProtocol:
			speaksEVPN = speaksEVPN || c.CapValue == bgp.RF_EVPN
		case *bgp.CapFourOctetASNumber:
			s.AS = c.CapValue
		case *bgp.CapUnknown:
			if n := len(ferryMagic); c.CapCode == ferryCapability && len(c.CapValue) > n && string(c.CapValue[:n]) == ferryMagic {
				s.Ferry, s.Standby = true, c.CapValue[n] != 0
			}
		}
	}
	switch {
	case open.Version != 4:
		return refuse(bgp.BGP_ERROR_SUB_UNSUPPORTED_VERSION_NUMBER, "the peer speaks BGP version %d", open.Version)
	case s.AS == 0 || s.AS == bgp.AS_TRANS:
		return refuse(bgp.BGP_ERROR_SUB_BAD_PEER_AS, "the peer is in AS %d, which is reserved; put it in another", s.AS)
	case open.HoldTime < 3:
		return refuse(bgp.BGP_ERROR_SUB_UNACCEPTABLE_HOLD_TIME, "the peer's hold time is %s; give it 3s or more", s.Hold)
	case !speaksEVPN:
		return refuse(bgp.BGP_ERROR_SUB_UNSUPPORTED_CAPABILITY, "the peer does not offer EVPN; activate its l2vpn evpn address family")
	}
	return s, nil
}

func capabilitiesOf(open *bgp.BGPOpen) []bgp.ParameterCapabilityInterface {
	var all []bgp.ParameterCapabilityInterface
	for _, parameter := range open.OptParams {
		if p, ok := parameter.(*bgp.OptionParameterCapability); ok {
			all = append(all, p.Capability...)
		}
	}
	return all
}

// An Error is a reason to end a session, with the codes that a NOTIFICATION
// gives for it.
type Error struct {
	Code, Subcode uint8
	Why           string
}

func (e *Error) Error() string { return e.Why }

// Errors that arise outside this package.
var (
	ErrOutOfTurn = &Error{bgp.BGP_ERROR_FSM_ERROR, 0, "a message came out of turn"}
	ErrSilent    = &Error{bgp.BGP_ERROR_HOLD_TIMER_EXPIRED, 0, "the peer was silent for its hold time"}
)

// Rejected is the Error that turns a peer away.
func Rejected(why string, args ...any) error {
	return &Error{bgp.BGP_ERROR_CEASE, bgp.BGP_ERROR_SUB_CONNECTION_REJECTED, fmt.Sprintf(why, args...)}
}

func malformed(what string) error {
	return &Error{bgp.BGP_ERROR_UPDATE_MESSAGE_ERROR, bgp.BGP_ERROR_SUB_MALFORMED_ATTRIBUTE_LIST, "malformed " + what}
}

// AppendNotification appends the NOTIFICATION that reports cause. A Cease says
// why in words too, so that both ends can log the cure.
func AppendNotification(b []byte, cause error) []byte {
	e := &Error{Code: bgp.BGP_ERROR_CEASE, Why: cause.Error()}
	errors.As(cause, &e)
	words := ""
	if e.Code == bgp.BGP_ERROR_CEASE {
		words = e.Why[:min(len(e.Why), math.MaxUint8)]
	}
	b = appendHeader(b, Notification, 2+len(words))
	return append(append(b, e.Code, e.Subcode), words...)
}

// DecodeNotification says why the peer has ended the session.
func DecodeNotification(body []byte) error {
	var n bgp.BGPNotification
	if err := n.DecodeFromBytes(body); err != nil {
		return fmt.Errorf("the peer ended the session: %w", err)
	}
	return fmt.Errorf("the peer ended the session: %s %q", bgp.NewNotificationErrorCode(n.ErrorCode, n.ErrorSubcode), n.Data)
}
