package tabletrail_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"tabletrail"
	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/split"
	"tabletrail/internal/data/table"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/lab/model/play"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

var (
	firstIndexSeed = flag.Uint64("index.first", 1, "the first story that is asked about with and without the index of history")
	indexSeeds     = flag.Uint64("index.seeds", 24, "how many such stories there are")
)

// The stories have splits, reviews, reverts, renames, moves and criss-cross merges. Each question about their history is
// put to a copy that follows parents and reads every commit, and to copies whose index has taken different lines through it.
func TestNoAnswerAboutAStoryDependsOnTheIndex(t *testing.T) {
	long.Only(t)
	features := [][]string{
		play.Features(),
		{"cells", "schema", "rules", "peers"},
		{"cells", "moves", "keys", "reverts", "peers", "copies"},
		{"keyless", "schema", "keys"},
	}
	seeds := *indexSeeds
	if testing.Short() {
		seeds = 2
	}
	for seed := *firstIndexSeed; seed < *firstIndexSeed+seeds; seed++ {
		story := play.Invent(seed, features[seed%4])
		story.Steps = append(story.Steps, play.Invent(^seed, features[seed%4]).Steps...)
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playAndCompare(t, story, seed) })
	}
	t.Run("a row is held with a table that was dropped", func(t *testing.T) {
		playAndCompare(t, must(play.Parse(`survey locked; ann drop samples, edit site1; cy edit sample1; cy sync; ann sync; bob sync
			office accept: theirs; office sync; cy sync; cy edit site2; cy sync; bob edit site1; bob sync; end: theirs`)), 0)
	})
}

func playAndCompare(t *testing.T, story play.Story, seed uint64) {
	// Hashes order commits, and follow from random names and the clock.
	cryptotest.SetGlobalRandom(t, seed)
	t.Setenv("TABLETRAIL_DATE", "2026-05-04T14:30:00Z")
	compare := func(dir string) { compareIndexes(t, dir, seed) }
	if failure := play.Play(t.Context(), t.TempDir(), story, false, compare).Failure; failure != nil && failure.Kind == "error" {
		t.Errorf("%s: %s", story, failure.Detail)
	}
}

func compareIndexes(t *testing.T, dir string, seed uint64) {
	db := must(tabletrail.Open(dir))
	must(db.Clean(t.Context())) // so that old tables have to be built
	check(db.Close())
	want := interrogate(t, dir, seed, func(q *inquiry) {
		q.graph.SharedDigests = true
		q.checkAncestries()
	})
	checkOldRows(t, dir)
	for line := range uint64(3) {
		got := interrogate(t, dir, seed, func(q *inquiry) { q.index(rand.New(rand.NewPCG(seed, line)), line) })
		for _, question := range slices.Sorted(maps.Keys(want)) {
			if got[question] != want[question] {
				t.Errorf("%s\nwith index %d:\n%s\nwith none, and every digest shared:\n%s", question, line, got[question], want[question])
				return
			}
		}
	}
}

// checkOldRows builds each row of each commit by itself, and holds it against the commit's tables in a second copy.
func checkOldRows(t *testing.T, dir string) {
	whole := must(tabletrail.Open(dir))
	defer whole.Close()
	db := must(tabletrail.Open(dir))
	defer db.Close()
	g := db.Repo().Graph
	w := must(db.Repo().View())
	check(g.Index(t.Context(), w.Head))
	for _, c := range must(g.Ancestry().Missing(must(w.Heads())...)) {
		for position, want := range must(whole.Repo().Graph.Snapshot(t.Context(), c)).Tables() {
			for row := want.Rows.Cursor(); row.Next() && !want.Keyless(); {
				fresh := history.New(g.Env)
				fresh.AdoptIndex(g.IndexRoot())
				got, _, err := must(must(fresh.Version(c)).Rows(t.Context(), position, row.Key())).Get(row.Key())
				if !tree.SameValue(got, row.Value()) {
					t.Errorf("at %s, row %x of %s is %x, want %x: %v", nameOf(c), row.Key(), want.Name, got, row.Value(), err)
				}
			}
		}
	}
}

// An inquiry puts questions to one copy, and saves nothing.
type inquiry struct {
	*rand.Rand
	t       *testing.T
	ctx     context.Context
	db      *tabletrail.DB
	graph   *history.Graph
	commits []*history.Commit
	answers map[string]string
}

