package members

import (
	"slices"
	"strings"
	"unicode"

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
func (r Roster) borrowsName(p Person, author string, landedEarlier bool) (bool, error) {
	name := Name(author)
	isAlike := func(row Row) bool { return plainName(row.Name) == plainName(name) }
	if slices.ContainsFunc(p, isAlike) || strings.EqualFold(name, Address(author)) || name == "" {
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
	return false, nil
}

// hasWordsOf reports whether a name has, in any order, all the words of another.
func hasWordsOf(name, other string) bool {
	has, wanted := wordsOf(name), wordsOf(other)
	return len(wanted) > 0 && !slices.ContainsFunc(wanted, func(word string) bool { return !slices.Contains(has, word) })
}
