package install

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/system/strict"
)

// joinSettings are the settings that joining again may change.
var joinSettings = []string{"addr", "certs", "rack", "memory", "link", "move-addr", "move-link", "uplink", "pod", "pod-uplink", "guest-dirs", "adopt-all", "tenant-from", "adopt-max-silence"}

// writeSettings writes a daemon's configuration file. If the file exists, it only adds
// missing keys and changes the joinSettings: the rest, comments too, is the operator's.
func writeSettings(path string, s settings) error {
	var fresh yaml.Node
	if err := fresh.Encode(s); err != nil {
		return err
	}
	var document *yaml.Node
	file, err := os.ReadFile(path)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		document, err = strict.Parse(file)
	}
	if err != nil {
		return fmt.Errorf("read the settings in %s: %w", path, err)
	}
	if old := document.Content[0]; old.Kind == yaml.MappingNode && len(old.Content) > 0 {
		mergeSettings(old, &fresh)
	} else {
		fresh.HeadComment = fmt.Sprintf("The keys are the flags that `ferry %s --help` lists.", Verb(s.Role))
		document = &fresh
	}
	var text bytes.Buffer
	if err := yaml.NewEncoder(&text).Encode(document); err != nil {
		return err
	}
	return durable.WriteNamedFile(path, text.Bytes())
}

// mergeSettings copies from one YAML mapping into another. A mapping's content is
// its keys and values in turn.
func mergeSettings(into, from *yaml.Node) {
	values := map[string]*yaml.Node{}
	for pair := range slices.Chunk(into.Content, 2) {
		values[pair[0].Value] = pair[1]
	}
	for pair := range slices.Chunk(from.Content, 2) {
		switch key, old := pair[0].Value, values[pair[0].Value]; {
		case old == nil:
			into.Content = append(into.Content, pair...)
		case slices.Contains(joinSettings, key):
			pair[1].LineComment = old.LineComment
			*old = *pair[1]
		}
	}
}
