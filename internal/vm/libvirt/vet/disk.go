package vet

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tallowmere/ferry/internal/vm/libvirt/mayuse"
)

// MaxLayers is the longest chain of backing files that libvirt takes.
const MaxLayers = 200

// A Backing is the file under an image.
type Backing struct {
	Path, Format string
	IsDevice     bool
}

// disk checks a disk and its backing files. Those come here again by themselves, with nothing to add.
func (c *checker) disk(disk *element) error {
	if disk.name != "disk" {
		return nil
	}
	layer, format := disk, disk.child("driver").get("type")
	for range MaxLayers {
		if err := layer.checkSingle(); err != nil {
			return err
		}
		path, err := c.diskSource(layer.child("source"), layer != disk || disk.child("readonly") != nil)
		if err != nil {
			return err
		}
		if err := c.header(layer, path, format); err != nil {
			return err
		}
		if c.running && layer.child("backingStore") == nil {
			if err := c.nameBacking(layer, path, format); err != nil {
				return err
			}
		}
		if layer = layer.child("backingStore"); layer == nil {
			return nil
		}
		format = layer.child("format").get("type")
	}
	return errors.New("has too many backing files")
}

// diskSource returns the path of a layer. That is empty for an empty drive, or a disk on the network.
func (c *checker) diskSource(source *element, readOnly bool) (path string, err error) {
	var paths []string
	for _, attribute := range []string{"file", "dev"} {
		if source.get(attribute) != "" {
			paths = append(paths, source.get(attribute))
		}
	}
	if source.get("protocol") != "" {
		if len(paths) > 0 || source.get("pool") != "" {
			return "", errors.New("has two sources")
		}
		return "", c.networkDisk(source)
	}
	if source.get("pool") != "" {
		volume, err := c.host.VolumePath(source.get("pool"), source.get("volume"))
		if err != nil {
			return "", hostError{fmt.Errorf("is not here: %w", err)}
		}
		if strings.HasPrefix(volume, "/") {
			paths = append(paths, volume)
		} else if err := c.need(mayuse.Pool+source.get("pool"), "is in one of this host's pools on the network"); err != nil {
			return "", err
		}
	}
	switch len(paths) {
	case 0:
		return "", nil
	case 1:
		return paths[0], c.image(paths[0], readOnly)
	}
	return "", errors.New("has two sources")
}

// nameBacking writes into the definition what an image's header says of its backing file. Left to itself,
// libvirt would read that header later, and give QEMU whichever file the other host had put there by then.
func (c *checker) nameBacking(layer *element, path, format string) error {
	switch {
	case format == "" || format == "raw":
		return nil
	case path == "" && layer.child("source").get("protocol") != "gluster":
		return nil // libvirt cannot read it either
	case path == "" || format != "qcow2":
		return errors.New("does not say which backing file its image has")
	}
	backing, err := c.host.BackingFile(path)
	if err != nil {
		return cannotCheck(err)
	}
	under := &element{name: "backingStore"} // which ends the chain, if it stays empty
	if backing.Path != "" {
		kind, source := "file", attribute{"file", backing.Path}
		if backing.IsDevice {
			kind, source.name = "block", "dev"
		}
		under.attributes = []attribute{{"type", kind}}
		under.children = []*element{
			{name: "format", attributes: []attribute{{"type", backing.Format}}},
			{name: "source", attributes: []attribute{source}},
		}
	}
	layer.children = append(layer.children, under)
	return nil
}
