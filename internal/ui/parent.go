package ui

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"tabletrail"
)

const (
	// findingTime is how long one call may look for the parents that were typed by name.
	findingTime = 10 * time.Second
	// shortestName is how many characters of a name must be typed. Fewer are more likely a mistyped code.
	shortestName = 3
	// namedMatches is how many of the rows that a name could mean are listed.
	namedMatches = 3
)

// A parentFinder finds the row that a person means by a few letters of its name. It does so in the program, so that
// what is saved doesn't depend on whether the list of suggestions had arrived.
type parentFinder struct {
	deadline time.Time
	known    map[[2]string][]*tabletrail.Row
}

func newParentFinder() *parentFinder {
	return &parentFinder{deadline: time.Now().Add(findingTime), known: map[[2]string][]*tabletrail.Row{}}
}

// A lookup says how a text may stand for a parent.
type lookup struct {
	// mayBeNew lets pass a key that no row has yet, as for a row that refers to itself.
	mayBeNew bool
	// whole means that the start of a name is not enough.
	whole bool
}

// keyFor reads what was typed for a column that holds a parent's key: that key, or words that name one row.
func (f *parentFinder) keyFor(ctx context.Context, c tabletrail.Column, parent *tabletrail.Table, text string, how lookup) (tabletrail.Value, error) {
	key, misfit := parseCell(c, &text)
	if !strings.ContainsFunc(text, unicode.IsLetter) {
		return key, misfit
	}
	if misfit == nil {
		exact := tabletrail.Search{Filters: []tabletrail.Filter{{Column: parent.Columns[parent.Key[0]].Name, Op: "is", Value: key.Text()}}, Limit: 1}
		if page, err := parent.Find(ctx, exact, 0); err == nil && len(page.Rows) > 0 {
			return key, nil
		}
	}
	rows, complete, err := f.named(ctx, parent, text)
	switch {
	case err != nil:
		return key, err
	case !complete:
		return key, wrongValue(c, "It takes too long to find %s in %s. Pick it from the list.", quoted(text), parent.Name)
	case len(rows) == 1 && how.whole && !isCalled(parent.Schema, rows[0], text):
		return key, wrongValue(c, "%s is only part of a name. Do you mean %s?", quoted(text), alternatives(parent, rows))
	case len(rows) == 1:
		return rows[0].Values[parent.Key[0]], nil
	case len(rows) > 1:
		return key, wrongValue(c, "%s could be %s. Type more of it, or pick one from the list.", quoted(text), alternatives(parent, rows))
	case misfit == nil && how.mayBeNew:
		return key, nil // the foreign key has the last word
	default:
		return key, wrongValue(c, "There is no row of %s called %s.%s", parent.Name, quoted(text), suggestion(ctx, parent, text))
	}
}

// suggestion names the first rows that have a text in another cell than their names. It is only a hint, so it looks briefly.
func suggestion(ctx context.Context, t *tabletrail.Table, text string) string {
	page, err := t.Find(ctx, tabletrail.Search{Text: text, Limit: namedMatches + 1}, searchTime)
	if err != nil || len(page.Rows) == 0 {
		return ""
	}
	return " Do you mean " + alternatives(t, page.Rows) + "?"
}

func alternatives(t *tabletrail.Table, rows []*tabletrail.Row) string {
	var titles []string
	for _, row := range rows[:min(len(rows), namedMatches)] {
		titles = append(titles, spellNames(t.Schema, row))
	}
	if len(rows) > namedMatches {
		titles = append(titles, "others")
	}
	return strings.Join(titles, " or ")
}

// namesOfRow returns the texts that name a row, and don't merely describe it: those in a column of text that is unique or
// whose heading says so. Failing those, its title must do.
func namesOfRow(schema *tabletrail.Schema, row *tabletrail.Row) (names []string) {
	isNamed := false
	for i, c := range schema.Columns {
		if !isText(c) || refers(schema, i) || !c.Unique && !headsNames(schema, c) {
			continue
		}
		v := row.Values[i]
		if isMadeUp(v.Text()) {
			continue
		}
		isNamed = true
		if !v.IsNull() {
			names = append(names, v.Text())
		}
	}
	if !isNamed {
		return []string{titleOf(schema, row)}
	}
	return names
}

// headsNames reports whether a column is called a name, or part of a taxon's, or as its table is.
func headsNames(schema *tabletrail.Schema, c tabletrail.Column) bool {
	isNaming := func(word string) bool { return slices.Contains([]string{"name", "genus", "epithet"}, word) }
	return slices.ContainsFunc(wordsOf(c.Name), isNaming) || strings.EqualFold(c.Name, schema.Name) || strings.EqualFold(c.Name+"s", schema.Name)
}