// interrogate opens a copy without its index, prepares it, and returns its answers to a seed's questions.
func interrogate(t *testing.T, dir string, seed uint64, prepare func(*inquiry)) map[string]string {
	db := must(tabletrail.Open(dir))
	defer db.Close()
	q := &inquiry{Rand: rand.New(rand.NewPCG(seed, 7)), t: t, ctx: t.Context(), db: db, graph: db.Repo().Graph, answers: map[string]string{}}
	q.graph.ForgetIndex(q.graph.IndexRoot())
	q.commits = must(q.graph.Ancestry().Missing(must(must(db.Repo().View()).Heads())...))
	prepare(q)
	q.checkLookups()
	for _, head := range []*history.Commit{q.commits[len(q.commits)-1], q.any(), q.any(), q.any()} {
		q.askAbout(head)
	}
	for _, pair := range q.rivals(80) {
		q.askToMerge(pair[0], pair[1])
	}
	for range 4 {
		q.askToMerge(q.any(), q.any(), q.any(), q.any(), q.any(), q.any())
	}
	return q.answers
}

func (q *inquiry) any() *history.Commit { return q.commits[q.IntN(len(q.commits))] }

// rivals returns at most so many pairs of commits of which neither has the other.
func (q *inquiry) rivals(most int) (pairs [][2]*history.Commit) {
	for _, a := range q.commits {
		for _, b := range q.commits {
			if !must(q.graph.IsAncestor(a, b)) && !must(q.graph.IsAncestor(b, a)) {
				pairs = append(pairs, [2]*history.Commit{a, b})
			}
		}
	}
	q.Shuffle(len(pairs), func(i, j int) { pairs[i], pairs[j] = pairs[j], pairs[i] })
	return pairs[:min(most, len(pairs))]
}

// index indexes main, or else any commit, with empty commits on top. Those let more of the real ones get their marks.
func (q *inquiry) index(r *rand.Rand, line uint64) {
	head := must(q.db.Repo().View()).Head
	padding := len(q.commits)
	if line > 0 {
		padding = r.IntN(padding + 1)
	}
	if line > 1 {
		head = q.commits[len(q.commits)/2+r.IntN((len(q.commits)+1)/2)]
	}
	data := must(q.graph.Snapshot(q.ctx, head))
	for range padding {
		head = must(q.graph.Write(q.ctx, history.Draft{Parents: []*history.Commit{head}, Data: data, Derived: true}))
	}
	check(q.graph.Index(q.ctx, head))
}

// checkAncestries holds the walk itself against sets that are made from the parents alone.
func (q *inquiry) checkAncestries() {
	ancestors := map[chunk.Hash]map[chunk.Hash]bool{}
	for _, c := range q.commits {
		ancestors[c.Hash] = map[chunk.Hash]bool{c.Hash: true}
		for _, parent := range c.Parents {
			maps.Copy(ancestors[c.Hash], ancestors[parent])
		}
	}
	for _, ours := range q.commits {
		for _, theirs := range q.commits {
			var missing, bases []*history.Commit
			for _, c := range slices.Backward(q.commits) {
				isBelow := func(base *history.Commit) bool { return ancestors[base.Hash][c.Hash] }
				if ancestors[theirs.Hash][c.Hash] && !ancestors[ours.Hash][c.Hash] {
					missing = slices.Insert(missing, 0, c)
				} else if ancestors[theirs.Hash][c.Hash] && !slices.ContainsFunc(bases, isBelow) {
					bases = append(bases, c)
				}
			}
			set := q.graph.Ancestry(ours)
			if history.KeyOf(must(set.Bases(theirs))) != history.KeyOf(bases) || history.KeyOf(must(set.Missing(theirs))) != history.KeyOf(missing) {
				q.t.Errorf("the walk between %q and %q is wrong", ours.Message, theirs.Message)
			}
		}
	}
}

// checkLookups finds each commit in trail_log by its hash, often enough for the way of doing so to change.
func (q *inquiry) checkLookups() {
	const query = `SELECT count(*) FROM trail_log a CROSS JOIN (VALUES (1), (2), (3), (4), (5), (6), (7), (8)) LEFT JOIN trail_log b ON b.commit_hash = a.commit_hash
		WHERE (a.message, a.parents, a.standing) IS NOT (b.message, b.parents, b.standing)`
	var unlike, found int
	check(q.db.SQL().QueryRowContext(q.ctx, query).Scan(&unlike))
	notCommit := q.commits[0].Catalog.String()
	check(q.db.SQL().QueryRowContext(q.ctx, "SELECT count(*) FROM trail_log WHERE commit_hash IN (?, 'x', 7)", notCommit).Scan(&found))
	if unlike+found > 0 {
		q.t.Errorf("by their hash, %d commits are unlike those in the log, and %d are none", unlike, found)
	}
}

func (q *inquiry) note(question string, answer any, err error) {
	q.answers[question] = fmt.Sprint(string(must(json.Marshal(answer))), err)
}

func nameOf(c *history.Commit) string { return fmt.Sprintf("%s %q", c.Hash.Short(), c.Message) }

// listed returns the items of a sequence as text, since some last only until the next.
func listed[T any](items iter.Seq2[T, error]) (list []string, _ error) {
	for item, err := range items {
		if err != nil {
			return list, err
		}
		list = append(list, string(must(json.Marshal(item))))
	}
	return list, nil
}

