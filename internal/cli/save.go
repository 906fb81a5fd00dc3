package cli

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"github.com/tallowmere/ferry/internal/system/durable"
)

var descriptorPath = regexp.MustCompile(`^/(dev/stderr|(dev|proc/[^/]+)/fd/\d+)$`)

// save writes data to a path that the operator has named. It replaces a regular file whole, and streams to
// a pipe, a character device or an open descriptor. If that is the standard output, whatever the command
// prints afterwards goes to standard error.
func (c *console) save(ctx context.Context, path string, data []byte) error {
	info, err := os.Stat(path)
	if err != nil {
		return durable.WriteNamedFile(path, data)
	}
	if own, err := os.Stdout.Stat(); err == nil && os.SameFile(own, info) {
		c.out = c.status
		return stream(os.Stdout, data)
	}
	if !descriptorPath.MatchString(filepath.Clean(path)) && info.Mode()&(fs.ModeNamedPipe|fs.ModeCharDevice) == 0 {
		return durable.WriteNamedFile(path, data)
	}
	written := make(chan error, 1)
	go func() { // a pipe waits for its reader
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		if err == nil {
			err = errors.Join(stream(file, data), file.Close())
		}
		written <- err
	}()
	select {
	case err := <-written:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// stream returns once data is on the disk, if the file is on one.
func stream(file *os.File, data []byte) error {
	if _, err := file.Write(data); err != nil {
		return err
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}
