package members

import (
	"slices"
	"strings"
	"unicode"

	"tabletrail/internal/data/history"

	"golang.org/x/text/unicode/norm"
)

// wordsOf returns a name's words, without what a reader would overlook: case, accents, signs and a letter's width.
func wordsOf(name string) []string {
	bare := strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Mn, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(name))
	return strings.FieldsFunc(bare, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

func plainName(name string) string { return strings.Join(wordsOf(name), "") }

// lookAlikes gives one spelling to the letters and digits that look alike in some case or font. It follows wordsOf.
var lookAlikes = strings.NewReplacer(
	"i", "l", "1", "l", "ı", "l", "0", "o", "rn", "m", "vv", "w",
	"а", "a", "в", "b", "с", "c", "е", "e", "н", "h", "і", "l", "ӏ", "l", "ј", "j", "к", "k", "м", "m", "о", "o", "р", "p", "ѕ", "s", "т", "t", "х", "x", "у", "y",
	"α", "a", "β", "b", "ε", "e", "η", "h", "ι", "l", "κ", "k", "μ", "m", "ν", "n", "ο", "o", "ρ", "p", "τ", "t", "χ", "x", "υ", "y", "ζ", "z",
)

// mimicsName reports whether a commit's name only looks like somebody else's. Before format 6 such work could land.
func (r Roster) mimicsName(p Person, c *history.Commit) (bool, error) {
	const sinceFormat = 6
	name := Name(c.Author)
	if c.Stamp() < sinceFormat {
		return false, nil
	}
	looks := func(name string) string { return lookAlikes.Replace(strings.Join(wordsOf(name), " ")) }
	for row, err := range r.All() {
		hasIt := func(name string) bool {
			return hasWordsOf(looks(name), looks(row.Name)) || plainName(name) != "" && plainName(looks(name)) == plainName(looks(row.Name))
		}
		if err != nil || hasIt(name) && !slices.ContainsFunc(p, func(own Row) bool { return hasIt(own.Name) }) {
			return true, err
		}
	}
	return false, nil
}

// mixesAlphabets reports whether a word has letters of two alphabets in which some look alike.
func mixesAlphabets(word string) bool {
	alphabets := 0
	for _, alphabet := range []*unicode.RangeTable{unicode.Latin, unicode.Cyrillic, unicode.Greek} {
		if strings.ContainsFunc(word, func(r rune) bool { return unicode.Is(alphabet, r) }) {
			alphabets++
		}
	}
	return alphabets > 1
}

// borrowsName reports whether a person's commit is under a name that could be taken for somebody else's. People may
// spell their own name as they like. Earlier releases didn't look for a name of one word in a longer one, so it isn't
// looked for in work that they let land.
func (r Roster) borrowsName(p Person, c *history.Commit, landedEarlier bool) (bool, error) {
	name := Name(c.Author)
	isAlike := func(row Row) bool { return plainName(row.Name) == plainName(name) }
	if slices.ContainsFunc(p, isAlike) || strings.EqualFold(name, Address(c.Author)) || name == "" {
		return false, nil
	}
	if strings.ContainsAny(name, "<>@;") || slices.ContainsFunc(wordsOf(name), mixesAlphabets) {
		return true, nil
	}
	for row, err := range r.All() {
		ownHasIt := func(own Row) bool { return hasWordsOf(own.Name, row.Name) }
		isSought := !landedEarlier || len(wordsOf(row.Name)) > 1
		if err != nil || isAlike(row) || isSought && hasWordsOf(name, row.Name) && !slices.ContainsFunc(p, ownHasIt) {
			return true, err
		}
	}
	return r.mimicsName(p, c)
}

// hasWordsOf reports whether a name has, in any order, all the words of another.
func hasWordsOf(name, other string) bool {
	has, wanted := wordsOf(name), wordsOf(other)
	return len(wanted) > 0 && !slices.ContainsFunc(wanted, func(word string) bool { return !slices.Contains(has, word) })
}
