package play

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
)

// intricacies are features that need a story to themselves, since they go wrong only where two people both meet them.
// Each of their surveys may be several words.
var intricacies = map[string]feature{
	"pairs": {
		surveys: []string{plots + " " + childKey},
		edits: []string{
			"rehome jar1 2", "rehome jar1 3", "rehome jar1 4", "rehome jar# #", "rehome jar# #", "jar sample#", "add jar#", "edit jar1",
			"move sample# #", "rehome sample# #", "delete sample#", "swap site1 2", "move site# #",
		},
	},
	"collations": {
		surveys: []string{noCase + " " + byCode},
		edits: []string{
			"respell site#", "respell site1", "respell site1", "rehome sample# #", "rehome sample1 2", "sample site#", "recode site# #",
			"add sample1", "delete site#", "insert site#",
		},
	},
	"actions": {
		surveys: []string{setNull, setNull, deletes},
		edits: []string{
			"delete site1", "delete site#", "replace site# #", "reenter site1", "edit site1", "add site1", "sample site#", "rehome sample# #",
			"clear sample# site", "edit sample1", "insert site#", "move site# #", "jar sample#",
		},
	},
	"rebuilds": {edits: []string{
		"rebuild TABLE COPYING", "renumber TABLE COPYING", "reorder sites COPYING", "renumber sites", "edit ROW", "edit ROW w", "add ROW", "add ROW",
		"sample site#", "insert site#", "delete ROW",
	}},
	"births":  {deeds: []string{"enter 2", "enter 2", "enter 2", "enter 3", "strike 2", "shift 2", "mark 2b", "revert #", "sync"}},
	"repeats": {deeds: []string{"mark 1a", "mark 1b", "mark 1b", "mark 1b", "mark 1c", "revert #", "revert #", "sync"}},
	"sums":    {surveys: []string{integers}, deeds: []string{"tally 1", "tally 1", "tally 2", "tally 2", "sync"}},
	"queries": {edits: []string{"derive site3", "derive site4", "derive site5", "delete site1", "delete site#", "edit site1", "add site#", "sample site#"}},
	longCommits: {edits: []string{
		"recount ROW EMPTYING", "recount ROW EMPTYING", "zero ROW", "zero ROW", "upsert ROW", "add ROW", "type ROW", "edit ROW", "edit ROW w", "reenter ROW",
		"move site# #", "swap site1 2", "delete ROW", "insert site#",
	}},
}

const longCommits = "statements"

// Intricacies returns the names of all, in order.
func Intricacies() []string { return slices.Sorted(maps.Keys(intricacies)) }

// InventIntricate returns a seed's story about one or two of some intricacies. It may also use up to three of some features.
func InventIntricate(seed uint64, features, about []string) Story {
	dice := rand.New(rand.NewPCG(seed, 1))
	features = slices.DeleteFunc(slices.Clone(features), func(name string) bool { return name == calm })
	return invent(seed, some(dice, features, dice.IntN(4)), some(dice, about, 1+dice.IntN(2)))
}

// some returns up to n of the names.
func some(dice *rand.Rand, names []string, n int) (picked []string) {
	for _, i := range dice.Perm(len(names))[:min(n, len(names))] {
		picked = append(picked, names[i])
	}
	return picked
}

// stress makes an intricacy part of a story.
func (in *inventor) stress(name string, story *Story) {
	f := intricacies[name]
	in.edits = append(in.edits, f.edits...)
	in.commits = append(in.commits, slices.Repeat(f.deeds, 3)...) // so that most steps are these
	if name == longCommits {
		in.commits = append(in.commits, "EDIT, EDIT", "EDIT, EDIT, EDIT, EDIT", "EDIT, EDIT, EDIT, EDIT, EDIT, EDIT")
	}
	if len(f.surveys) == 0 {
		return
	}
	for word := range strings.FieldsSeq(in.pick(f.surveys)) {
		if !story.has(word) {
			story.Survey = append(story.Survey, word)
		}
	}
}
