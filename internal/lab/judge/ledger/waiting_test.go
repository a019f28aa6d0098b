package ledger

import "testing"

// answered has Bob and Cy write one note, and somebody answer the clash. Cy's is ours. Ann's note is there to hold Bob's against.
func answered(t *testing.T, who string, take Take) tale {
	s := newTale(t)
	for _, name := range []string{"ann", "bob", "cy"} {
		s.Add(name, Commit{Parents: []string{"base"}, Author: name, Deed: Deed{Writes: writes{note: {Value: name}}}})
	}
	deed := Deed{Curator: who == "ines", Answers: []Answer{{Source: "bob", Place: note, Take: take, Value: "new"}}}
	s.Add("answer", Commit{Parents: []string{"cy", "bob"}, Author: who, Deed: deed})
	return s
}

func TestOnlyAnotherMembersAnswerOverrulesWorkThatWaits(t *testing.T) {
	for _, c := range []struct {
		who    string
		take   Take
		shared string
		want   bool
	}{
		{"cy", Ours, "ann", true},
		{"cy", Value, "ann", true},
		{"cy", Theirs, "ann", false},
		{"cy", Ours, "bob", false},
		{"bob", Ours, "ann", false},
		{"ines", Ours, "ann", false},
	} {
		if got := answered(t, c.who, c.take).OverrulesWaiting("answer", "bob", "bob", c.shared); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestOnlyAnotherMembersAnswerWritesOverAHeldRow(t *testing.T) {
	for _, c := range []struct {
		who  string
		take Take
		want bool
	}{
		{"cy", Ours, true},
		{"cy", Theirs, false},
		{"bob", Ours, false},
		{"ines", Ours, false},
	} {
		s := answered(t, c.who, c.take)
		s.split("main", "ann", "bob", note)
		if got := s.meet(s.history("main"), s.history("answer")).writesOverHeld(s.splits[0]); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestARowWaitsWithAClashOnlyInATableThatItsBacklogAltered(t *testing.T) {
	for _, c := range []struct {
		anns   Place
		alters string
		want   Clash
	}{
		{note, note.Table, May},
		{note, "another", Never},
		{note, "", Never},
		{other, note.Table, Never},
	} {
		s := newTale(t)
		s.set("ann", "base", c.anns)
		s.Add("bob", Commit{Parents: []string{"base"}, Deed: Deed{Writes: writes{note: {Value: "bob"}, far: {Value: "bob"}}, Alters: c.alters}})
		m := s.meet(s.history("ann"), s.history("bob"))
		if got := m.rowsThatWait(m.touched(), true)[far.row()]; got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
