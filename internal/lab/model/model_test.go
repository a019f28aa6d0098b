package model_test

import (
	"slices"
	"testing"

	"tabletrail/internal/lab/model"
)

// A fork has two sites and a sample, and what two people have done to them.
type fork struct {
	*model.Model
	root, both model.Events
}

func site(name, key, value, count string) model.Row {
	return model.Row{model.Name: name, model.Key: key, "v": value, model.Count: count}
}

func sample(name, parent string) model.Row { return model.Row{model.Name: name, model.Parent: parent} }

var (
	weir  = site("S1", "1", "a", "1")
	marsh = site("S2", "2", "b", "4")
)

func version(rows ...model.Row) model.Version { return model.NewVersion(rows) }

func newFork(ours, theirs model.Version) fork {
	f := fork{Model: model.New()}
	f.Add(16)
	f.Add(64)
	base := version(weir, marsh)
	f.root = f.Record(model.Edit, model.Viewpoint{}, model.Changes(version(), base))
	f.both = f.root
	for _, side := range []model.Version{ours, theirs} {
		f.both |= f.Record(model.Edit, model.Viewpoint{Seen: f.root}, model.Changes(base, side))
	}
	return f
}

func harms(faults []model.Fault) (all []model.Harm) {
	for _, f := range faults {
		all = append(all, f.Harm)
	}
	return all
}

func TestCleanResults(t *testing.T) {
	counted := func(count string) model.Version { return version(site("S1", "1", "a", count), marsh) }
	swapped := []model.Row{site("S1", "2", "a", "1"), site("S2", "1", "b", "4")}
	swappedWith := func(child model.Row) model.Version { return version(append(slices.Clone(swapped), child)...) }
	sampled := version(weir, marsh, sample("C1", "S1"))
	for name, c := range map[string]struct {
		ours, theirs, result model.Version
		harm                 model.Harm
	}{
		"additions add":              {counted("17"), counted("65"), counted("81"), ""},
		"one is lost":                {counted("17"), counted("65"), counted("17"), model.Lost},
		"one addition counts twice":  {counted("17"), counted("17"), counted("33"), model.Miscounted},
		"a correction counts twice":  {counted("256"), counted("256"), counted("511"), model.Miscounted},
		"a typed count gains":        {counted("256"), counted("17"), counted("272"), model.Summed},
		"a side is picked":           {version(site("S1", "1", "x", "1"), marsh), version(site("S1", "1", "y", "1"), marsh), version(site("S1", "1", "x", "1"), marsh), model.Lost},
		"a value beats an emptying":  {version(model.Row{model.Name: "S1", model.Key: "1", model.Count: "1"}, marsh), valued("y", "b"), valued("y", "b"), model.Picked},
		"a deleted row returns":      {version(marsh), counted("17"), counted("17"), model.Back},
		"a child follows its parent": {version(swapped...), sampled, swappedWith(sample("C1", "S1")), ""},
		"a child keeps the key":      {version(swapped...), sampled, swappedWith(sample("C1", "S2")), model.Strayed},
		"a moved row stays too":      {version(site("S1", "3", "a", "1"), marsh), sampled, version(weir, site("S1", "3", "a", "1"), marsh), model.Doubled},
	} {
		f := newFork(c.ours, c.theirs)
		got := harms(f.Faults(model.Viewpoint{Seen: f.both}, c.result))
		if c.harm == "" && len(got) > 0 || c.harm != "" && !slices.Contains(got, c.harm) {
			t.Errorf("%s: got %v, want %q", name, got, c.harm)
		}
	}
}

func valued(first, second string) model.Version {
	return version(site("S1", "1", first, "1"), site("S2", "2", second, "4"))
}

func take(value string) []model.Answer {
	disputed := []model.Fact{{Column: "v", Value: "x"}, {Column: "v", Value: "y"}}
	return []model.Answer{{Column: "v", Shown: []string{"a", "x", "y"}, Chosen: []string{value}, Disputed: disputed}}
}

func TestAnAnswerExcusesOnlyWhatItAsks(t *testing.T) {
	for result, right := range map[[2]string]bool{{"x", "z"}: true, {"y", "z"}: false, {"a", "z"}: false, {"x", "b"}: false} {
		f := newFork(valued("x", "b"), valued("y", "z"))
		_, faults := f.Decide(model.Viewpoint{Seen: f.both}, valued("x", "b"), valued(result[0], result[1]), take("x"))
		if right != (len(faults) == 0) {
			t.Errorf("%v has the faults %v", result, faults)
		}
	}
}

