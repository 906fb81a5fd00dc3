package modelled

import (
	"bytes"
	"encoding/gob"
	"os"
	"slices"

	"github.com/tallowmere/ferry/internal/network/location"
)

// FirstRoutes are those in every host's kernel when the lab starts.
type FirstRoutes struct {
	Incarnation string // the store's
	Routes      []location.Route
}

// Save writes the routes for the racks' processes to read.
func (f FirstRoutes) Save(path string) error {
	// The routes that one drain changes then lie together, so a host's table shares all the others.
	slices.SortFunc(f.Routes, func(a, b location.Route) int { return a.Host.Compare(b.Host) })
	var file bytes.Buffer
	if err := gob.NewEncoder(&file).Encode(f); err != nil {
		return err
	}
	return os.WriteFile(path, file.Bytes(), 0o600)
}

func loadFirstRoutes(path string) (table *location.Table, incarnation string, err error) {
	file, err := os.ReadFile(path)
	var first FirstRoutes
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(file)).Decode(&first)
	}
	table = new(location.Table)
	for _, r := range first.Routes {
		table.Apply(r)
	}
	return table, first.Incarnation, err
}
