package model_test

import (
	"slices"
	"testing"

	"tabletrail/internal/lab/model"
)

// wantHarm demands one harm among some faults or, if that is empty, no fault.
func wantHarm(t *testing.T, name string, faults []model.Fault, harm model.Harm) {
	t.Helper()
	if harm == "" && len(faults) > 0 || harm != "" && !slices.Contains(harms(faults), harm) {
		t.Errorf("%s: got %v, want %q", name, faults, harm)
	}
}

// forced says that the sample C1 had to go before a site. Any row that stays can stand for its table.
func forced(site, table string) model.Traces {
	return model.Traces{Forced: []model.Child{{Fact: model.Fact{Row: "C1", Column: model.Parent, Value: site}, Table: table}}}
}

// Ann deletes a site with its sample, and Bob the sample alone. Cy may revert Bob's work, and leave the orphan out.
// Then an answer keeps the site for a new sample.
func TestARevertedDeletionKeepsNoChildFromItsParent(t *testing.T) {
	old, late := sample("C1", "S1"), sample("C2", "S1")
	base := version(weir, marsh, old)
	with := version(weir, marsh, old, late)
	without := version(weir, marsh, late)
	for name, c := range map[string]struct {
		reverted bool
		got      model.Version
		harm     model.Harm
	}{
		"reverted, and back": {true, with, ""},
		"reverted, and gone": {true, without, model.Halved},
		"standing, and back": {false, with, model.Back},
		"standing, and gone": {false, without, ""},
	} {
		m := tale{model.New()}
		root := m.edit(seeing(0), version(), base)
		all := root | m.edit(seeing(root), base, version(marsh))
		m.Trace(forced("S1", "S2"))
		bob := m.edit(seeing(root), base, version(weir, marsh))
		all |= bob
		if c.reverted {
			all |= m.edit(seeing(all), version(marsh), version(marsh))
			facts, _ := old.Facts()
			m.Trace(model.Traces{Orphaned: facts, Undone: bob})
		}
		all |= m.edit(seeing(root), base, with)
		answer := model.Answer{Rows: []string{"C2"}, Took: []model.Version{with}, Before: version(marsh)}
		_, faults := m.Decide(seeing(all), version(marsh), c.got, []model.Answer{answer})
		wantHarm(t, name, faults, c.harm)
	}
}

// Bob edits a site, and Ann may have kept it as it was in a revert. A tangle then turns his edit down.
func TestOnlyAnAnswerAboutARowTiesItToATangle(t *testing.T) {
	base := version(weir, marsh)
	for answered, harm := range map[string]model.Harm{"S1": "", "S2": model.Lost} {
		f := newFork(valued("x", "b"), base)
		f.Trace(model.Traces{Answered: []string{answered}})
		answer := model.Answer{Rows: []string{"S1"}, Took: []model.Version{base}, Before: base, Tangled: true}
		_, faults := f.Decide(seeing(f.both), base, base, []model.Answer{answer})
		wantHarm(t, answered, faults, harm)
	}
}

// Ann deletes a site, and Bob's edit of it waits. An answer brings the site back for a new sample, and then his edit is reviewed.
func TestAParentThatComesBackOverrulesNoEditThatWaits(t *testing.T) {
	child := sample("C1", "S1")
	kept := version(weir, marsh, child)
	f := newFork(version(marsh), valued("x", "b"))
	bob := f.both &^ (f.both >> 1)
	hold := f.Hold(bob, model.Branch{Seen: f.both, Tables: version(marsh)}, model.Branch{Seen: f.root | bob, Tables: valued("x", "b")})
	hold.Heard = true
	all := f.both | tale{f.Model}.edit(seeing(f.root), version(weir, marsh), kept)
	answer := model.Answer{Rows: []string{"C1"}, Took: []model.Version{kept}, Before: version(marsh)}
	answer.Disputed = []model.Fact{{Row: "C1", Column: model.Parent, Value: "S1"}}
	decision, _ := f.Decide(model.Viewpoint{Seen: all, Waiting: []model.Waiting{hold}}, version(marsh), kept, []model.Answer{answer})
	wantHarm(t, "with his edit", f.Faults(seeing(all|decision), version(site("S1", "1", "x", "1"), marsh, child)), "")
	wantHarm(t, "without it", f.Faults(seeing(all|decision), kept), model.Lost)
}

