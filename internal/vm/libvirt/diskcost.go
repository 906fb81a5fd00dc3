package libvirt

import (
	"slices"
	"time"
)

// This file forecasts what a domain's disks add to its pause. In it QEMU flushes each image and gives its locks up,
// and then opens each again and locks it. See journal/bugs/bug-1241-many-disks.md.

const (
	// An image costs costOfImage, and as long as probesPerImage probes of its storage take.
	costOfImage    = time.Millisecond
	probesPerImage = 25

	// probes is how often the storage is probed. If that outlasts probesPatience it has stalled, which the
	// move waits for, and a probe is taken to need usualProbe.
	probes, probesPatience, usualProbe = 8, 500 * time.Millisecond, 200 * time.Microsecond
)

// CostOfDisks returns what the disks that a running domain writes add to its pause, beyond the first.
func (c *Conn) CostOfDisks(d *Definition) (time.Duration, error) {
	var paths []string // empty for a network disk
	for _, disk := range d.xml.Devices.Disks {
		if disk.ReadOnly != nil || disk.Source == nil {
			continue
		}
		path, err := c.pathOf(disk.Source)
		if err != nil {
			return 0, err
		}
		paths = append(paths, path)
	}
	if len(paths) < 2 {
		return 0, nil
	}
	user, err := c.QEMUUser()
	further := time.Duration(len(paths) - 1)
	paths = slices.DeleteFunc(paths, func(path string) bool { return path == "" })
	if err != nil || len(paths) == 0 {
		return further * costOfImage, err
	}
	probed := make(chan time.Duration, 1)
	go func() { probed <- user.quickestProbe(paths) }()
	probe := usualProbe
	select {
	case probe = <-probed:
	case <-time.After(probesPatience):
	}
	return further * (costOfImage + probesPerImage*probe), nil
}

// quickestProbe shows how far away the storage is. The other probes show how busy the host is, too.
func (u User) quickestProbe(paths []string) time.Duration {
	took := make([]time.Duration, probes)
	for i := range took {
		began := time.Now()
		_, _ = u.hasLock(paths[i%len(paths)], 0, 1) // no host caches this, and storage without locks answers too
		took[i] = time.Since(began)
	}
	return slices.Min(took)
}
