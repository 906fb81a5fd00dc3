// This command builds the rig's image, and boots machines for work by hand:
//
//	go run ./test/rig/cmd                       builds the image, unless it is cached
//	go run ./test/rig/cmd 10.0.0.1 10.0.1.1     also boots those machines, until it is interrupted
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/tallowmere/ferry/test/rig"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func run(addresses []string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	image, err := rig.Build(ctx)
	if err != nil {
		return err
	}
	fmt.Println("the rig's image is in", image)
	if len(addresses) == 0 {
		return nil
	}

	dir, err := os.MkdirTemp("/var/tmp", "ferry-rig-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	r, err := rig.New(image, dir)
	if err != nil {
		return err
	}
	defer r.Close()
	if err := r.Boot(ctx, addresses...); err != nil {
		return err
	}
	fmt.Printf("the machines are up until process %d is interrupted\n  try: %s ssh root@%s\n", os.Getpid(), r.Enter(), addresses[0])
	<-ctx.Done()
	return nil
}