// The office has edited a site, and the field has added a sample there. A conflict row is about that sample.
func TestAnAnswerAboutAChildLeavesItsParentsCells(t *testing.T) {
	ours, theirs := version(site("S1", "1", "x", "1"), marsh), version(weir, marsh, sample("C1", "S1"))
	answer := model.Answer{Rows: []string{"C1"}, Took: []model.Version{theirs}, Before: ours}
	for value, right := range map[string]bool{"x": true, "a": false} {
		f := newFork(ours, theirs)
		got := version(site("S1", "1", value, "1"), marsh, sample("C1", "S1"))
		if _, faults := f.Decide(model.Viewpoint{Seen: f.both}, ours, got, []model.Answer{answer}); right != (len(faults) == 0) {
			t.Errorf("%s has the faults %v", value, faults)
		}
	}
}

func TestDecisionsThatDifferLeaveNoCleanResult(t *testing.T) {
	f := newFork(valued("x", "b"), valued("y", "b"))
	all := f.both
	for _, value := range []string{"x", "y"} {
		decision, _ := f.Decide(model.Viewpoint{Seen: f.both}, valued("x", "b"), valued(value, "b"), take(value))
		all |= decision
	}
	for _, value := range []string{"a", "x", "y"} {
		if len(f.Faults(model.Viewpoint{Seen: all}, valued(value, "b"))) == 0 {
			t.Errorf("%s passes", value)
		}
	}
}

func TestWorkWaitsOnlyWhereABranchHasIt(t *testing.T) {
	f := newFork(valued("x", "b"), valued("y", "z"))
	theirs := f.both &^ (f.both >> 1)
	shared := valued("x", "z")
	for branch, right := range map[string]bool{"y": true, "a": false} {
		at := model.Viewpoint{Seen: f.both, Waiting: []model.Waiting{f.Hold(theirs, model.Branch{Seen: f.both, Tables: shared}, model.Branch{Seen: f.both, Tables: valued(branch, "z")})}}
		if faults := f.Faults(at, shared); right != (len(faults) == 0) {
			t.Errorf("with %s on the branch, the faults are %v", branch, faults)
		}
		if len(f.Faults(at, valued("x", "b"))) == 0 {
			t.Error("a row that has landed may be lost while another waits")
		}
	}
}

// A cell is emptied and restored, and everybody hears of that. Then one empties it again, while another writes in it.
func TestARestoringThatBothHaveSeenExcusesNoPick(t *testing.T) {
	full, empty := valued("a", "b"), version(model.Row{model.Name: "S1", model.Key: "1", model.Count: "1"}, marsh)
	m := model.New()
	var common model.Events
	for _, step := range [][2]model.Version{{version(), full}, {full, empty}, {empty, full}} {
		common |= m.Record(model.Edit, model.Viewpoint{Seen: common}, model.Changes(step[0], step[1]))
	}
	all := common
	for _, side := range []model.Version{empty, valued("y", "b")} {
		all |= m.Record(model.Edit, model.Viewpoint{Seen: common}, model.Changes(full, side))
	}
	if got := harms(m.Faults(model.Viewpoint{Seen: all}, valued("y", "b"))); !slices.Contains(got, model.Picked) {
		t.Errorf("got %v", got)
	}
}

// The office has deleted a site, Ann has edited it, and Bob has added a sample there. One answer brings the site back with
// her edit, and a later one keeps his sample.
func TestALaterAnswerLeavesARowThatCameBack(t *testing.T) {
	anns, bobs := valued("x", "b"), version(weir, marsh, sample("C1", "S1"))
	answers := []model.Answer{
		{Rows: []string{"S1"}, Took: []model.Version{anns}, Before: version(marsh), Chosen: []string{"x"}},
		{Rows: []string{"C1"}, Took: []model.Version{bobs}, Before: anns},
	}
	for value, right := range map[string]bool{"x": true, "a": false} {
		f := newFork(version(marsh), anns)
		all := f.both | f.Record(model.Edit, model.Viewpoint{Seen: f.root}, model.Changes(version(weir, marsh), bobs))
		got := version(site("S1", "1", value, "1"), marsh, sample("C1", "S1"))
		if _, faults := f.Decide(model.Viewpoint{Seen: all}, version(marsh), got, answers); right != (len(faults) == 0) {
			t.Errorf("%s has the faults %v", value, faults)
		}
	}
}

