// Package hedge connects without waiting for TCP to repeat a lost SYN.
//
// TCP repeats it after a second, and from the same port. Switches choose among equal paths by the
// ports, so the repeat takes the same path, which may be dead. A new attempt has another port.
package hedge

import (
	"context"
	"net"
	"time"
)

// Dial calls connect again and again, so long apart, and leaves the earlier calls running. The first
// to return gives the result, whether that is a connection or an error.
func Dial(ctx context.Context, apart time.Duration, connect func(context.Context) (net.Conn, error)) (net.Conn, error) {
	type result struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first, returned := make(chan result), make(chan struct{})
	defer close(returned)
	for {
		go func() {
			conn, err := connect(ctx)
			select {
			case first <- result{conn, err}:
			case <-returned:
				if err == nil {
					conn.Close()
				}
			}
		}()
		select {
		case r := <-first:
			return r.conn, r.err
		case <-time.After(apart):
		}
	}
}
