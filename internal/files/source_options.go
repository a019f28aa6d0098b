package files

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// An option may spell a heading loosely. Once it has fallen on one it means that one, and never passes to another that the
// source has fed in its own right.

// narrow keeps the options that name headings to those which a part has. A heading may follow the part's name and a dot.
func (f *feed) narrow(o *ImportOptions, headings []string) {
	f.headings = slices.Clone(headings)
	f.meant = map[string]string{}
	if f.past != nil {
		maps.Copy(f.meant, f.past.last.Meant)
	}
	ignored := f.rowNumbers(headings)
	for _, name := range o.Ignore {
		if _, isThere := f.resolve(name, nil); isThere {
			ignored = append(ignored, f.unqualified(name))
		}
	}
	o.Ignore = ignored
	o.Columns = f.ownPairs(o.Columns, f.source.given.Columns, nil)
	o.Types = f.ownPairs(o.Types, f.source.given.Types, slices.Sorted(maps.Values(o.Columns)))
	f.offer(o.Columns)
}

func (f *feed) unqualified(name string) string {
	return strings.TrimPrefix(name, qualified(f.name, ""))
}

// resolve returns the heading that an option names in this part, or else the one among some new names of headings.
func (f *feed) resolve(name string, newNames []string) (heading string, isThere bool) {
	heading = f.unqualified(name)
	if at := f.placeMeant(heading); at >= 0 {
		f.meant[heading] = f.headings[at]
		heading = f.headings[at]
	} else if at := findHeading(newNames, heading); at >= 0 {
		heading = newNames[at]
	} else if f.name != "" || !isNumber(heading) {
		return "", false
	}
	f.source.matched[name] = true
	return heading, true
}

// placeMeant is findHeading for an option of a source.
func (f *feed) placeMeant(name string) int {
	at := findHeading(f.headings, name)
	if at < 0 || f.past == nil || f.headings[at] == name {
		return at
	}
	meant, isKnown := f.past.last.Meant[name]
	if own := slices.Index(f.headings, meant); isKnown && own >= 0 {
		return own
	}
	// A download of 0.5.0 doesn't say what it meant, but a question could only have Central's own heading for a twin.
	isOthers := isKnown || slices.Contains(centralHeadings, f.headings[at]) && f.source.remembers(qualified(f.name, name))
	if isOthers && f.isSpokenFor(f.headings[at]) {
		return -1
	}
	return at
}

// isSpokenFor reports whether a heading has had a column of its own.
func (f *feed) isSpokenFor(heading string) bool {
	return f.past.headings[heading] != "" || f.source.Columns[heading] != "" || slices.Contains(slices.Collect(maps.Values(f.past.last.Questions)), heading)
}

// remembers reports whether the last download renamed a heading, or left it out.
func (j *sourceImport) remembers(name string) bool {
	last := j.pasts[""].last.Options
	return last.Columns[name] != "" || slices.Contains(last.Ignore, name)
}

// ownPairs returns one of some pairs for each heading that they name. The part's own name wins, and then what the user gives now.
func (f *feed) ownPairs(all, given map[string]string, newNames []string) map[string]string {
	weight := func(name string) (n int) {
		if f.unqualified(name) != name {
			n += 2
		}
		if given[name] != "" {
			n++
		}
		return n
	}
	best := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if heading, isThere := f.resolve(name, newNames); isThere && (best[heading] == "" || weight(name) > weight(best[heading])) {
			best[heading] = name
		}
	}
	kept := map[string]string{}
	for _, name := range best {
		kept[f.unqualified(name)] = all[name]
	}
	return kept
}

// offer notes the headings that the part itself has, and the names that they are given.
func (f *feed) offer(renamed map[string]string) {
	names := slices.Clone(f.headings[:cmp.Or(f.width, len(f.headings))])
	for heading, to := range renamed {
		if findHeading(names, heading) >= 0 {
			names = append(names, to)
		}
	}
	for _, name := range names {
		f.source.offered = append(f.source.offered, name, qualified(f.name, name))
	}
}
