package hook

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"os"
	"path"
	"regexp"

	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// This file prepares the running domains, Ferry's or not, for a daemon that is about to reconnect
// to them. That daemon kills a domain after nearly any error.

// A status is the file in which libvirt keeps a running domain's state.
type status struct {
	path string
	text []byte

	Pid     int `xml:"pid,attr"`
	Monitor struct {
		Path string `xml:"path,attr"`
	} `xml:"monitor"`
	Name string `xml:"domain>name"`
	UUID string `xml:"domain>uuid"`
}

// DaemonStarts is called by the daemon with that process id. No failure keeps it from its other steps.
func DaemonStarts(markers libvirt.Markers, pid string) error {
	var errs []error
	if _, err := os.Stat(libvirt.HookPath); err == nil { // or else no marker holds its domain back
		errs = append(errs, markers.ShowParkedAutostart())
	}
	if !runsDomains(pid) {
		return errors.Join(errs...)
	}
	files.EndAllStarts() // the last daemon has died in them, and any QEMU of theirs is listed
	errs = append(errs, markers.NoteUnseenEnds())
	var all []status
	for _, file := range libvirt.DefaultDaemon.StatusFiles() {
		s, err := readStatus(file)
		if errs = append(errs, err); err == nil {
			all = append(all, s)
		}
	}
	errs = append(errs, makeRoom(all))
	for _, s := range all {
		errs = append(errs, takeLateReply(s))
		if _, err := os.Stat(markers.Path(s.UUID)); err == nil {
			errs = append(errs, failSentMove(s))
		}
	}
	return errors.Join(errs...)
}

// runsDomains reports false for libvirt's other modular daemons. Each calls the hook when it
// starts, and virtqemud may have a job open then.
func runsDomains(pid string) bool {
	name, _ := os.ReadFile("/proc/" + pid + "/comm") // the daemon waits for the hook
	isModular, _ := path.Match("virt*d\n", string(name))
	return !isModular || string(name) == "virtqemud\n"
}

func readStatus(file string) (s status, err error) {
	s.path = file
	if s.text, err = os.ReadFile(file); err == nil {
		err = xml.Unmarshal(s.text, &s)
	}
	if err != nil {
		return s, fmt.Errorf("read %s: %w", file, err)
	}
	return s, nil
}

// failSentMove tells the daemon that a marked domain's migration has failed, so that it resumes the
// guest before it obeys commands on which that QEMU would abort. A copy that must not run does not
// hear that: Ferry has stopped its process, and lets it go on only if the guest is to stay.
//
// It also keeps the daemon from taking an operator's suspend in mid-copy for the move's pause.
func failSentMove(s status) error {
	sent := regexp.MustCompile(`(?m)^(  <job .*async='migration out'.* phase=')` + string(libvirt.Performed))
	text := sent.ReplaceAll(s.text, []byte("${1}confirm3_cancelled"))
	if libvirt.IsUnsent(s.Name) {
		text = regexp.MustCompile(`<domstatus state='paused' reason='(migration|unknown)'`).ReplaceAll(text, []byte("<domstatus state='paused' reason='user'"))
	}
	if bytes.Equal(text, s.text) {
		return nil
	}
	return durable.WriteFile(s.path, text)
}
