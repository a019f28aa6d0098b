package ledger

import "testing"

// Ann and Bob clash in one cell of a row. Cy has added 1 to its count. A review takes Bob's side, and is then asked about Cy's.
func reviewedTwo(t *testing.T, clash Place, shown string) tale {
	s := newTale(t)
	s.typeIn("start", "base", "10")
	if clash == count {
		s.typeIn("ann", "start", "20")
		s.add("bob", "start", "4")
	} else {
		s.set("ann", "start", clash)
		s.set("bob", "start", clash)
	}
	s.add("cy", "start", "1")
	answers := []Answer{{Source: "bob", Place: clash, Take: Theirs}, {Source: "cy", Place: count, Take: Theirs, Theirs: shown}}
	s.Add("review", Commit{Parents: []string{"ann", "bob", "cy"}, Deed: Deed{Curator: true, Reviews: true, Answers: answers}})
	return s
}

func TestAnAnswerExcusesNoQuestionAboutAnotherCell(t *testing.T) {
	if s := reviewedTwo(t, note, "11"); len(s.Faults) != 1 || s.Faults[0].Promise != OnlyClashesWait {
		t.Errorf("the faults are %v", s.Faults)
	}
}

func TestASecondAnswerGivesTheCountThatWasShown(t *testing.T) {
	for shown, want := range map[string]string{"15": "15", "11": "11", "99": "11"} {
		s := reviewedTwo(t, count, shown)
		if got := s.ValuesAt("review")[count]; got != want || len(s.Faults) > 0 {
			t.Errorf("shown %s, the count is %s, and the faults are %v", shown, got, s.Faults)
		}
	}
}

// A curator adds a species on a side branch, and Ann brings it into her own work.
func TestOnlyAMergeByNameMakesACuratorsWorkAMembers(t *testing.T) {
	for adopts, want := range map[bool]Clash{true: Must, false: Never} {
		s := newTale(t)
		s.Add("trial", Commit{Parents: []string{"base"}, Deed: Deed{Curator: true, Writes: writes{species: {Value: "present"}}}})
		s.set("ann", "base", note)
		s.Add("merge", Commit{Parents: []string{"ann", "trial"}, Deed: Deed{Adopts: adopts, Pulls: !adopts}})
		if got := s.meet(s.history("base"), s.history("merge")).heldByRules(false)[s.stories[species]]; got != want {
			t.Errorf("by name: %v; got %v", adopts, got)
		}
	}
}
