package border

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
)

// MostRegions is how many a survey may have.
const MostRegions = 2000

// Named returns, in order, the regions that a snapshot's declared column names. It fails if those are too many.
func Named(m *Map, data table.Snapshot) ([]string, error) {
	t, err := data.Table(m.Root.Name)
	if err != nil {
		return nil, err
	}
	names := map[string]bool{}
	row, cursor := t.NewRow(), t.Rows.Sweeper()
	for cursor.Next() {
		if err := row.Reset(cursor.Key(), cursor.Value()); err != nil {
			return nil, err
		}
		if name := nameIn(row.Column(m.Column)); name != Nowhere {
			names[name] = true
		}
		if len(names) > MostRegions {
			return nil, fmt.Errorf("%s has more than %d different values, which is the most regions that a survey may have", m, MostRegions)
		}
	}
	return slices.Sorted(maps.Keys(names)), cursor.Err()
}

// Made returns, in order, the regions that a snapshot of the whole survey lists as made. One stays so when its last row has left.
func Made(data table.Snapshot) (names []string, err error) {
	set, err := rules.Stored(data)
	for _, rule := range slices.Sorted(maps.Keys(set)) {
		if name, is := strings.CutPrefix(rule, rules.RegionsPrefix); is {
			names = append(names, name)
		}
	}
	return names, err
}

// WithMade returns a snapshot that lists some more regions as made.
func WithMade(ctx context.Context, data table.Snapshot, names []string) (_ table.Snapshot, err error) {
	for i := 0; i < len(names) && err == nil; i++ {
		data, err = rules.PutRow(ctx, data, rules.RegionsPrefix+names[i], Path(names[i]))
	}
	return data, err
}

// Own returns the region whose part a snapshot is, or nothing for one of the whole survey.
func Own(data table.Snapshot) (string, error) {
	set, err := rules.Stored(data)
	return set[rules.Region], err
}

var (
	plainName = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,63}$`)
	// deviceName matches what Windows allows no folder to be called.
	deviceName = regexp.MustCompile(`^(con|prn|aux|nul|com[0-9]|lpt[0-9])$`)
	unsafeRun  = regexp.MustCompile(`[^a-z0-9]+`)
)

// Path returns a region's name as one part of a path. No two names share one, even where case is ignored.
func Path(name string) string {
	if plainName.MatchString(name) && !deviceName.MatchString(name) {
		return name
	}
	words := strings.Trim(unsafeRun.ReplaceAllString(strings.ToLower(name), "-"), "-")
	sum := sha256.Sum256([]byte(name))
	return fmt.Sprintf("%.40s~%x", words, sum[:8])
}
