package files

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/setting"
)

// What a file's column is, if it is none of the table's.
const (
	ignored = -1
	unnamed = -2 // it has no heading, and must hold nothing
)

// loose returns a heading in lower case, with one underscore between its words. So "Depth (m)", R's "Depth..m." and
// depth_m are one name. Underscores at either end stay, so that _id is not id.
func loose(heading string) string {
	visible := strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Cf, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKC.String(heading))
	visible = strings.TrimRight(strings.TrimSpace(visible), ".)] ")
	core := strings.TrimFunc(visible, dividesWords)
	before, after, _ := strings.Cut(visible, core)
	return strings.Repeat("_", len(before)) + strings.Join(strings.FieldsFunc(core, dividesWords), "_") + strings.Repeat("_", len(after))
}

func dividesWords(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune("_-./()[]", r) }

// renamed returns headings with the names that the user has given some of them.
func renamed(headings []string, columns map[string]string) ([]string, error) {
	names := slices.Clone(headings)
	for _, heading := range slices.Sorted(maps.Keys(columns)) {
		at := findHeading(headings, heading)
		if at < 0 {
			return nil, setting.Errorf("%v: the file has no column %q; it has %s", setting.Column, heading, some(headings))
		}
		names[at] = columns[heading]
	}
	return names, nil
}

// A dictionary finds a table's columns by their headings, those that they had in earlier exports included.
type dictionary struct {
	exact, loose map[string]int
}

// newDictionary takes the table as it is now, and as it was at the exports that the file may have come from.
// Where names disagree, the earlier in the list wins; now must be in it.
func newDictionary(now *table.Layout, layouts []*table.Layout) dictionary {
	d := dictionary{map[string]int{}, map[string]int{}}
	for _, l := range slices.Backward(layouts) {
		seen := map[string]bool{}
		for at, i := range table.MatchColumns(now, l) {
			name := l.Columns[at].Name
			if i >= 0 {
				d.exact[table.Fold(name)] = i
				d.loose[loose(name)] = i
				if seen[loose(name)] || loose(name) == "" {
					delete(d.loose, loose(name))
				}
				seen[loose(name)] = true
			}
		}
	}
	return d
}

// find returns the position of the column that a heading names, or -1.
func (d dictionary) find(heading string) int {
	if i, ok := d.exact[table.Fold(heading)]; ok {
		return i
	}
	if i, ok := d.loose[loose(heading)]; ok {
		return i
	}
	return -1
}

// findHeading returns the place among a file's headings of one that the user has named, or -1.
func findHeading(headings []string, name string) int {
	if at := slices.Index(headings, name); at >= 0 {
		return at
	}
	return slices.IndexFunc(headings, func(h string) bool { return h != "" && loose(h) == loose(name) })
}

// wanted returns a place for each of the file's columns: ignored, unnamed, or zero for the caller to fill in.
func wanted(headings, ignore []string) ([]int, error) {
	places := make([]int, len(headings))
	for at, heading := range headings {
		if heading == "" {
			places[at] = unnamed
		}
	}
	for _, name := range ignore {
		at := findHeading(headings, name)
		if n, err := strconv.Atoi(name); at < 0 && err == nil && n <= len(headings) {
			at = n - 1
		}
		if at < 0 {
			return nil, setting.Errorf("%v: the file has no column %q", setting.Ignore, name)
		}
		places[at] = ignored
	}
	return places, nil
}

// place fills in which of the table's columns each wanted one is.
func (d dictionary) place(places []int, headings []string, l *table.Layout) error {
	var unknown []string
	taken := map[int]string{}
	for at, heading := range headings {
		if places[at] < 0 {
			continue
		}
		if places[at] = d.find(heading); places[at] < 0 {
			unknown = append(unknown, strconv.Quote(heading))
		} else if other, ok := taken[places[at]]; ok {
			return fmt.Errorf("the headings %q and %q both name the column %s", other, heading, l.Columns[places[at]].Name)
		}
		taken[places[at]] = heading
	}
	if len(unknown) == 0 {
		return nil
	}
	hint := setting.Messagef("say which column it is with %v, add the column with ALTER TABLE, or leave it out with %v",
		setting.Column, setting.Ignore)
	if len(taken) == 1 {
		hint = setting.Messagef("the file needs a header with the columns' names (%v, %v and %v change how it is read)",
			setting.HeaderLine, setting.Separator, setting.Column)
	}
	var names []string
	for _, c := range l.Columns {
		names = append(names, c.Name)
	}
	return setting.Errorf("table %s has no column %s; it has %s: %s", l.Name, some(unknown), some(names), hint)
}

// some lists names, or the first of many.
func some(names []string) string {
	const most = 16
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}

func sameType(declared string, t value.Type) bool {
	parsed, err := value.ParseType(declared)
	return err == nil && parsed == t
}
