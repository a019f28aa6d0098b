package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	conflicts "tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/value"
	"tabletrail/internal/lab/judge/ledger"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// Merge merges the home's branches, as last fetched, for which wanted is true, and settles each clash.
func (l *Laptop) Merge(wanted func(branch string) bool) error { return l.mergeFrom(origin, wanted) }

func (l *Laptop) mergeFrom(host string, wanted func(branch string) bool) error {
	return l.edit("merge", func(ctx context.Context, p *process, w *repo.Work, _ writes) error {
		branches, sources, err := p.sources(w, host, wanted)
		if err != nil || len(sources) == 0 {
			return err
		}
		deed := ledger.Deed{Pulls: len(sources) == 1 && sources[0].Name == host+"/"+l.branch, OnSide: l.branch != repo.MainBranch}
		outcome, err := w.MergeShared(ctx, sources, branches, p.sign(), p.describe("Merge by hand", deed))
		if err != nil || outcome.Conflicts == 0 {
			return err
		}
		return p.settle(ctx, w, sources, deed)
	})
}

// mergeWhole merges a branch of the host as the command review does before it opens anything. A merge that stops at
// held rows is settled, and then started again.
func (l *Laptop) mergeWhole(branch string) {
	for before := (chunk.Hash{}); before != l.Head(); {
		before = l.Head()
		l.world.Check(l.Merge(func(name string) bool { return name == branch }))
	}
}

// review merges those of the review branches of the laptop's own that are wanted, as last fetched, and settles each
// clash. If it accepts, it is asked about no rule.
func (l *Laptop) review(wanted func(branch string) bool, accepts bool) error {
	return l.edit("review", func(ctx context.Context, p *process, w *repo.Work, _ writes) error {
		_, sources, err := p.reviews(w, wanted)
		if err != nil || len(sources) == 0 || !p.mayDecide(ctx, w) {
			return err
		}
		deed := ledger.Deed{Reviews: true, Accepts: accepts}
		outcome, err := w.Review(ctx, sources, accepts, p.sign(), p.describe("Review", deed))
		if err != nil || outcome.Conflicts == 0 {
			return err
		}
		return p.settle(ctx, w, sources, deed)
	})
}

// reject turns down one review branch of the laptop's own, as last fetched, on the host.
func (l *Laptop) reject(which dice) error {
	return l.online("reject", func(ctx context.Context, p *process, h *remote.Client, _ moment) error {
		w, err := p.repo.View()
		if err != nil {
			return err
		}
		branches, sources, err := p.reviews(w, func(string) bool { return true })
		if err != nil || len(sources) == 0 || branches[l.branch].IsZero() || !p.mayDecide(ctx, w) {
			return err
		}
		shared, err := p.repo.Graph.Load(branches[l.branch])
		if err != nil {
			return err
		}
		chosen := sources[which%dice(len(sources))]
		c, err := p.repo.Reject(ctx, shared, []repo.Source{chosen}, p.sign(), p.describe("Reject", ledger.Deed{Rejects: true}))
		if err == nil {
			_, err = h.Push(ctx, l.branch, c)
		}
		return p.answered(err)
	})
}

func (p *process) reviews(w *repo.Work, wanted func(branch string) bool) (history.Refs, []repo.Source, error) {
	return p.sources(w, origin, func(name string) bool {
		return len(remote.Reviews(history.Refs{name: {}}, p.laptop.branch)) > 0 && wanted(name)
	})
}

// sources returns a host's branches as last fetched, and those for which wanted is true.
func (p *process) sources(w *repo.Work, host string, wanted func(branch string) bool) (history.Refs, []repo.Source, error) {
	branches, err := w.Metadata.RemoteBranches(host)
	if err != nil {
		return nil, nil, err
	}
	var sources []repo.Source
	for _, name := range branches.Names() {
		if !wanted(name) {
			continue
		}
		commit, err := p.repo.Graph.Load(branches[name])
		if err != nil {
			return nil, nil, err
		}
		sources = append(sources, repo.Source{Name: host + "/" + name, Commit: commit})
	}
	return branches, sources, nil
}

// A question is the conflict rows that one source has at one place. For a rule, the place is a table.
type question struct {
	// turn is the source's among those that are merged.
	turn  int
	place ledger.Place
	rows  []conflict.Row
	// whole says that its source can only be taken or turned down whole.
	whole bool
}

// mostQuestions is more than any merge should ask.
const mostQuestions = 1000

// settle answers the open merge's conflict rows, and commits it.
func (p *process) settle(ctx context.Context, w *repo.Work, sources []repo.Source, deed ledger.Deed) error {
	err := w.Commit(ctx, p.sign(), "Too soon")
	p.expect(func(*auditor) bool { return errors.Is(err, repo.ErrConflicts) }, "committed with conflict rows: %v", err)
	whole := map[int]bool{}
	for range mostQuestions {
		open, err := w.OpenMerge(ctx)
		if err != nil {
			return err
		}
		q, err := firstQuestion(ctx, open, w, whole)
		if err != nil {
			return err
		}
		if q.rows == nil {
			return w.Commit(ctx, p.sign(), p.describe("Settled", deed))
		}
		answer, err := p.answer(ctx, w, open, q)
		if err != nil {
			return fmt.Errorf("answering %+v: %w", answer, err)
		}
		answer.Source = open.Parents[q.turn+1].String()
		if at := slices.IndexFunc(sources, func(s repo.Source) bool { return s.Name == open.Names()[q.turn] }); at >= 0 {
			answer.Source = sources[at].Commit.Hash.String()
		}
		deed.Answers = append(deed.Answers, answer)
	}
	return fmt.Errorf("conflict rows keep coming back, last %+v", deed.Answers[mostQuestions-1])
}

