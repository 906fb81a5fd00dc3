package hedge

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestALaterAttemptOvertakesADeadOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var attempts atomic.Int32
		late, latePeer := net.Pipe()
		prompt, _ := net.Pipe()
		conn, err := Dial(t.Context(), time.Second, func(ctx context.Context) (net.Conn, error) {
			if attempts.Add(1) == 1 {
				<-ctx.Done()
				return late, nil
			}
			return prompt, nil
		})
		if conn != prompt || err != nil || attempts.Load() != 2 {
			t.Errorf("%d attempts gave %v, %v", attempts.Load(), conn, err)
		}
		if _, err := latePeer.Read(make([]byte, 1)); err != io.EOF {
			t.Errorf("the connection that came late was not closed: %v", err)
		}
	})
}

func TestARefusalIsNotRepeated(t *testing.T) {
	_, err := Dial(t.Context(), time.Hour, func(context.Context) (net.Conn, error) { return nil, syscall.ECONNREFUSED })
	if err != syscall.ECONNREFUSED {
		t.Errorf("got %v", err)
	}
}