// Both empty a count, and one of them adds as many again.
func TestAnEmptyingLeavesSightingsThatWereAddedAgain(t *testing.T) {
	empty := version(site("S1", "1", "a", "0"), marsh)
	f := newFork(empty, version(weir, marsh))
	f.Trace(model.Traces{Recounted: []model.Fact{{Row: "S1", Column: model.Count, Value: "1"}}})
	if got := harms(f.Faults(model.Viewpoint{Seen: f.both}, empty)); !slices.Contains(got, model.Lost) {
		t.Errorf("got %v", got)
	}
}

// A tale is a model whose events are told one at a time.
type tale struct{ *model.Model }

func (m tale) edit(at model.Viewpoint, before, after model.Version) model.Events {
	return m.Record(model.Edit, at, model.Changes(before, after))
}

func seeing(events model.Events) model.Viewpoint { return model.Viewpoint{Seen: events} }

// The office edits a site. Ann deletes it, and its sample goes by cascade. Her deletion of the site waits.
func TestACascadeWaitsWithItsCause(t *testing.T) {
	child := sample("C1", "S1")
	base, edited := version(weir, marsh, child), version(site("S1", "1", "x", "1"), marsh, child)
	for shared, right := range map[*model.Version]bool{&edited: true, new(valued("x", "b")): false} {
		m := tale{model.New()}
		root := m.edit(seeing(0), version(), base)
		office := root | m.edit(seeing(root), base, edited)
		ann := m.edit(seeing(root), base, version(marsh))
		m.Trace(model.Traces{Cascaded: []model.Child{{Fact: model.Fact{Row: "C1", Column: model.Parent, Value: "S1"}}}})
		hold := m.Hold(ann, model.Branch{Seen: office | ann, Tables: *shared}, model.Branch{Seen: root | ann, Tables: version(marsh)})
		at := model.Viewpoint{Seen: office | ann, Waiting: []model.Waiting{hold}}
		if faults := m.Halved(at, model.Branch{Seen: office, Tables: edited}, *shared); right != (len(faults) == 0) {
			t.Errorf("the faults are %v", faults)
		}
	}
}

// Ann deletes a site, and its sample goes by cascade. One answer takes the base and another the office's side, and the sample
// stays deleted. That is wrong even if the base lacks it.
func TestNoBaseExcusesTheLossOfAChild(t *testing.T) {
	child, dry := sample("C1", "S1"), site("S1", "1", "x", "1")
	for _, officeHadIt := range []bool{true, false} {
		m := tale{model.New()}
		root := m.edit(seeing(0), version(), version(weir, marsh))
		sampled := root | m.edit(seeing(root), version(weir, marsh), version(weir, marsh, child))
		office := root
		if officeHadIt {
			office = sampled
		}
		office |= m.edit(seeing(office), version(weir), version(dry))
		ann := sampled | m.edit(seeing(sampled), version(weir, marsh, child), version(marsh))
		m.Trace(model.Traces{Cascaded: []model.Child{{Fact: model.Fact{Row: "C1", Column: model.Parent, Value: "S1"}, Table: "S2"}}})
		answers := []model.Answer{
			{Rows: []string{"S1"}, Before: version(marsh)},
			{Rows: []string{"S1"}, Before: version(weir, marsh), Took: []model.Version{version(dry, marsh, child)}, Chosen: []string{"x"}},
		}
		_, faults := m.Decide(seeing(office|ann), version(marsh), version(dry, marsh), answers)
		if !slices.ContainsFunc(faults, func(f model.Fault) bool { return f.Harm == model.Halved }) {
			t.Errorf("the office had the sample: %v; the faults are %v", officeHadIt, faults)
		}
	}
}

var emptied = version(model.Row{model.Name: "S1", model.Key: "1", model.Count: "1"}, marsh)

// The office deletes a row, and brings it back with an empty cell. Bob writes in that cell, and keeps his value in a
// conflict row. Ann empties it too.
func TestOnlyAnAnswerAgainstAnEmptyCellExcusesAPick(t *testing.T) {
	for _, showedEmpty := range []bool{true, false} {
		f := newFork(valued("y", "b"), version(marsh))
		deletion := f.both &^ (f.both >> 1)
		f.both |= tale{f.Model}.edit(seeing(f.root|deletion), version(marsh), emptied)
		answer := model.Answer{Column: "v", Rows: []string{"S1"}, Shown: []string{"a", "y"}, Chosen: []string{"y"}, ShowedEmpty: showedEmpty}
		decision, _ := f.Decide(seeing(f.both), valued("y", "b"), valued("y", "b"), []model.Answer{answer})
		second := tale{f.Model}.edit(seeing(f.root), valued("a", "b"), emptied)
		if faults := f.Faults(seeing(f.both|decision|second), valued("y", "b")); showedEmpty != (len(faults) == 0) {
			t.Errorf("the faults are %v", faults)
		}
	}
}

