package age

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tabletrail/internal/lab/survey"
	"tabletrail/internal/remote/format"
)

// A Season is the syncs that one laptop catches up with, morning after morning and for a while hour after hour.
// Unlike those of Make, they are the survey's own backlogs of 600 changes, and none clashes.
type Season struct {
	Survey survey.Spec
	Habit  survey.Habit
	// The Hours come after half of the Mornings.
	Mornings, Hours             int
	SyncsInMorning, SyncsInHour int
	// Sketch builds tables only at the stops. The other commits name made-up ones, so they can be passed but not visited.
	Sketch bool
	// Ended leaves the host at the last stop, which is then the only one.
	Ended bool
}

// A Stop is a point of a season at which the laptop syncs.
type Stop struct {
	// Morning counts from 1, and is 0 for an hour.
	Morning int
	// Head is the shared branch's commit, and Manifest the host's.
	Head     string
	Manifest []byte
	// Rows has the size of each table, and Species the counts of a few species.
	Rows    map[string]int
	Species map[int]Tally
	// All is the sum over all species.
	All Tally
}

// A Tally is some rows of species_counts, with the sums of two columns.
type Tally struct{ Rows, Individuals, SpeciesIDs int64 }

func (f Folder) stopsFile() string { return filepath.Join(string(f), "stops.json") }

// Stops returns those of the season in the folder.
func (f Folder) Stops() (stops []Stop, err error) {
	data, err := os.ReadFile(f.stopsFile())
	if err != nil {
		return nil, fmt.Errorf("%s holds no whole season: %w", f, err)
	}
	return stops, json.Unmarshal(data, &stops)
}

// mornings returns the Morning of each stop.
func (s Season) mornings() (list []int) {
	for i := range s.Mornings {
		list = append(list, i+1)
	}
	return slices.Insert(list, s.Mornings/2, make([]int, s.Hours)...)
}

func (s Season) syncsBefore(morning int) int {
	if morning == 0 {
		return s.SyncsInHour
	}
	return s.SyncsInMorning
}

// MakeSeason writes a season's host in a new folder. Unless it has Ended, its manifest is left as on the first day.
// progress is told how many stops have been made.
func MakeSeason(ctx context.Context, f Folder, s Season, progress func(stops int)) error {
	if s.Mornings < 1 || s.Hours < 0 || s.SyncsInMorning < 1 || s.SyncsInHour < 1 {
		return errors.New("a season needs a morning, and each morning and hour needs a sync")
	}
	if err := os.Mkdir(string(f), 0o777); err != nil {
		return err
	}
	began := time.Now().Add(-time.Duration(s.Mornings*s.SyncsInMorning+s.Hours*s.SyncsInHour) * syncTime)
	if err := f.found(ctx, s.Survey, began); err != nil {
		return fmt.Errorf("the first day: %w", err)
	}
	stops, err := writeSeason(ctx, f, s, began, progress)
	if err != nil {
		return err
	}
	if s.Ended {
		stops = stops[len(stops)-1:]
		if err := os.WriteFile(filepath.Join(f.Host(), format.ManifestName), stops[0].Manifest, 0o666); err != nil {
			return err
		}
	}
	data, err := json.Marshal(stops)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(f.stopsFile(), data, 0o666), os.RemoveAll(f.Laptop()), os.RemoveAll(filepath.Join(f.Host(), ".work")))
}
