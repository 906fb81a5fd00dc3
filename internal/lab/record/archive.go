package record

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/klauspost/compress/zstd"
)

// PartDir is where, within the record of part 0, that of another part is collected.
func PartDir(dir string, part int) string { return filepath.Join(dir, partsDir, strconv.Itoa(part)) }

// Pack writes one machine's record as a compressed archive, for Unpack. It leaves
// out anything else that the user keeps in dir.
func Pack(w io.Writer, dir string) error {
	compressed, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return err
	}
	archive, files := tar.NewWriter(compressed), os.DirFS(dir)
	for _, top := range []string{logFile, clientsDir, installsDir, witnessDir} {
		err = cmp.Or(err, fs.WalkDir(files, top, func(name string, entry fs.DirEntry, err error) error {
			if name != logFile && errors.Is(err, fs.ErrNotExist) {
				return nil // a machine without clients or hosts never made their folders
			}
			if err != nil || entry.IsDir() {
				return err
			}
			return packFile(archive, files, name)
		}))
	}
	if err != nil {
		compressed.Close()
		return fmt.Errorf("pack the record in %s: %w", dir, err)
	}
	return cmp.Or(archive.Close(), compressed.Close())
}

func packFile(archive *tar.Writer, files fs.FS, name string) error {
	file, err := files.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := archive.WriteHeader(&tar.Header{Name: name, Size: info.Size(), Mode: 0o644}); err != nil {
		return err
	}
	_, err = io.Copy(archive, file)
	return err
}

// Unpack writes what Pack made into dir, and nowhere else. If it fails it removes
// dir, so that a piece of a record is never judged as the whole.
func Unpack(dir string, r io.Reader) error {
	if err := unpack(dir, r); err != nil {
		return errors.Join(fmt.Errorf("unpack a record into %s: %w", dir, err), os.RemoveAll(dir))
	}
	return nil
}

func unpack(dir string, r io.Reader) error {
	plain, err := zstd.NewReader(r, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer plain.Close()
	for archive := tar.NewReader(plain); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			if _, err := io.Copy(io.Discard, plain); err != nil { // the checksum comes last
				return err
			}
			_, err := os.Stat(filepath.Join(dir, logFile)) // an empty stream passes for an empty archive
			return err
		} else if err != nil {
			return err
		}
		if !filepath.IsLocal(header.Name) {
			return fmt.Errorf("the archive names %q, which is outside the record", header.Name)
		}
		if err := unpackFile(filepath.Join(dir, header.Name), archive); err != nil {
			return err
		}
	}
}

func unpackFile(path string, contents io.Reader) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, contents)
	return cmp.Or(err, file.Close())
}
