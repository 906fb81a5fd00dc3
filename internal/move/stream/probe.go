package stream

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A probe measures a path before a VM is sent over it. One host sends blocks of zeros, and the
// other answers each block with a byte.

// probeAck begins no frame, which is what an agent answers with that is too old for probes.
const probeAck = 'k'

var probeBlock [probeBlockSize]byte

// Probe sends bursts until one has reached the wanted rate, and returns that burst's rate. If none
// has within probeTime, it returns the mean. It closes the connection.
func (c *Conn) Probe(ctx context.Context, wanted fleet.Rate) (fleet.Rate, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTime)
	defer cancel()
	context.AfterFunc(ctx, func() { c.Close() })
	c.Tune(Hot, probeHeadroom*wanted) // or another move's hot passes could starve the probe
	c.SetShare(probeHeadroom * wanted)

	blocks := int(min(max(wanted.In(probeBurstTime), minProbeBurst), maxProbeBurst) / probeBlockSize)
	var arrived fleet.Bytes
	for began := time.Now(); ; {
		burstBegan := time.Now()
		acked, err := c.sendBurst(blocks)
		arrived += acked
		switch rate := acked.Per(time.Since(burstBegan)); {
		case ctx.Err() != nil:
			return max(arrived.Per(time.Since(began)), 1), nil
		case err != nil:
			return 0, err
		case rate >= wanted:
			return rate, nil
		}
	}
}

// sendBurst returns once every block has been answered, or the connection has failed.
func (c *Conn) sendBurst(blocks int) (acked fleet.Bytes, err error) {
	sent := make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < blocks && err == nil; i++ {
			_, err = c.Write(probeBlock[:])
			err = errors.Join(err, c.Flush())
		}
		sent <- err
	}()
	var ack [1]byte
	for range blocks {
		if _, err := io.ReadFull(c, ack[:]); err != nil {
			return acked, err
		}
		if ack[0] != probeAck {
			return acked, errors.New("the other host's agent is too old to answer a probe")
		}
		acked += probeBlockSize
	}
	return acked, <-sent
}

// AnswerProbe is the other side of Probe. It returns when the probe has ended, or has lasted too long.
func (c *Conn) AnswerProbe() {
	err := c.socket.SetDeadline(time.Now().Add(2 * probeTime))
	for block := make([]byte, probeBlockSize); err == nil; {
		if _, err = io.ReadFull(c, block); err == nil {
			_, err = c.Write([]byte{probeAck})
			err = errors.Join(err, c.Flush())
		}
	}
}
