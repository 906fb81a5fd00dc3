package witness

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// releasesFile has a line for each Release on the host. All its keepers append to it.
const releasesFile = "releases.jsonl"

// A Release is a keeper's record that it gave up its copy's right to run. The agent's own report
// would not do, because a fault can stop the agent between the release and the report.
type Release struct {
	VM string    `json:"vm"`
	At time.Time `json:"at"`
}

// NoteRelease records a release, unless dir is empty.
func NoteRelease(dir string, release Release) error {
	if dir == "" {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(dir, releasesFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(release), file.Close())
}

// ReadReleases reads the releases that one directory witnessed.
func ReadReleases(dir string) ([]Release, error) {
	text, err := os.ReadFile(filepath.Join(dir, releasesFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var releases []Release
	for line := range strings.Lines(string(text)) {
		var release Release
		if err := json.Unmarshal([]byte(line), &release); err != nil {
			return nil, fmt.Errorf("read the releases in %s: %w", dir, err)
		}
		releases = append(releases, release)
	}
	return releases, err
}