// isCalled reports whether a text is the whole of one of a row's names. Beside those of namesOfRow, that may be a column
// such as scientificname, or a title of two cells, such as a genus and a species.
func isCalled(schema *tabletrail.Schema, row *tabletrail.Row, text string) bool {
	names := namesOfRow(schema, row)
	title := titleOf(schema, row)
	isOneCell := false
	for i, c := range schema.Columns {
		if !isText(c) || row.Values[i].IsNull() {
			continue
		}
		isOneCell = isOneCell || row.Values[i].Text() == title
		if strings.HasSuffix(strings.ToLower(c.Name), "name") && !refers(schema, i) {
			names = append(names, row.Values[i].Text())
		}
	}
	if !isOneCell {
		names = append(names, title)
	}
	return slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, strings.TrimSpace(text)) })
}

// spellNames words a row as in "MIL (Old weir)".
func spellNames(schema *tabletrail.Schema, row *tabletrail.Row) string {
	title := titleOf(schema, row)
	names := namesOfRow(schema, row)
	switch {
	case len(names) == 0:
		return cmp.Or(title, row.Values[schema.Key[0]].Text())
	case title == "" || strings.Contains(title, names[0]):
		return cmp.Or(title, names[0])
	default:
		return names[0] + " (" + title + ")"
	}
}

// named returns some of the rows that have a text for a name or, if none has, whose names have words that begin with its words.
func (f *parentFinder) named(ctx context.Context, t *tabletrail.Table, text string) (rows []*tabletrail.Row, complete bool, err error) {
	asked := [2]string{t.Name, text}
	if rows, ok := f.known[asked]; ok {
		return rows, true, nil
	}
	var same, begun []*tabletrail.Row
	finding, cancel := context.WithDeadline(ctx, f.deadline)
	defer cancel()
	for row, err := range allRows(finding, t, tabletrail.Search{Text: text}) {
		if finding.Err() != nil {
			return nil, false, ctx.Err()
		}
		if err != nil {
			return nil, false, err
		}
		names := namesOfRow(t.Schema, row)
		if isCalled(t.Schema, row, text) {
			same = append(same, row)
		} else if len(begun) <= namedMatches && begins(strings.Join(names, " "), text) {
			begun = append(begun, row)
		}
		if len(same) > 1 {
			break
		}
	}
	if len(same) == 0 {
		same = begun
	}
	f.known[asked] = same
	return same, true, nil
}

// begins reports whether each word of a text begins a word of a title. A number must be all there: "pond 1" is not "Pond 12".
func begins(title, text string) bool {
	if utf8.RuneCountInString(strings.TrimSpace(text)) < shortestName {
		return false
	}
	words := wordsOf(title)
	typed := wordsOf(text)
	return len(typed) > 0 && !slices.ContainsFunc(typed, func(start string) bool {
		if strings.ContainsFunc(start, unicode.IsDigit) {
			return !slices.Contains(words, start)
		}
		return !slices.ContainsFunc(words, func(word string) bool { return strings.HasPrefix(word, start) })
	})
}

func wordsOf(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// namedRow returns the one row of a table that a text names, or nil. The list of suggestions marks it.
func namedRow(ctx context.Context, state *tabletrail.State, in struct{ Table, Text string }) (*shownRow, error) {
	t, err := state.Working().Table(in.Table)
	if err != nil || !strings.ContainsFunc(in.Text, unicode.IsLetter) {
		return nil, err
	}
	rows, _, err := newParentFinder().named(ctx, t, in.Text)
	if err != nil || len(rows) != 1 {
		return nil, err
	}
	shown, err := showRows(ctx, state, t, gridBytes, rows[0])
	if err != nil {
		return nil, err
	}
	return &shown[0], nil
}

// parentKey returns the key that a text stands for in a column, for a filter. In a column that holds no key, it is the text.
func parentKey(ctx context.Context, state *tabletrail.State, in struct{ Table, Column, Text string }) (string, error) {
	t, err := state.Working().Table(in.Table)
	if err != nil {
		return "", err
	}
	i, err := t.Position(in.Column)
	parent := parentsOf(state.Working(), t.Schema)[i]
	if parent == nil {
		return in.Text, err
	}
	key, err := newParentFinder().keyFor(ctx, t.Columns[i], parent.Table, in.Text, lookup{})
	return key.Text(), err
}
