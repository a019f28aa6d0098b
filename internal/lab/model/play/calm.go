package play

import (
	"slices"

	"tabletrail/internal/base/must"
)

// The model demands only safety, which a merge could meet by clashing everywhere. This file says what must not clash.

// mustNotClash has a story for each everyday case. Nothing may clash or be held in a step whose answer is "none".
var mustNotClash = map[string]string{
	"different cells of one row":                         "ann edit site1 v; bob edit site1 w; cy add site1; end: none",
	"different cells of a row without a key":             "ann edit note1 v; bob edit note1 w; cy add note1; end: none",
	"the same value in a plain cell":                     "ann edit site1; bob agree site1; end: none",
	"additions to a count":                               "ann add site1; bob add site1; cy add site1; cy less site1; end: none",
	"equal additions to a count":                         "ann tally 1; bob tally 1; cy tally 1; end: none",
	"additions beside a typed value that waits":          "ann add site1; ann sync; bob type site1; bob sync; cy add site1; cy sync: none; end: add",
	"additions beside a typed value turned down":         "ann add site1; ann sync; bob type site1; bob sync; office review: ours; office sync; cy add site1; end: none",
	"additions beside a rejected value":                  "ann add site1; ann sync; bob type site1; bob sync; office reject 1; cy add site1; end: none",
	"additions beside a review that adds":                "ann type site1; ann sync; bob add site1; bob sync; office review: add; cy sync; cy add site1; cy sync: none; end: none",
	"an addition that was held for another cell":         "ann edit site1, add site1; ann sync; bob edit site1, add site1; bob sync; office review: ours; cy add site1; cy sync: none; end: none",
	"new rows with made-up keys":                         "ann insert sites, insert notes; bob insert sites, insert notes; end: none",
	"a key corrected on one side":                        "ann move site1 3; bob edit site2; end: none",
	"a key corrected alike on both":                      "ann move site2 3; bob move site2 3; end: none",
	"new children under a key that cascades":             "survey cascade; ann move site1 3; bob sample site1; end: none",
	"new children, with that key in their own":           "survey cascade child-key; bob move site1 3; ann sample site1; end: none",
	"new children under a code that cascades":            "survey cascade by-code; ann recode site1 3; bob sample site1; end: none",
	"a column added beside edits":                        "ann widen sites, edit site1 x; bob edit site1, add site1, insert sites; end: none",
	"columns with defaults beside edits":                 "ann widen sites d, widen sites u; bob edit site1, delete site2, insert sites; cy insert sites; end: none",
	"a column renamed beside edits":                      "ann rename sites v, rename sites n; bob edit site1, add site1; cy add site1; end: none",
	"a table renamed beside edits":                       "ann rename sites; bob edit site1, sample site2; end: none",
	"a stale laptop's rows after a rebuild":              "ann rebuild sites, rebuild notes; bob edit site1, add site2, insert sites, edit note1, insert notes; end: none",
	"a file imported again":                              "ann export; ann file add site1, insert notes; ann import: none; ann sync; ann import: none; ann file add site1; ann import: none; end: none",
	"an addition reverted after more":                    "ann add site1; ann sync; bob sync; bob add site1; bob revert 2: none; bob edit site2; end: none",
	"an old edit reverted":                               "ann edit site1; ann sync; bob sync; bob edit site1 w, sample site1; bob revert 2: none; cy edit site2; end: none",
	"a deletion reverted":                                "ann delete site1; ann sync; bob sync; bob edit site2; bob revert 2: none; cy add site2; end: none",
	"a corrected key reverted":                           "survey cascade; ann move site1 3; ann sync; ann edit site2; ann revert 2: none; bob add site2; end: none",
	"a table restored":                                   "ann edit site1, insert sites; ann delete site2; ann restore 1 sites; bob edit sample1; end: none",
	"a commit made again":                                "ann edit site1; ann undo edit site2; bob add site1; end: none",
	"a reference of two columns beside an edit":          "survey child-key plots; ann rehome jar1 4; bob edit jar1; cy add jar1; end: none",
	"a reference of two columns moved alike":             "survey child-key plots; ann rehome jar1 4; bob rehome jar1 4; end: none",
	"a code respelled beside its children":               "survey cascade by-code nocase; ann respell site1; bob rehome sample1 2; cy sample site1; end: none",
	"an edit of a child that lost its parent":            "survey set-null; ann delete site1; bob edit sample1; end: none",
	"a cascading deletion beside other rows":             "survey deletes; ann delete site1; bob sample site2, edit site2; end: none",
	"additions written as upserts":                       "ann upsert site1; bob upsert site1, add site1; end: none",
	"edits beside a copy through a staging table":        "ann rebuild sites staging; bob edit site1, insert sites; end: none",
	"a row typed in again just as it was":                "ann again site1, edit site2; bob edit site1, add site1, sample site1; end: none",
	"a table typed in again, and renamed":                "ann remake sites; ann rename sites; bob edit site1, sample site2; end: none",
	"an edit beside a deletion that was reverted":        "ann delete site2; ann sync; ann revert 1; ann sync; bob edit site2, sample site2; end: none",
	"an edit beside a deletion that was restored":        "ann delete site2; ann sync; ann restore 1; ann sync; bob edit site2, sample site2; end: none",
	"an edit of a new row that was deleted and restored": "ann insert site3; ann sync; bob sync; ann delete site3; ann restore 1; bob edit site3; end: none",
	"an edit of a new row that a curator kept":           "ann insert site3; ann sync; bob sync; cy sync; bob edit site3; bob sync; ann delete site3; ann pull: theirs; cy edit site3 w; end: none",
	"an edit of a new row beside a new key":              "ann sample site1; ann sync; bob sync; ann rekey samples; bob edit sample2; end: none",
	"edits that a watch has met before their commit":     "ann edit site1, add site1; ann sync; bob watch edit site1 w, add site1; end: none",
	"two curators who decide alike":                      "ann edit site1; ann sync; bob edit site1; bob sync; office review: theirs; cy review: theirs; end: none",
	"two curators who add alike":                         "ann type site1; ann sync; bob add site1; bob sync; office review: add; cy review: add; end: none",
	"two curators who keep a row alike":                  "ann delete site2; ann sync; bob add site2; bob sync; office review: theirs; cy review: theirs; end: none",
}

