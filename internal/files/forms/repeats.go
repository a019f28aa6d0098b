package forms

import (
	"context"
	"path"
	"slices"
	"strings"

	"tabletrail/internal/files/grid"
)

// The headings of a row's key and its parent's. They are ODK's, and Kobo's repeats are given the same.
const (
	Key       = "KEY"
	ParentKey = "PARENT_KEY"
)

// A Path says where a repeat is in its form, as roster/member does.
type Path string

// PathOf returns the path in the key of a repeat's row, such as uuid:7f/roster/member[2]. Any other key has none.
func PathOf(key string) Path {
	_, rest, _ := strings.Cut(key, "/")
	var names strings.Builder
	for {
		name, place, isRepeat := strings.Cut(rest, "[")
		if !isRepeat {
			return Path(names.String())
		}
		names.WriteString(name)
		_, rest, _ = strings.Cut(place, "]")
	}
}

// IsNamesake reports whether two repeats have one name, in whatever groups.
func (p Path) IsNamesake(other Path) bool { return path.Base(string(p)) == path.Base(string(other)) }

// Join returns a file with the rows of two, and all their columns. The lines of the second count on from the first's last.
func Join(first *grid.File, lastLine int64, second *grid.File) *grid.File {
	both := *first
	both.Names = slices.Clone(first.Names)
	var places []int
	for _, heading := range second.Names {
		at := slices.Index(both.Names, heading)
		if at < 0 || slices.Contains(places, at) {
			at = len(both.Names)
			both.Names = append(both.Names, heading)
		}
		places = append(places, at)
	}
	width := len(both.Names)
	both.Scan = func(ctx context.Context, start func() grid.Visitor) error {
		err := first.Scan(ctx, func() grid.Visitor { return spread(start(), width, 0, nil) })
		if err != nil {
			return err
		}
		return second.Scan(ctx, func() grid.Visitor { return spread(start(), width, lastLine, places) })
	}
	return &both
}

// spread returns a visitor that passes each cell on at its place in a wider row. With no places, the cells keep theirs.
func spread(visit grid.Visitor, width int, linesBefore int64, places []int) grid.Visitor {
	row := make([]grid.Cell, width)
	return func(line int64, cells []grid.Cell) error {
		clear(row)
		if places == nil {
			copy(row, cells)
		}
		for n, at := range places {
			row[at] = cells[n]
		}
		return visit(linesBefore+line, row)
	}
}
