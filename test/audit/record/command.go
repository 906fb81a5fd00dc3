package record

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A Command is one run of `ferry`, with --json. One that begins with "virsh" is a time in which libvirt was asked.
type Command struct {
	Span
	ID          int // its place in the record
	Args        []string
	Exit        int // negative if it was killed
	Out, Stderr string
}

func (c *Command) String() string {
	return fmt.Sprintf("#%d `%.100s` (%v to %v, exit %d)", c.ID, strings.Join(c.Args, " "), c.From, c.To, c.Exit)
}

// Verb is such as "drain" or "vm stop".
func (c *Command) Verb() string { return strings.Join(c.Args[:c.verbWords()], " ") }

func (c *Command) verbWords() int {
	if slices.Contains([]string{"vm", "host", "network", "store", "authority", "virsh"}, c.Args[0]) {
		return 2
	}
	return 1
}

// Subject is the first argument after the verb.
func (c *Command) Subject() string {
	if rest := c.Args[c.verbWords():]; len(rest) > 0 {
		return rest[0]
	}
	return ""
}

// Has reports whether a word is among the arguments.
func (c *Command) Has(word string) bool { return slices.Contains(c.Args, word) }

// failed reports whether the command ended with neither a success nor a refusal.
func (c *Command) failed() bool { return c.Exit == 1 || c.Exit < 0 }

func (c *Command) flag(name string) string {
	if i := slices.Index(c.Args, name); i >= 0 {
		return c.Args[i+1]
	}
	return ""
}

// jobID names the job that the command started or followed.
func (c *Command) jobID() string {
	if c.Verb() == "attach" {
		return c.Subject()
	}
	return c.flag("--id")
}

// Decode returns what a command printed, or the zero value if that was no such thing.
func Decode[T any](c *Command) (result T) {
	_ = json.Unmarshal([]byte(c.Out), &result) // a command that failed may print nothing
	return result
}

// Job returns the job that a command printed.
func (c *Command) Job() Job { return Decode[Job](c) }

// A ListedVM is a row of `ferry vm list`.
type ListedVM struct {
	Name, Host, State string
	VNI, Sequence     uint32
	Policy            struct {
		MaxSilence string `json:"max_silence"`
	}
}

// A ListedHost is a row of `ferry host list`.
type ListedHost struct {
	Name, Rack        string
	Reserved          string `json:"memory_reserved"`
	Down, Unreachable bool
	Holds             []Hold
}

// A Hold keeps a host closed. A cordon has no maintenance.
type Hold struct{ Maintenance, Place string }

// A Maintenance is a row of `ferry status`.
type Maintenance struct {
	Place, Stage, Job string
	Paused            bool
}

// A Job is a drain, a return, a preparation or a request to move VMs.
type Job struct {
	Order struct {
		ID, To   string
		ReturnTo string `json:"return_to"`
		Prepare  bool
	}
	Outcome           string
	Opens, Due, Ended time.Time
	PowerOff          struct{ Safe bool } `json:"power_off"`
	Moves             []Task
}

// A Task is what a job did with one VM.
type Task struct {
	VM, From, To, State, Reason string
	Attempts                    []Attempt
	MemoryCheck                 string `json:"memory_check"`
}

// An Attempt is one move.
type Attempt struct{ ID, To, Outcome string }

// An Event is a line of `ferry events`.
type Event struct {
	ID, Kind, Outcome, Author string
	Time                      time.Time
	Subjects                  []string
	Details                   map[string]string
}
