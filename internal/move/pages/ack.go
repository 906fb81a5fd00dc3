package pages

import (
	"errors"
	"io"
	"math"
)

// A destinationFailure is the destination's own account of why it stopped
// taking pages.
type destinationFailure string

func (f destinationFailure) Error() string { return string(f) }

// sendAck tells the source that a pass has been stored.
func sendAck(conn Conn) error { return sendAnswer(conn, "") }

// sendFailure tells the source why the channel is about to close. If that cannot
// be sent, the source still sees the channel close, and aborts the move.
func sendFailure(conn Conn, failure error) { _ = sendAnswer(conn, failure.Error()) }

func sendAnswer(conn Conn, text string) error {
	text = text[:min(len(text), math.MaxUint8)]
	return writeAndFlush(conn, append([]byte{byte(len(text))}, text...))
}

// readAck returns nil once the destination has stored one more pass.
func readAck(conn io.Reader) error {
	var length [1]byte
	if _, err := io.ReadFull(conn, length[:]); err != nil || length[0] == 0 {
		return err
	}
	text := make([]byte, length[0])
	if _, err := io.ReadFull(conn, text); err != nil {
		return err
	}
	return destinationFailure(text)
}

// preferPeersReason replaces the error of a failed write by the reason that the destination
// gave before it hung up, if it gave one.
func preferPeersReason(conn io.Reader, writeErr error) error {
	for {
		switch err := readAck(conn); {
		case errors.As(err, new(destinationFailure)):
			return err
		case err != nil:
			return writeErr
		}
	}
}
