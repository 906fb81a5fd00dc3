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
)

// This file holds an operator's start of another host's domain, until the leader has made sure that
// no other host runs the domain or may start it, and that the start keeps to the rule for boots. The door
// notes the start in a file, and locks that until libvirt has answered. The agent reports the locked files,
// and writes the leader's answer beside them.

// A StartByHand is such a start.
type StartByHand struct {
	Marker
	Token string `json:"-"`
	Disks string `json:"disks"` // as DisksIn gives them
}

// MaxDisksBytes bounds StartByHand.Disks, as agent.proto does. A disk takes about 300 bytes for each of its images.
const MaxDisksBytes = 128 << 10

// DisksIn returns a definition with nothing but the disks of a domain's XML, or of a snapshot's.
// Unlike Parse, it is for what an operator has written.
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
	Allowed bool   `json:"allowed,omitzero"`
	Refusal string `json:"refusal,omitzero"`

	// StaleImage is a refusal by the rule for boots, which no wait mends.
	StaleImage string `json:"stale_image,omitzero"`
}

// IsFinal reports whether the start need wait for no later answer.
func (a StartAnswer) IsFinal() bool { return a.Allowed || a.StaleImage != "" }

const startPrefix, answerPrefix = "start-", "answer-"

// BeginStart has Starts list a start, until end is called or the process dies.
func (d Door) BeginStart(domain Marker, disks string) (token string, end func(), err error) {
	token = rand.Text()
	file, err := os.OpenFile(d.Path(startPrefix+token), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return "", nil, err
	}
	end = func() {
		os.Remove(file.Name())
		os.Remove(d.Path(answerPrefix + token))
		file.Close()
	}
	if err := errors.Join(unix.Flock(int(file.Fd()), unix.LOCK_EX), json.NewEncoder(file).Encode(StartByHand{Marker: domain, Disks: disks})); err != nil {
		end()
		return "", nil, err
	}
	return token, end, nil
}

// Starts lists the starts that have begun and not ended.
func (d Door) Starts() (starts []StartByHand) {
	paths, _ := filepath.Glob(d.Path(startPrefix + "*")) // the pattern is well formed
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			continue // it has just ended
		}
		start := StartByHand{Token: strings.TrimPrefix(filepath.Base(path), startPrefix)}
		if unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) != nil && json.NewDecoder(file).Decode(&start) == nil {
			starts = append(starts, start)
		}
		file.Close()
	}
	return starts
}

// AnswerStart does nothing if the start has ended, or has its final answer.
func (d Door) AnswerStart(token string, answer func(StartByHand) StartAnswer) error {
	for _, start := range d.Starts() {
		if start.Token == token && !d.AnswerTo(token).IsFinal() {
			text, _ := json.Marshal(answer(start)) // of plain fields, so it cannot fail
			return durable.WriteFile(d.Path(answerPrefix+token), text)
		}
	}
	return nil
}

// AnswerTo returns what AnswerStart was last given.
func (d Door) AnswerTo(token string) (answer StartAnswer) {
	if text, err := os.ReadFile(d.Path(answerPrefix + token)); err != nil || json.Unmarshal(text, &answer) != nil {
		return StartAnswer{}
	}
	return answer
}
