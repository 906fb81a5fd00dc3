package rig

import (
	"cmp"
	"context"
	"crypto/sha256"
	"embed"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

//go:embed image
var recipe embed.FS

// keepUnused is how long the cache keeps an image that no rig has asked for. Each takes 2 GB.
const keepUnused = 24 * time.Hour

// An Image is a directory that holds what the machines boot. image/build.sh lists its files.
type Image string

func (i Image) file(name string) string { return filepath.Join(string(i), name) }

// Build returns the image that the folder image/ describes, and builds it if the cache does
// not have it. The cache is $FERRY_RIG_CACHE, or /var/cache/ferry-rig.
func Build(ctx context.Context) (Image, error) {
	cache := cmp.Or(os.Getenv("FERRY_RIG_CACHE"), "/var/cache/ferry-rig")
	name, err := recipeDigest()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(cache, name)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", fmt.Errorf("make the rig's cache: %w (the rig needs root)", err)
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", dir, err)
	}

	image := Image(filepath.Join(dir, "image"))
	if _, err := os.Stat(string(image)); err != nil {
		if err := build(ctx, filepath.Join(dir, "unfinished"), image); err != nil {
			return "", err
		}
	}
	if err := os.Chtimes(dir, time.Now(), time.Now()); err != nil {
		return "", err
	}
	return image, removeUnused(cache)
}

// recipeDigest changes whenever a file under image/ does.
func recipeDigest() (string, error) {
	digest := sha256.New()
	err := fs.WalkDir(recipe, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := recipe.ReadFile(name)
		fmt.Fprintf(digest, "%s %q\n", name, text)
		return err
	})
	return fmt.Sprintf("%s%.6x", cachePrefix, digest.Sum(nil)), err
}

// cachePrefix begins the name of everything that Build may remove from the cache.
const cachePrefix = "recipe-"

// build works in scratch, which it renames to image once that is whole.
func build(ctx context.Context, scratch string, image Image) error {
	files, err := fs.Sub(recipe, "image")
	if err != nil {
		return err
	}
	if err := os.RemoveAll(scratch); err != nil {
		return err
	}
	if err := os.CopyFS(scratch, files); err != nil {
		return err
	}
	// In its own namespaces, a build that is interrupted leaves no process and no mount.
	cmd := exec.CommandContext(ctx, "unshare", "--pid", "--mount-proc", "--ipc", "--kill-child", "bash", "build.sh")
	cmd.Dir = scratch
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("build the rig's image: %w (.ci/install installs what the build needs)\n%s", err, out[max(0, len(out)-6000):])
	}
	return os.Rename(scratch, string(image))
}

func removeUnused(cache string) error {
	entries, err := os.ReadDir(cache)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil || !strings.HasPrefix(entry.Name(), cachePrefix) || time.Since(info.ModTime()) < keepUnused {
			continue
		}
		if err := os.RemoveAll(filepath.Join(cache, entry.Name())); err != nil {
			return err
		}
	}
	return nil
}
