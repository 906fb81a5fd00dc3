package libvirt

import (
	"crypto/rand"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/vm/libvirt/claim"
)

// This file holds a start for which this host has no claim, until the leader has lent it one. The hook
// notes the start in a file, which stays until the domain runs or has failed to. The agent reports those
// files, and writes the leader's answer beside them.

// A StartByHand is such a start. libvirt makes one at a time for each UUID.
type StartByHand struct {
	Marker
	Token string   `json:"token"`
	VMs   []string `json:"vms"`   // whose claims it needs
	Disks string   `json:"disks"` // as DisksIn gives them
}

// MaxDisksBytes bounds StartByHand.Disks, as agent.proto does. A disk takes about 300 bytes for each of its images.
const MaxDisksBytes = 128 << 10

// DisksIn returns a definition with nothing but the disks of a domain's XML, or of a snapshot's.
// Unlike Parse, it minds nothing else in the text.
func DisksIn(text string) (string, error) {
	var found struct {
		OfDomain   []libvirtxml.DomainDisk `xml:"devices>disk"`
		OfSnapshot []libvirtxml.DomainDisk `xml:"domain>devices>disk"`
	}
	decoder := xml.NewDecoder(strings.NewReader(strings.ToValidUTF8(text, "?")))
	decoder.CharsetReader = func(_ string, text io.Reader) (io.Reader, error) { return text, nil } // any that extends ASCII
	if err := decoder.Decode(&found); err != nil {
		return "", err
	}
	disks, err := xml.Marshal(libvirtxml.Domain{Devices: &libvirtxml.DomainDeviceList{Disks: append(found.OfDomain, found.OfSnapshot...)}})
	if len(disks) > MaxDisksBytes {
		return "", fmt.Errorf("they take over %d bytes", MaxDisksBytes)
	}
	return string(disks), err
}

// A StartAnswer is the leader's latest. It is zero until one has come.
type StartAnswer struct {
	Token   string `json:"token"`
	Allowed bool   `json:"allowed,omitzero"`
	Refusal string `json:"refusal,omitzero"`

	// StaleImage is a refusal by the rule for boots, which no wait mends.
	StaleImage string `json:"stale_image,omitzero"`
}

// IsFinal reports whether the start need wait for no later answer.
func (a StartAnswer) IsFinal() bool { return a.Allowed || a.StaleImage != "" }

// The hook's stub knows startPrefix and openingPrefix too.
const startPrefix, answerPrefix, openingPrefix = "start-", "answer-", "opening-"

// BeginStart has Starts list a start until EndStart, and returns it with a new token.
func (d Door) BeginStart(start StartByHand) (StartByHand, error) {
	start.Token = rand.Text()
	text, _ := json.Marshal(start) // of plain fields, so it cannot fail
	return start, errors.Join(os.MkdirAll(string(d), 0o700), durable.WriteFile(d.Path(startPrefix+start.UUID), text))
}

// EndStart is for a domain that Active lists, or that has failed to start.
func (d Door) EndStart(id string) {
	_ = os.Remove(d.Path(startPrefix + id)) // most starts have no file
	_ = os.Remove(d.Path(answerPrefix + id))
	_ = os.Remove(d.Path(openingPrefix + id))
}

// EndAllStarts is for a daemon that has just begun.
func (d Door) EndAllStarts() {
	for _, prefix := range []string{startPrefix, openingPrefix} {
		paths, _ := filepath.Glob(d.Path(prefix + "*")) // the pattern is well formed
		for _, path := range paths {
			d.EndStart(strings.TrimPrefix(filepath.Base(path), prefix))
		}
	}
}

// BeginOpening notes the keys of a domain that is about to start, until EndStart. If another such domain
// shares one, it returns that domain's name instead. libvirt lists neither of them yet.
func (d Door) BeginOpening(domain Marker, keys []claim.Key) (twin string) {
	type opening struct {
		Marker
		Keys []claim.Key `json:"keys"`
	}
	_ = os.MkdirAll(string(d), 0o700) // a full /run must not stop a start
	if lock, err := os.OpenFile(d.Path("openings.lock"), os.O_RDONLY|os.O_CREATE, 0o600); err == nil {
		defer lock.Close()
		_ = unix.Flock(int(lock.Fd()), unix.LOCK_EX)
	}
	paths, _ := filepath.Glob(d.Path(openingPrefix + "*")) // the pattern is well formed
	for _, path := range paths {
		var other opening
		if text, err := os.ReadFile(path); err == nil && json.Unmarshal(text, &other) == nil && other.UUID != domain.UUID && claim.Overlap(keys, other.Keys) {
			return other.Name
		}
	}
	text, _ := json.Marshal(opening{domain, keys}) // of plain fields, so it cannot fail
	_ = os.WriteFile(d.Path(openingPrefix+domain.UUID), text, 0o600)
	return ""
}

// Starts lists the starts that have begun and not ended.
func (d Door) Starts() (starts []StartByHand) {
	paths, _ := filepath.Glob(d.Path(startPrefix + "*")) // the pattern is well formed
	for _, path := range paths {
		var start StartByHand
		if text, err := os.ReadFile(path); err == nil && json.Unmarshal(text, &start) == nil && path == d.Path(startPrefix+start.UUID) {
			starts = append(starts, start)
		}
	}
	return starts
}

// AnswerStart does nothing if the start has ended, or has its final answer.
func (d Door) AnswerStart(token string, judge func(StartByHand) StartAnswer) error {
	for _, start := range d.Starts() {
		if start.Token == token && !d.AnswerTo(start).IsFinal() {
			answer := judge(start)
			answer.Token = token
			text, _ := json.Marshal(answer) // of plain fields, so it cannot fail
			return durable.WriteFile(d.Path(answerPrefix+start.UUID), text)
		}
	}
	return nil
}

// AnswerTo returns what AnswerStart was last given.
func (d Door) AnswerTo(start StartByHand) (answer StartAnswer) {
	if text, err := os.ReadFile(d.Path(answerPrefix + start.UUID)); err != nil || json.Unmarshal(text, &answer) != nil || answer.Token != start.Token {
		return StartAnswer{}
	}
	return answer
}
