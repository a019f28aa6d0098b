package play

import "testing"

// Each story goes wrong without its rule, which .ci/mutations checks by taking the rule out.
func TestTheRulesOfIdentity(t *testing.T) {
	for rule, story := range map[string]string{
		"an inserted row is new":                       "ann delete site2, insert site2; bob edit site2 w; end: all-ours",
		"unless it equals the committed one":           "ann again site1, edit site2; bob edit site1; end: none",
		"an answer copies the ID":                      "ann delete site2; bob edit site2; end: all-theirs",
		"a table is the one whose name it takes":       "ann remake sites; ann rename sites; bob edit site1; end: none",
		"ending a row clashes with an edit":            "ann replace site2 1; bob edit site1; end: all-theirs",
		"two inserts under one key are one row":        "ann derive site3; ann delete site2; bob insert site3; end: cells",
		"one row that both bring back is there once":   "ann move site2 3; ann delete site3; ann sync; bob sync; ann revert 1; bob restore 2; end: all-ours",
		"a reference means the parent's ID":            "ann delete site2, insert site2; bob sample site2; end: all-theirs",
		"a parent that is kept has its children":       "survey deletes; ann edit site1; bob delete site1; end: all-ours",
		"a query's rows clash with all that they oust": "ann reload sites; bob edit site2; end: all-theirs",
		"and they wait with them":                      "survey most-rows; ann reload sites; ann sync",
		"a cascade waits with its cause":               "survey loose; ann edit site1; ann sync; bob purge site1; bob sync; office reject 1",
	} {
		if failure := Play(t.Context(), QuickFolder(), parse(story), false).Failure; failure != nil {
			t.Errorf("%s: %s: %s\n%s", rule, failure.Kind, failure.Detail, story)
		}
	}
}
