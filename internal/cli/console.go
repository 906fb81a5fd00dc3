package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
	"unicode"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// detachKey is Ctrl-], as in telnet and virsh.
const detachKey = 0x1d

func vmConsoleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "console VM",
		Short: "Use a guest's serial console",
		Long: `On a terminal, console shows the guest's latest output and then connects your keyboard,
until you press Ctrl-]. It follows the VM through moves. Anywhere else it prints the latest
output and ends, unless you pass --attach.

A host keeps the last 256KiB that the guest has written since it booted or arrived there.`,
		Example: `  ferry vm console db
  ferry vm console db --log | tail
  echo uptime | ferry vm console db --attach`,
		Args: cobra.ExactArgs(1),
	}
	// --log gives a guest's last output in a form that is safe to paste, and --attach lets a script type to the guest.
	// They are off because the usual caller is a person at a terminal. Turn them on in a script or a report. The gain
	// was not measured, and no journal entry covers them.
	onlyLog := cmd.Flags().Bool("log", false, "only print the latest output, without its control characters")
	attach := cmd.Flags().Bool("attach", false, "type standard input on the console, and end once that has ended and the guest is quiet")
	cmd.MarkFlagsMutuallyExclusive("log", "attach")
	return asOperator(cmd, vmNames, func(ctx context.Context, c *console, args []string) error {
		port := &serialPort{cluster: c, vm: args[0]}
		onTerminal := isTerminal(cmd.InOrStdin()) && isTerminal(c.out)
		if *onlyLog || c.json || !onTerminal && !*attach {
			return port.printLog(ctx)
		}
		if onTerminal {
			fmt.Fprintf(c.status, "connected to the console of %s; press Ctrl-] to leave\n", port.vm)
			keyboard := int(cmd.InOrStdin().(*os.File).Fd())
			settings, err := term.MakeRaw(keyboard)
			if err != nil {
				return fmt.Errorf("take over the terminal: %w", err)
			}
			defer func() {
				_ = term.Restore(keyboard, settings) // fails only if the terminal has gone
				fmt.Fprintf(c.status, "\nleft the console of %s\n", port.vm)
			}()
		}
		return port.attach(ctx, cmd.InOrStdin())
	})
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// A serialPort is one VM's console, and how much of its output has been read.
type serialPort struct {
	cluster *console
	vm      string
	read    *ferryv1.ConsolePosition
}

// exchange types input, and returns the next piece of output.
func (p *serialPort) exchange(ctx context.Context, input []byte) ([]byte, error) {
	answer, err := p.cluster.UseConsole(ctx, &ferryv1.UseConsoleRequest{Name: p.vm, After: p.read, Input: input})
	if err != nil {
		return nil, err
	}
	p.read = answer.End
	return answer.Output, nil
}

// printLog leaves out control characters, with which a guest could give orders to a terminal.
func (p *serialPort) printLog(ctx context.Context) error {
	var all []byte
	for range maxConsolePieces {
		output, err := p.exchange(ctx, nil)
		if err != nil {
			return err
		}
		if len(output) == 0 {
			break
		}
		all = append(all, output...)
	}
	text := strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) || r == '\n' || r == '\t' {
			return r
		}
		return -1
	}, string(all))
	return p.cluster.print(map[string]string{"name": p.vm, "output": text}, func(w io.Writer) { fmt.Fprint(w, text) })
}

// attach returns at the detachKey, or once the input has ended and the guest has fallen quiet.
func (p *serialPort) attach(ctx context.Context, keyboard io.Reader) error {
	keys, screen := readKeys(keyboard), p.cluster.out
	if isTerminal(screen) {
		screen = &guardedTerminal{out: screen}
	}
	lastOutput, lastAnswer := time.Now(), time.Now()
	for rest := time.Duration(0); ; {
		var input []byte
		select {
		case typed, more := <-keys:
			input, lastOutput = typed, time.Now()
			if !more {
				keys = nil
			}
		case <-time.After(rest):
		case <-ctx.Done():
			return nil
		}
		input, _, detach := bytes.Cut(input, []byte{detachKey})
		if detach && len(input) == 0 {
			return nil
		}
		output, err := p.exchange(ctx, input)
		if err != nil && len(input) > 0 {
			// To send it again could type it twice.
			fmt.Fprintf(p.cluster.status, "\r\nwarning: what you last typed may not have reached %s\r\n", p.vm)
		}
		rest = consolePollInterval
		switch {
		case detach:
			return nil
		case connect.CodeOf(err) == connect.CodeAborted && p.read != nil && time.Since(lastAnswer) < consoleOutage:
			continue // the VM is changing hosts, or its agent is restarting
		case err != nil:
			return err
		case len(output) > 0:
			lastOutput, rest = time.Now(), 0
			if _, err := screen.Write(output); err != nil {
				return err
			}
		case keys == nil && time.Since(lastOutput) > consoleQuiet:
			return nil
		}
		lastAnswer = time.Now()
	}
}

// readKeys closes the channel at the end of the input.
func readKeys(keyboard io.Reader) <-chan []byte {
	keys := make(chan []byte)
	go func() {
		defer close(keys)
		for {
			typed := make([]byte, ferryv1.MaxConsoleInput)
			n, err := keyboard.Read(typed)
			if n > 0 {
				keys <- typed[:n]
			}
			if err != nil {
				return
			}
		}
	}()
	return keys
}
