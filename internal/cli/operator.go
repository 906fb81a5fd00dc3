package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/api/client"
)

// A console is one run of an operator's verb: the cluster, and where to print.
type console struct {
	*client.Client
	out, status io.Writer
	json        bool
	unwritten   error // why a result's text was not written; the verb goes on, and fails at its end
}

// asOperator gives cmd the flags that all of the operator's verbs share, and
// has it call run. Its arguments are names of the given kinds.
func asOperator(cmd *cobra.Command, kinds nameKinds, run func(ctx context.Context, c *console, args []string) error) *cobra.Command {
	clusterFlag(cmd)
	// --json gives scripts a stable form. It is off because people read the text. Turn it on in a script. The gain was
	// not measured, and no journal entry covers it.
	asJSON := cmd.Flags().Bool("json", false, "print the result as JSON, and no progress")
	cmd.ValidArgsFunction = kinds.complete
	cmd.Annotations = map[string]string{refusesEmptyFlags: "true"}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if slices.Contains(args, "") {
			// The API takes an empty name for "all", and an unset shell variable must not.
			return badInput(errors.New("one of the names is empty; check for an unset shell variable"))
		}
		config, err := findCluster(cmd)
		if err != nil {
			return badInput(err)
		}
		announceCluster(cmd, config.String())
		warnOfExpiry(cmd, config)
		api, err := connectTo(config, leaderTimeout)
		if err != nil {
			return badInput(err)
		}
		defer api.Close()
		c := &console{Client: api, out: cmd.OutOrStdout(), status: cmd.ErrOrStderr(), json: *asJSON}
		if c.json {
			c.status = io.Discard
		}
		err = run(cmd.Context(), c, args)
		if connect.CodeOf(err) == connect.CodeNotFound {
			return badInput(fmt.Errorf("%w%s", plain(err), suggest(cmd, api, kinds, args)))
		}
		if unanswered, is := err.(*client.UnansweredError); is {
			return explainUnanswered(cmd.Context(), unanswered)
		}
		return cmp.Or(withExitCode(err), c.unwritten)
	}
	return cmd
}

// explainUnanswered keeps an operator from taking a command that was given up for one that did nothing.
func explainUnanswered(ctx context.Context, unanswered *client.UnansweredError) error {
	err := plain(unanswered.Err)
	if ctx.Err() != nil {
		err = errors.New("interrupted")
	}
	if unanswered.Job != "" {
		return fmt.Errorf("%w\n  the order may have been accepted as job %s, which then goes on without this command\n  try: ferry attach %[2]s to watch it, or ferry cancel %[2]s to stop it", err, unanswered.Job)
	}
	return fmt.Errorf("%w\n  the command got no answer, and may have done some or all of its work; what it has begun, such as a reboot, may go on\n  try: ferry events, to see what was done", err)
}

// asLocal is asOperator for a verb that does not use the controllers' API. Its
// console has no client.
func asLocal(cmd *cobra.Command, run func(cmd *cobra.Command, c *console, args []string) error) *cobra.Command {
	// For why --json is off, and when to use it, see the same flag in operator.go.
	asJSON := cmd.Flags().Bool("json", false, "print the result as JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c := &console{out: cmd.OutOrStdout(), status: cmd.ErrOrStderr(), json: *asJSON}
		err := run(cmd, c, args)
		return cmp.Or(withExitCode(err), c.unwritten)
	}
	return cmd
}

// withExitCode tells a mistake and a refusal from a failure.
func withExitCode(err error) error {
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeAlreadyExists:
		return badInput(plain(err))
	case connect.CodeFailedPrecondition, connect.CodeResourceExhausted, connect.CodePermissionDenied:
		return exitError{exitRefused, fmt.Errorf("refused: %w", plain(err))}
	}
	return plain(err)
}

// plain drops the API's code from an error: the message says it better.
func plain(err error) error {
	if api, ok := err.(*connect.Error); ok && api.Message() != "" {
		return errors.New(api.Message())
	}
	return err
}

// print writes result as JSON if that was asked for, and otherwise calls text.
func (c *console) print(result any, text func(w io.Writer)) error {
	if !c.json {
		c.printText(text)
		return nil
	}
	encoder := json.NewEncoder(c.out)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(result)
}

func (c *console) printText(text func(w io.Writer)) {
	out := bufio.NewWriter(c.out)
	text(out)
	c.unwritten = cmp.Or(c.unwritten, out.Flush())
}

// apiJSON encodes a message of the API with the field names of its reference.
type apiJSON struct{ proto.Message }

func (m apiJSON) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(m.Message)
}

func listJSON[M proto.Message](messages []M) []apiJSON {
	list := make([]apiJSON, len(messages))
	for i, m := range messages {
		list[i] = apiJSON{m}
	}
	return list
}