func parse(text string) Story { return must.Get(Parse(text)) }

// calm is the feature whose stories are random mixes of what must not clash.
const calm = "calm"

// calmEdits are those that anyone may make in such a story, and ownEdits those that only one person may.
var (
	calmEdits = []string{"add site1", "add site1", "add note1", "insert sites", "insert notes"}
	ownEdits  = map[string][]string{
		"office": {"widen TABLE", "widen TABLE d", "widen TABLE u", "rename TABLE", "rename TABLE v", "rename TABLE n", "edit site1 x"},
		"ann":    {"edit site1 v", "edit note1 v", "edit sample1 v"},
		"bob":    {"edit site1 w", "edit note1 w", "edit sample1 w"},
		"cy":     {"move site2 3", "move site3 2"},
	}
)

func (in *inventor) calmStory() Story {
	story := Story{Survey: []string{cascade}, End: []string{none}}
	if in.IntN(2) == 0 {
		story.Survey = append(story.Survey, byCode)
	}
	in.cast = people
	in.tables = []string{sites, samples, notes}
	for range 6 + in.IntN(14) {
		who := in.pick(people)
		in.edits = slices.Concat(calmEdits, ownEdits[who], []string{"sample site#"})
		what := in.pick([]string{"EDIT", "EDIT", "EDIT", "EDIT, EDIT", "tally 1", "sync", "sync", "close", "pull", "merge PERSON", "sync stick"})
		story.Steps = append(story.Steps, Step{who, in.fill(what), []string{none}})
	}
	return story
}