func (q *inquiry) workAt(head *history.Commit) *repo.Work {
	w := must(q.db.Repo().View())
	w.Head = must(q.graph.Named(q.ctx, head))
	w.Data = must(q.graph.Snapshot(q.ctx, head))
	return w
}

func (q *inquiry) askAbout(head *history.Commit) {
	at := " at " + nameOf(head)
	w := q.workAt(head)
	state := q.db.StateOf(w)
	for _, t := range w.Data.Tables() {
		log, err := listed(state.History(q.ctx, tabletrail.HistoryOptions{Table: t.Name, Stat: true}))
		q.note("the log of "+t.Name+at, log, err)
		for _, key := range keysToAskAbout(t) {
			events, err := state.RowLog(q.ctx, "HEAD", t.Name, key...)
			q.note(fmt.Sprint("the log of ", t.Name, key, at), describeEvents(events), err)
			cells, err := state.Blame(q.ctx, "HEAD", t.Name, key...)
			q.note(fmt.Sprint("blame of ", t.Name, key, at), cells, err)
		}
	}
	for _, author := range []string{"office", "ann", "bob", "cy"} {
		log, err := listed(state.History(q.ctx, tabletrail.HistoryOptions{Author: author}))
		q.note("the log of "+author+at, log, err)
		q.db.Author = fmt.Sprintf("%s <%[1]s@example.org>", author)
		decisions, err := state.OwnDecisions(0, 100)
		q.note("decisions about "+author+at, decisions, err)
		rejections, err := state.OwnRejections()
		q.note("rejections of "+author+at, rejections, err)
	}
	decisions, err := listed(state.Decisions(q.ctx))
	q.note("decisions"+at, decisions, err)
	held, err := listed(state.Held(q.ctx, ""))
	q.note("held rows"+at, held, err)
	for range 6 {
		q.askToRevert(head, q.any())
	}
	for _, c := range q.commits {
		want := must(q.graph.RowsIn(q.graph.Ancestry(c).Outside(nil, head), history.TagWentBack))
		if got := must(q.graph.RowsGained(c, head, history.TagWentBack)); got != want {
			q.t.Errorf("since %s it has gained %d rows%s, and not %d", nameOf(c), want, at, got)
		}
	}
}

// keysToAskAbout returns those of a table's rows, each of their starts, and a few that may have gone.
func keysToAskAbout(t table.Table) [][]string {
	keys := [][]string{{}, {"1"}, {"2"}, {"3"}}
	row := t.NewRow()
	for cursor := t.Rows.Cursor(); cursor.Next(); {
		check(row.Reset(cursor.Key(), cursor.Value()))
		var key []string
		for _, column := range t.KeyColumns {
			key = append(key, tabletrail.Value(row.Column(column)).String())
			keys = append(keys, slices.Clone(key))
		}
	}
	return keys
}

func describeEvents(events []tabletrail.RowEvent) (lines []string) {
	for _, e := range events {
		for _, row := range e.Rows {
			lines = append(lines, fmt.Sprint(e.Commit.Hash.Short(), e.Standing, row.Old, row.New))
		}
	}
	return lines
}

func (q *inquiry) askToRevert(head, c *history.Commit) {
	w := q.workAt(head)
	outcome, err := w.Revert(q.ctx, c, len(c.Parents), repo.Authorship{Author: "Ada", Time: time.Unix(0, 0)})
	var open *conflict.Open
	if outcome.Conflicts > 0 && err == nil {
		open, err = w.OpenMerge(q.ctx)
	}
	q.note("the revert of "+nameOf(c)+" at "+nameOf(head), q.describeMerge(w.Data, open), err)
}

func (q *inquiry) askToMerge(ours *history.Commit, others ...*history.Commit) {
	question := " into " + nameOf(ours)
	var sources []conflict.Source
	for _, c := range others {
		sources = append(sources, conflict.Source{Name: c.Hash.Short(), Commit: c})
		question = " " + nameOf(c) + question
	}
	result, err := conflict.Merge(q.ctx, q.graph, nil, ours, sources, conflict.Mode(q.IntN(3)))
	if err != nil {
		q.note("the merge of"+question, nil, err)
		return
	}
	q.note("the merge of"+question, q.describeMerge(result.Data, result.Open), nil)
	outcome, err := (&split.Splitter{Graph: q.graph}).Split(q.ctx, must(merge.Start(q.ctx, q.graph, ours)), others[0])
	q.note("the split of"+question, fmt.Sprintf("%x", history.KeyOf(outcome.Made)), err)
}

func (q *inquiry) describeMerge(data table.Snapshot, open *conflict.Open) []string {
	lines := []string{data.Hash().Short()}
	if open == nil {
		return lines
	}
	for row, err := range open.Rows(context.Background(), data.Catalog, "", nil) {
		lines = append(lines, fmt.Sprint(row.Values, err))
	}
	return lines
}