// Ann's value is held, since Bob emptied that cell. She writes it again, and then deletes the row.
func TestARewritingExcusesAPickOnlyWhileItStands(t *testing.T) {
	full := valued("y", "b")
	for _, removalIsHeld := range []bool{true, false} {
		f := newFork(emptied, full)
		anns := f.both &^ (f.both >> 1)
		hold := f.Hold(anns, model.Branch{Seen: f.both, Tables: emptied}, model.Branch{Seen: f.root | anns, Tables: full})
		hold.Heard = true
		at := model.Viewpoint{Seen: f.both, Waiting: []model.Waiting{hold}}
		at.Seen |= tale{f.Model}.edit(at, emptied, full)
		removal := tale{f.Model}.edit(at, full, version(marsh))
		at.Seen |= removal
		if removalIsHeld {
			f.Hold(removal, model.Branch{Seen: at.Seen, Tables: full}, model.Branch{Seen: at.Seen, Tables: version(marsh)})
		}
		if got := harms(f.Faults(seeing(at.Seen), full)); removalIsHeld == slices.Contains(got, model.Picked) {
			t.Errorf("held: %v, and the harms are %v", removalIsHeld, got)
		}
	}
}

// Cy deletes a site and makes a column NOT NULL. An answer keeps Ann's sample there, and the constraint is gone.
func TestNoAnswerForAnOrphanExcusesALostConstraint(t *testing.T) {
	rule := model.Fact{Row: "sites", Column: model.Definition + "v rule", Value: "NOT NULL"}
	loose, strict := model.Row{model.Name: rule.Row}, model.Row{model.Name: rule.Row, rule.Column: rule.Value}
	blank := model.Row{model.Name: "S1", model.Key: "1", model.Count: "1"}
	for name, c := range map[string]struct{ back, child model.Row }{
		"the parent has a NULL":     {blank, sample("C1", "S1")},
		"it comes back full":        {weir, sample("C1", "S1")},
		"the sample is not its own": {blank, sample("C1", "S2")},
	} {
		m := tale{model.New()}
		base := version(loose, weir, marsh)
		anns, cys := version(loose, blank, marsh, c.child), version(strict, marsh)
		root := m.edit(seeing(0), version(), base)
		all := root | m.edit(seeing(root), base, anns) | m.edit(seeing(root), base, cys)
		answer := model.Answer{Rows: []string{"C1"}, Took: []model.Version{anns}, Before: cys}
		_, faults := m.Decide(seeing(all), anns, version(loose, c.back, marsh, c.child), []model.Answer{answer})
		if !slices.ContainsFunc(faults, func(f model.Fault) bool { return f.Fact == rule }) {
			t.Errorf("%s: the faults are %v", name, faults)
		}
	}
}

// The office's deletion of a site waits, since Ann has added a sample there. The office then keeps her sample.
func TestAParentThatComesBackWithItsChildMustStay(t *testing.T) {
	anns := version(weir, marsh, sample("C1", "S1"))
	f := newFork(anns, version(marsh))
	deletion := f.both &^ (f.both >> 1)
	hold := f.Hold(deletion, model.Branch{Seen: f.both, Tables: anns}, model.Branch{Seen: f.root | deletion, Tables: version(marsh)})
	hold.Heard = true
	disputed := []model.Fact{{Row: "C1", Column: model.Parent, Value: "S1"}}
	answer := model.Answer{Rows: []string{"C1"}, Took: []model.Version{anns}, Before: version(marsh), Disputed: disputed}
	decision, _ := f.Decide(model.Viewpoint{Seen: f.both, Waiting: []model.Waiting{hold}}, version(marsh), anns, []model.Answer{answer})
	if faults := f.Faults(seeing(f.both|decision), anns); len(faults) > 0 {
		t.Errorf("with the site, the faults are %v", faults)
	}
	if got := harms(f.Faults(seeing(f.both|decision), version(marsh, sample("C1", "S1")))); !slices.Contains(got, model.Lost) {
		t.Errorf("without the site, the harms are %v", got)
	}
}
