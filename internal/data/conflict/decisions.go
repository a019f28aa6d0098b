package conflict

import (
	"bytes"
	"iter"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// A Fate says that a whole row went from its table, or came back.
type Fate = record.Fate

// The fates of a row.
const (
	Deleted = record.Deleted
	Revived = record.Revived
)

// ColumnDropped is the take of a consequence in a cell that went with its column.
const ColumnDropped = "dropped"

// A Decision is the last word on something that one person wrote. Its long values are cut short.
type Decision struct {
	// Resolution is the conflict row in which they had a side, with the result that stood in the end. For a row that
	// no conflict named, it has only the place, and for a cell their value and the result.
	record.Resolution
	// Commit is the one that had the last word.
	Commit *history.Commit
	// Side is the person's own: Ours or Theirs.
	Side Side
	// Won says that the result is what they had.
	Won bool
	// Matched says that the other side was taken, which had come to the same as they had. Won is then false.
	Matched bool
	// WithdrawnBy is set if the decision accepted work, unaware that this commit had reverted some of it.
	WithdrawnBy *history.Commit
	// Fate is set if the decision is that the row was deleted, or brought back.
	Fate Fate

	// own is a digest of what they had.
	own chunk.Hash
	// noted is the commit that keeps the Resolution.
	noted *history.Commit
}

// Sides returns the base, ours and theirs of the decision's conflict row, without cutting them short.
func (v Decision) Sides(g *history.Graph) ([]value.Value, error) {
	const baseColumn = record.KindColumn + 1
	for r, err := range record.ReadNotes(g, v.noted, v.Place, nil) {
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(r.Place, v.Place) {
			break
		}
		if slices.EqualFunc(r.Brief().Values[:record.ResultColumn], v.Values[:record.ResultColumn], value.Value.Equal) {
			return r.Values[baseColumn:record.OurAuthorColumn], nil
		}
	}
	return v.Values[baseColumn:record.OurAuthorColumn], nil
}

// Decisions yields what was decided about someone's work, oldest first, in the commits that now has and was lacks, once
// for each place. It is theirs if they wrote it, or if was, which may be nil, contains the review branch that it came from.
// The names of review branches start with reviewPrefix.
func Decisions(g *history.Graph, was, now *history.Commit, isOwn func(author string) bool, reviewPrefix string) iter.Seq2[Decision, error] {
	return func(yield func(Decision, error) bool) {
		d := &decisionList{graph: g, known: g.Ancestry(), isOwn: isOwn, reviewPrefix: reviewPrefix, byPlace: map[string]*Decision{}, fates: map[string]rowFate{}}
		d.was = was
		d.ownBranches = map[chunk.Hash]bool{}
		if was != nil {
			d.known.Add(was)
		}
		if err := d.read(now); err != nil {
			yield(Decision{}, err)
			return
		}
		told := map[string]bool{}
		for _, v := range withoutEchoes(d.decisions) {
			row := string(v.RowPlace())
			d.addFate(v)
			if v.Fate != "" && told[row] {
				continue
			}
			told[row] = told[row] || v.Fate != ""
			if err := v.findWithdrawal(g, now); !yield(*v, err) || err != nil {
				return
			}
		}
	}
}

// withoutEchoes leaves one decision for each row that a person gave a value which had to be unique. It leaves out that
// about the other side's row. It also leaves out a consequence which says the same as a conflict row of their own, or which
// says only that a count has a number that it once had for them.
func withoutEchoes(all []*Decision) []*Decision {
	type topic struct {
		commit             *history.Commit
		table, column, row string
	}
	topicOf := func(v *Decision, row string) topic {
		return topic{v.Commit, rowops.TextOf(v.Get("table_name")), rowops.TextOf(v.Get("column_name")), row}
	}
	isUnique := func(v *Decision) bool { return rowops.TextOf(v.Get("kind")) == record.Unique.String() }
	isWritten := func(v *Decision) bool { return !v.Get(v.Side.String()).Equal(v.Get(Base.String())) }
	written := map[topic]*Decision{}
	for _, v := range all {
		if isUnique(v) && isWritten(v) {
			written[topicOf(v, "")] = v
		}
		if !v.IsConsequence() && (isWritten(v) || !isUnique(v)) {
			written[topicOf(v, string(v.RowPlace()))] = v
		}
	}
	return slices.DeleteFunc(all, func(v *Decision) bool {
		if isUnique(v) {
			return !isWritten(v) && written[topicOf(v, "")] != nil
		}
		own := written[topicOf(v, string(v.RowPlace()))]
		isRepeated := own != nil && own.Get("result").Equal(v.Get("result"))
		return v.IsConsequence() && v.Resolution.Fate() == "" && (isRepeated || v.Won && v.Commit == v.noted)
	})
}

// A decisionList gathers one person's decisions.
type decisionList struct {
	graph        *history.Graph
	known        *history.Ancestry
	isOwn        func(author string) bool
	reviewPrefix string

	// was is the head of known, and ownBranches has what hasOfItsOwn has found.
	was         *history.Commit
	ownBranches map[chunk.Hash]bool

	decisions []*Decision
	byPlace   map[string]*Decision
	// fates holds the last fate of each row that has a decision, by its place.
	fates map[string]rowFate
}

type rowFate struct {
	fate   Fate
	commit *history.Commit
}

func (d *decisionList) read(head *history.Commit) error {
	commits, err := d.known.MissingOf(history.Deciding(), head)
	commits = slices.DeleteFunc(commits, func(c *history.Commit) bool { return c.Resolutions.IsZero() && !c.TurnsDown() })
	if len(commits) == 0 {
		return err
	}
	judges, err := d.known.MissingOf(history.Judging(commits...), head)
	if err != nil {
		return err
	}
	// A decision that was turned down is not the last word, and neither is one that format 2 held back.
	held, err := heldBack(d.graph, history.OpenSplits(judges))
	if err != nil {
		return err
	}
	commits, err = d.graph.Standing(commits, head)
	for i := 0; i < len(commits) && err == nil; i++ {
		err = d.readNotes(commits[i], held[commits[i].Hash])
	}
	return err
}

func (d *decisionList) readNotes(c *history.Commit, held []chunk.Hash) error {
	for _, notes := range [...]iter.Seq2[record.Resolution, error]{record.Answers(d.graph, c), record.Consequences(d.graph, c)} {
		for r, err := range notes {
			stands := err == nil && (!r.IsOverRule() || rowops.TextOf(r.Get("take")) == Theirs.String()) // Rejections has the others
			for i := 0; i < len(held) && stands; i++ {
				var waits bool
				_, waits, err = d.graph.Env.Trees.Open(held[i]).Get(r.RowPlace())
				stands = !waits && err == nil
			}
			if stands {
				err = d.enter(r, c)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// enter takes in a resolution or a consequence, whoever it is about: it may overrule an earlier one.
func (d *decisionList) enter(r record.Resolution, c *history.Commit) error {
	side, err := d.sideIn(r)
	if err != nil {
		return err
	}
	v := d.byPlace[string(r.Place)]
	if side != Base && (v == nil || v.Commit != c) {
		if v == nil {
			v = &Decision{}
			d.byPlace[string(r.Place)] = v
			d.decisions = append(d.decisions, v)
		}
		*v = Decision{Resolution: r.Brief(), Side: side, noted: c, own: chunk.Sum(rowops.EncodeCell(r.Get(side.String())))}
		d.fates[string(r.RowPlace())] = d.fates[string(r.RowPlace())]
	} else if r.Void { // it overrules nothing
		return nil
	}
	if fate := r.Fate(); fate != "" {
		if _, wanted := d.fates[string(r.RowPlace())]; wanted {
			d.fates[string(r.RowPlace())] = rowFate{fate, c}
		}
		if v != nil {
			v.Commit = c
		}
	} else if v != nil {
		v.Commit = c
		v.takeResult(r, side)
	}
	return nil
}

// takeResult ends the decision as a resolution in its place has it. side is the person's own in that.
func (v *Decision) takeResult(r record.Resolution, side Side) {
	v.Values[record.ResultColumn] = record.Brief(r.Values[record.ResultColumn])
	v.Won = v.own == chunk.Sum(rowops.EncodeCell(r.Values[record.ResultColumn]))
	v.Matched = v.Won && (v.Matched || tookEqualOfOther(r, side))
	v.Won = v.Won && !v.Matched
	if own := v.Get(v.Side.String()); keptBoth(r) && !own.IsNull() {
		v.Values[record.ResultColumn] = own
		v.Won = true
	}
}

// tookEqualOfOther reports whether both sides made changes that look alike, as two equal additions do, and the other's was taken.
func tookEqualOfOther(r record.Resolution, side Side) bool {
	if side == Base || rowops.TextOf(r.Get("take")) != side.Other().String() {
		return false
	}
	own := r.Get(side.String())
	return !own.IsNull() && own.Equal(r.Get(side.Other().String())) && !own.Equal(r.Get(Base.String()))
}

func keptBoth(r record.Resolution) bool {
	return rowops.TextOf(r.Values[record.TakeColumn]) == TakeBoth
}

// addFate gives a decision its row's fate, where that is what the person needs to hear.
func (d *decisionList) addFate(v *Decision) {
	if v.Get("row_key").IsNull() {
		return
	}
	last := d.fates[string(v.RowPlace())]
	if last.commit != nil && last.commit.Height < v.Commit.Height {
		last = rowFate{}
	}
	wholeRow := v.Get("column_name").IsNull()
	wantedGone := v.isOverDelete() && v.Get(v.Side.String()).IsNull()
	switch {
	case v.keptAnotherRow() && (last.commit == nil || last.commit == v.Commit):
		// The row lives on, under another key or with other values.
	case last.fate == Deleted:
		v.Fate = Deleted
		v.Commit = last.commit
		v.Won = wantedGone
	case last.fate == Revived && wholeRow:
		v.Fate = Revived
		v.Commit = last.commit
	case wholeRow && v.Get("result").IsNull():
		v.Fate = Deleted
	case wantedGone:
		v.Fate = Revived
	}
}

// isOverDelete reports whether the decision settled a delete conflict, and is not just a consequence of another.
func (v Decision) isOverDelete() bool {
	return rowops.TextOf(v.Get("kind")) == record.Delete.String() && v.Resolution.Fate() == ""
}

// keptAnotherRow reports whether the person had a row in a delete conflict, and another row won.
func (v Decision) keptAnotherRow() bool {
	return v.isOverDelete() && !v.Won && !v.Get(v.Side.String()).IsNull() && !v.Get("result").IsNull()
}

// hasOfItsOwn reports whether the person had a review branch, other than by settling its conflict rows.
func (d *decisionList) hasOfItsOwn(branch *history.Commit) (bool, error) {
	if own, isKnown := d.ownBranches[branch.Hash]; isKnown {
		return own, nil
	}
	own, err := d.known.Contains(branch)
	if own && err == nil {
		var later []*history.Commit
		later, err = d.graph.Ancestry(branch).MissingOf(history.Deciding(), d.was)
		own = !slices.ContainsFunc(later, func(c *history.Commit) bool { return slices.Index(c.Parents, branch.Hash) > 0 })
	}
	d.ownBranches[branch.Hash] = own
	return own, err
}

// sideIn returns the side that is the person's own, or Base for neither.
func (d *decisionList) sideIn(r record.Resolution) (Side, error) {
	if strings.Contains("/"+rowops.TextOf(r.Values[record.SourceColumn]), "/"+d.reviewPrefix) && !r.TheirCommit.IsZero() {
		theirs, err := d.graph.Load(r.TheirCommit)
		if err != nil {
			return Base, err
		}
		if own, err := d.hasOfItsOwn(theirs); own || err != nil {
			return Theirs, err
		}
	}
	switch {
	case slices.ContainsFunc(strings.Split(rowops.TextOf(r.Values[record.TheirAuthorColumn]), record.AuthorSeparator), d.isOwn):
		return Theirs, nil
	case d.isOwn(rowops.TextOf(r.Values[record.OurAuthorColumn])):
		return Ours, nil
	}
	return Base, nil
}

// SamePerson reports whether two authors have one mail address or, if either has none, one name.
func SamePerson(a, b string) bool {
	nameA, mailA, hasA := strings.Cut(a, "<")
	nameB, mailB, hasB := strings.Cut(b, "<")
	if hasA && hasB && mailA != ">" && mailB != ">" {
		return strings.EqualFold(mailA, mailB)
	}
	name := strings.TrimSpace(nameA)
	return name != "" && name == strings.TrimSpace(nameB)
}