// Bob drops a column. Cy drops it too, and may add another of that name in the same commit.
func TestADropLeavesAColumnThatWasAddedAgain(t *testing.T) {
	column := model.Fact{Row: "sites", Column: model.Definition + "d", Value: "d"}
	wide, narrow := version(model.Row{model.Name: column.Row, column.Column: column.Value}), version(model.Row{model.Name: column.Row})
	m := tale{model.New()}
	root := m.edit(seeing(0), version(), wide)
	bob := root | m.edit(seeing(root), wide, narrow)
	cy := m.edit(seeing(root), wide, wide)
	m.Trace(model.Traces{Remade: []model.Fact{column}})
	wantHarm(t, "the old one stays", m.Faults(seeing(bob), wide), model.Back)
	wantHarm(t, "the new one stays", m.Faults(seeing(bob|cy), wide), "")
	wantHarm(t, "the new one goes", m.Faults(seeing(bob|cy), narrow), model.Lost)
}

// In one commit Bob moves a sample to the marsh, and deletes both. An answer keeps the marsh.
func TestAChildBelongsToTheParentThatItHadWithinACommit(t *testing.T) {
	base, edited := version(weir, marsh, sample("C1", "S1")), site("S2", "2", "x", "4")
	anns := version(weir, edited, sample("C1", "S1"))
	keepsMarsh := model.Answer{Rows: []string{"S2"}, Took: []model.Version{anns}, Before: version(weir)}
	keepsSample := model.Answer{Rows: []string{"C1"}, Took: []model.Version{anns}, Before: version(weir, edited)}
	for name, c := range map[string]struct {
		answers []model.Answer
		got     model.Version
		harm    model.Harm
	}{
		"it is gone unasked":    {[]model.Answer{keepsMarsh}, version(weir, edited), model.Halved},
		"it is under the marsh": {[]model.Answer{keepsMarsh, keepsSample}, version(weir, edited, sample("C1", "S2")), ""},
		"it is under a third":   {[]model.Answer{keepsMarsh, keepsSample}, version(weir, edited, sample("C1", "S3")), model.Strayed},
	} {
		m := tale{model.New()}
		root := m.edit(seeing(0), version(), base)
		all := root | m.edit(seeing(root), base, anns) | m.edit(seeing(root), base, version(weir))
		m.Trace(forced("S2", "S1"))
		_, faults := m.Decide(seeing(all), version(weir), c.got, c.answers)
		wantHarm(t, name, faults, c.harm)
	}
}

// The office edits a site, and then restores a copy of it that has the old value. A tangle turns the copy down.
func TestAnOriginalComesBackOnlyAsATangleShowedIt(t *testing.T) {
	base, moved := version(weir, marsh), version(site("S1", "3", "a", "1"), marsh)
	for got, harm := range map[string]model.Harm{"x": "", "": model.Lost} {
		f := newFork(moved, valued("x", "b"))
		office := f.root | f.both&^(f.both>>1)
		all := f.both | tale{f.Model}.edit(seeing(office), valued("x", "b"), base)
		answer := model.Answer{Rows: []string{"S1"}, Took: []model.Version{moved}, Before: moved, Chosen: []string{"x", "1"}}
		answer.Tangled = true
		answer.Copies = answer.Rows
		row := site("S1", "3", got, "1")
		if got == "" {
			delete(row, "v")
		}
		_, faults := f.Decide(seeing(all), moved, version(row, marsh), []model.Answer{answer})
		wantHarm(t, got, faults, harm)
	}
}
