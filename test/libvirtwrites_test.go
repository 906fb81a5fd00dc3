package test

import (
	byteorder "encoding/binary"
	"sync"
	"time"
)

// This file judges a ticker's disk writes, wherever it runs. It prints one byte after each write has completed.

func (l *libvirtLab) writesOf(name string) (count int) {
	for _, h := range l.hosts {
		count += len(h.console(name))
	}
	return count
}

// watchWrites returns a function that ends the watch. That fails the test if the guest has ever waited for longer than
// maxSilence between two writes, or if its disk lacks the last write that it saw completed, or has one that it never made.
// It returns the longest wait.
func (l *libvirtLab) watchWrites(name string, maxSilence time.Duration) (judge func(readDisk func() []byte) time.Duration) {
	var watching sync.WaitGroup
	var longest time.Duration
	ended := make(chan struct{})
	watching.Go(func() {
		for count, at := l.writesOf(name), time.Now(); ; time.Sleep(5 * time.Millisecond) {
			longest = max(longest, time.Since(at))
			if now := l.writesOf(name); now != count {
				count, at = now, time.Now()
			}
			select {
			case <-ended:
				return
			case <-l.t.Context().Done():
				return
			default:
			}
		}
	})
	return func(readDisk func() []byte) time.Duration {
		l.t.Helper()
		confirmed := l.writesOf(name)
		l.eventually(name+" writes its disk", func() bool { return l.writesOf(name) > confirmed+1 })
		close(ended)
		watching.Wait()
		l.t.Logf("%s has waited up to %v between two writes", name, longest.Round(time.Millisecond))
		if longest > maxSilence {
			l.t.Errorf("%s could not write its disk for %v, with a max_silence of %v", name, longest, maxSilence)
		}
		stored := int(byteorder.LittleEndian.Uint32(readDisk()[512:]))
		if begun := l.writesOf(name) + 1; stored < confirmed || stored > begun {
			l.t.Errorf("the disk of %s has write %d, after %d were confirmed and %d begun", name, stored, confirmed, begun)
		}
		return longest
	}
}