// firstQuestion returns what a curator who goes source by source, and rules first, would answer next. It notes
// in whole the turns whose source can only be taken or turned down whole.
func firstQuestion(ctx context.Context, open *conflict.Open, w *repo.Work, whole map[int]bool) (first question, err error) {
	for row, err := range open.Rows(ctx, w.Data.Catalog, "", nil) {
		if err != nil {
			return first, err
		}
		row.ID = slices.Clone(row.ID)
		q := question{turn: slices.Index(open.Names(), textIn(row, "source")), place: placeOfConflict(row)}
		whole[q.turn] = whole[q.turn] || q.place.Row == "" && strings.Contains(textIn(row, "theirs"), "all else on the branch")
		switch order := cmp.Or(cmp.Compare(q.turn, first.turn), cmp.Compare(q.place.Row, first.place.Row), q.place.Compare(first.place)); {
		case first.rows == nil || order < 0:
			first = q
			first.rows = []conflict.Row{row}
		case order == 0:
			first.rows = append(first.rows, row)
		}
	}
	first.whole = whole[first.turn] && first.place.Row == ""
	return first, nil
}

// theirCount returns the number that a conflict row shows as theirs, or "" if that is none.
func theirCount(row conflict.Row) string {
	if v := row.Values[slices.Index(conflicts.Columns(), "theirs")]; v.Class() == value.ClassInt {
		return number(v.Int())
	}
	return ""
}

func textIn(row conflict.Row, column string) string {
	if v := row.Values[slices.Index(conflicts.Columns(), column)]; !v.IsNull() {
		return string(v.Bytes())
	}
	return ""
}

func placeOfConflict(row conflict.Row) ledger.Place {
	name := textIn(row, "table_name")
	switch {
	case textIn(row, "kind") == "rule":
		return ledger.Place{Table: name}
	case strings.HasPrefix(name, loadPrefix):
		return placeOfLoad(name)
	case len(row.Key) == 0:
		return ledger.Place{Table: name, Row: "no row"}
	case name == sitesTable || name == tallyTable:
		return placeOf(name, row.Key[0].Int(), textIn(row, "column_name"))
	}
	return placeOf(name, row.Key[0].Int(), "")
}

// answer draws an answer to a question, and gives it.
func (p *process) answer(ctx context.Context, w *repo.Work, open *conflict.Open, q question) (ledger.Answer, error) {
	key := p.laptop.newKey()
	answer := ledger.Answer{Place: q.place, Take: p.drawTake(q, key), Whole: q.whole, Theirs: theirCount(q.rows[0])}
	answer.OnlyNew = q.place.Row == "" && strings.HasPrefix(textIn(q.rows[0], "theirs"), ledger.OfNewRows)
	given := conflict.Answer{Take: string(answer.Take)}
	if answer.Take == ledger.Value {
		if q.place.Column != "status" {
			key = typedTotal(key)
		}
		answer.Value = number(key)
		given = conflict.Answer{Value: value.Int(key)}
	}
	p.world.locked(func() {
		p.world.note("answers: "+textIn(q.rows[0], "kind")+" "+string(answer.Take), p.dice)
		p.world.logf(p.String(), "answers %+v to %v", answer, q.rows[0].Values)
	})
	return answer, give(ctx, w, open, q, given)
}

func (p *process) drawTake(q question, key int64) ledger.Take {
	takes := []ledger.Take{ledger.Ours, ledger.Theirs}
	switch {
	case q.whole: // all its rules need one answer
		key = int64(q.turn)
	case q.place.Column == "":
	case !p.world.TakesSides:
		return ledger.Value
	default:
		takes = append(takes, ledger.Value)
	}
	if q.rows[0].Adding == conflicts.CanAdd {
		takes = append(takes, ledger.Add, ledger.Add)
	}
	return takes[p.dice.plus(uint64(key))%dice(len(takes))]
}

func give(ctx context.Context, w *repo.Work, open *conflict.Open, q question, answer conflict.Answer) (err error) {
	e := w.Data.Edit()
	for _, row := range q.rows {
		if e, err = open.Settle(ctx, e, row.ID, answer); err != nil {
			return err
		}
	}
	if e, err = open.Finish(ctx, e); err != nil {
		return err
	}
	if w.Data, err = e.Snapshot(ctx); err != nil {
		return err
	}
	if err = open.Refresh(ctx, w.Data); err != nil {
		return err
	}
	w.Merge, err = open.Save(ctx)
	return err
}
