// Package audit is each laptop's check of what lands on main. A lander is a laptop like any other, and a push passes no
// lander at all, so nobody takes their word that names were proved.
//
// The audit follows main from one move to the next. It keeps its own idea of the rules and the members: main's, less
// each change that no curator made. It refuses nothing. What it finds stays a warning until a curator settles it.
package audit

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/members"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

const (
	// note names the laptop's record.
	note = "audit"
	// mostFindings bounds those that are kept apart. The last one stands for all later ones.
	mostFindings = 100
)

// A Finding is one thing that should not have landed.
type Finding struct {
	Commit chunk.Hash `json:"commit"`
	Text   string     `json:"text"`
	// More counts the later findings that it stands for.
	More int `json:"more,omitempty"`
	// Rows are those of the rules and the members that it changed, as they should be.
	Rows []Row `json:"rows,omitempty"`
}

// A Row is one of a table of the rules.Charter. It has no cells if it should not be there.
type Row struct {
	Table int    `json:"table"`
	Key   []byte `json:"key"`
	Cells []byte `json:"cells"`
}

func (r Row) isAt(other Row) bool { return r.Table == other.Table && bytes.Equal(r.Key, other.Key) }

// A record is how far a laptop's audit has got.
type record struct {
	// Head is the last of main's that has been checked, and Roots are those of its rules and members.
	Head     chunk.Hash    `json:"head"`
	Roots    [2]chunk.Hash `json:"roots"`
	Findings []Finding     `json:"findings,omitempty"`
	// Stamp is the highest that a head of main has had. Format 4 only noted that there was one, in Stamped.
	Stamp   int  `json:"stamp,omitempty"`
	Stamped bool `json:"stamped,omitempty"`
	// Believed is a head at which this laptop's user said to take main as it was.
	Believed chunk.Hash `json:"believed,omitzero"`
}

func load(n *repo.Metadata) (rec record, err error) {
	_, err = n.Recall(note, &rec)
	if rec.Stamped {
		rec.Stamp = max(rec.Stamp, 4)
	}
	return rec, err
}

// Findings returns those that no curator had settled when the laptop last checked.
func Findings(n *repo.Metadata) ([]Finding, error) {
	rec, err := load(n)
	return rec.Findings, err
}

// Checked returns the last commit of main that the laptop has checked, or zero.
func Checked(n *repo.Metadata) (chunk.Hash, error) {
	rec, err := load(n)
	return rec.Head, err
}

// An auditor is one run of the audit.
type auditor struct {
	record
	graph   *history.Graph
	charter rules.Charter
	prover  *members.Prover
	// rows are those of Head, and trusted the rules that they give once the findings' rows are put right.
	rows    rules.CharterRows
	trusted rules.Rules
	// meets is set if what arrives has yet to be merged into main, and has main's rows. One that it has alike is no change.
	meets *rules.CharterRows
	// remerges says that every lander's merge is made again.
	remerges bool
	// earlier are the merges and splits that were excused, since they were made under earlier rules.
	earlier []chunk.Hash
}

// start returns an auditor that goes on from a record, and the head at which that stands, if any.
func start(ctx context.Context, g *history.Graph, rec record) (a *auditor, head *history.Commit, err error) {
	a = &auditor{record: rec, graph: g, prover: members.NewProver(g)}
	if a.charter, err = rules.NewCharter(g); err != nil {
		return nil, nil, err
	}
	if !rec.Head.IsZero() {
		if head, err = g.Load(rec.Head); err != nil {
			return nil, nil, err
		}
	}
	for i, t := range a.charter {
		a.rows[i] = g.Env.Trees.Open(rec.Roots[i])
		t.Known[rec.Head] = a.rows[i]
	}
	a.trusted, err = a.rulesWith(ctx, a.rows, nil)
	return a, head, err
}

// startAt returns a record that takes main on trust as it was at a commit.
func startAt(ctx context.Context, g *history.Graph, head *history.Commit) (record, error) {
	charter, err := rules.NewCharter(g)
	if err != nil {
		return record{}, err
	}
	rows, err := charter.At(ctx, head)
	return record{Head: head.Hash, Roots: rows.Roots(), Stamp: head.Stamp()}, err
}

// CatchUp checks what main has gained since the last call. A laptop that has never checked starts from was, which is
// main's head before it fetched, or else takes main as it is. In a survey that has no members it does nothing.
func CatchUp(ctx context.Context, r *repo.Repo, was *history.Commit) error {
	w, err := r.View()
	if err != nil {
		return err
	}
	rec, due, err := recordToGoOn(ctx, w, was)
	if !due || err != nil {
		return err
	}
	a, head, err := start(ctx, r.Graph, rec)
	if err == nil {
		err = w.EachArrival(ctx, head, func(arrival repo.Arrival) error { return a.take(ctx, arrival) })
	}
	if err != nil {
		return err
	}
	return save(w, a.record)
}

// Begin is CatchUp for a new clone. It checks all of the history.
func Begin(ctx context.Context, r *repo.Repo) error {
	w, err := r.View()
	if err != nil {
		return err
	}
	main, err := w.RemoteHead(repo.Survey, repo.MainBranch)
	if main != nil && w.Data.Catalog.Table(table.KeysTable) != nil {
		_, err = All(ctx, r, false)
	}
	if err != nil {
		return err
	}
	return CatchUp(ctx, r, nil)
}

func recordToGoOn(ctx context.Context, w *repo.Work, was *history.Commit) (rec record, due bool, err error) {
	main, err := w.RemoteHead(repo.Survey, repo.MainBranch)
	if main == nil {
		return rec, false, err
	}
	if rec, err = load(w.Metadata); !rec.Head.IsZero() || err != nil {
		return rec, rec.Head != main.Hash, err
	}
	if was == nil {
		was = main
	}
	for _, c := range []*history.Commit{was, main} {
		catalog, err := w.Repo.Graph.Catalog(c)
		if err != nil {
			return rec, false, err
		}
		due = due || catalog.Table(table.KeysTable) != nil
	}
	if due {
		rec, err = startAt(ctx, w.Repo.Graph, was)
	}
	return rec, due, err
}

// save keeps a record, unless another process has replaced the one that it follows from.
func save(w *repo.Work, rec record) error {
	keep := []chunk.Hash{rec.Head, rec.Roots[0], rec.Roots[1]}
	for _, f := range rec.Findings {
		keep = append(keep, f.Commit)
	}
	return w.Repo.ChangeMetadata(func(n *repo.Metadata) error {
		if n.Records[note] != w.Metadata.Records[note] {
			return nil
		}
		return n.Remember(note, rec, keep...)
	})
}

// A Result is what a check of all of main has found.
type Result struct {
	// Findings are those that no curator has settled.
	Findings []Finding
	// Earlier are the merges and splits that an earlier release made, and that come out otherwise today.
	Earlier []chunk.Hash
}

// All checks main from its start. If remerge is set, it also makes every lander's merge again. The laptop then warns
// of what was found, if it can be written to.
func All(ctx context.Context, r *repo.Repo, remerge bool) (Result, error) {
	w, err := r.View()
	if err != nil {
		return Result{}, err
	}
	old, err := load(w.Metadata)
	if err != nil {
		return Result{}, err
	}
	a, _, err := start(ctx, r.Graph, record{Believed: old.Believed})
	if err != nil {
		return Result{}, err
	}
	a.remerges = remerge
	if err := w.EachArrival(ctx, nil, func(arrival repo.Arrival) error { return a.take(ctx, arrival) }); err != nil {
		return Result{}, err
	}
	found := len(a.Findings)
	for _, f := range old.Findings {
		if !slices.ContainsFunc(a.Findings[:found], func(again Finding) bool { return again.Commit == f.Commit }) {
			a.Findings = append(a.Findings, f)
		}
	}
	if len(a.Findings) > len(old.Findings) {
		_ = save(w, a.record) // they are returned all the same
	}
	return Result{Findings: a.Findings, Earlier: a.earlier}, nil
}

// Passes reports whether the commits that lead to tip could land on main without a warning, all at once. It is for work
// that a restored host had taken before, among which are landers' commits, and changes to the members.
func Passes(ctx context.Context, g *history.Graph, main, tip *history.Commit, commits []*history.Commit) (bool, error) {
	base, err := g.Ancestry(main).FirstBase(tip)
	if base == nil {
		return false, err
	}
	rec, err := startAt(ctx, g, main)
	if err != nil {
		return false, err
	}
	a, _, err := start(ctx, g, rec)
	if err != nil {
		return false, err
	}
	a.meets = new(a.rows)
	if a.rows, err = a.charter.At(ctx, base); err != nil {
		return false, err
	}
	err = a.take(ctx, repo.Arrival{Head: tip, Commits: commits})
	return len(a.Findings) == 0, err
}

// Believe drops this laptop's findings, and has it take the rules and the members as main had them when it last checked.
func Believe(r *repo.Repo) error {
	w, err := r.View()
	if err != nil {
		return err
	}
	rec, err := load(w.Metadata)
	if len(rec.Findings) == 0 || err != nil {
		return err
	}
	rec.Findings = nil
	rec.Believed = rec.Head
	return save(w, rec)
}

// Trusted returns the rules of main, less the changes that this laptop warns of. ok is false if it has checked nothing.
func Trusted(ctx context.Context, w *repo.Work) (_ rules.Rules, ok bool, err error) {
	rec, err := load(w.Metadata)
	if rec.Head.IsZero() || err != nil {
		return rules.Rules{}, false, err
	}
	a, _, err := start(ctx, w.Repo.Graph, rec)
	if err != nil {
		return rules.Rules{}, false, err
	}
	return a.trusted, true, nil
}

// PutRight returns a snapshot in which the rules and the members are without the changes that some findings tell of.
func PutRight(ctx context.Context, g *history.Graph, data table.Snapshot, findings []Finding) (table.Snapshot, error) {
	charter, err := rules.NewCharter(g)
	if err != nil {
		return data, err
	}
	var rows rules.CharterRows
	for i, t := range charter {
		rows[i] = g.Env.Trees.Open(chunk.Hash{})
		if table.SameSchema(data.Catalog.Table(t.Layout.Name), t.Layout) {
			rows[i] = data.At(data.Catalog.Position(t.Layout.Name)).Rows
		}
	}
	right, err := withRows(ctx, rows, rowsOf(findings))
	for i := 0; i < len(charter) && err == nil; i++ {
		if right[i].Root() != rows[i].Root() {
			data, err = data.With(table.Table{Layout: charter[i].Layout, Rows: right[i]})
		}
	}
	return data, err
}

func rowsOf(findings []Finding) (rows []Row) {
	for _, f := range findings {
		rows = append(rows, f.Rows...)
	}
	return rows
}

// withRows returns the tables with some rows written. Of two at one place, the first counts.
func withRows(ctx context.Context, tables rules.CharterRows, rows []Row) (_ rules.CharterRows, err error) {
	for i := range tables {
		editor := tables[i].Edit()
		for _, row := range slices.Backward(rows) {
			switch {
			case row.Table != i || err != nil:
			case row.Cells == nil:
				err = editor.Delete(row.Key)
			default:
				err = editor.Put(row.Key, row.Cells)
			}
		}
		if len(rows) > 0 && err == nil {
			tables[i], err = editor.Flush(ctx)
		}
	}
	return tables, err
}

// rulesWith returns the rules of some tables, once the findings' rows and some more are put right.
func (a *auditor) rulesWith(ctx context.Context, tables rules.CharterRows, more []Row) (rules.Rules, error) {
	right, err := withRows(ctx, tables, append(rowsOf(a.Findings), more...))
	if err != nil {
		return rules.Rules{}, err
	}
	return a.charter.Rules(right)
}

func (a *auditor) note(f Finding) {
	if len(a.Findings) < mostFindings {
		a.Findings = append(a.Findings, f)
		return
	}
	last := &a.Findings[len(a.Findings)-1]
	last.Commit = f.Commit
	last.Text = f.Text
	last.Rows = append(last.Rows, f.Rows...)
	last.More++
}

// SettlesField marks a curator's commit as the end of all warnings about its ancestors.
func SettlesField() history.Field { return history.Field{Tag: history.TagSettles} }

// settle drops the findings about a commit's ancestors.
func (a *auditor) settle(c *history.Commit) error {
	seen := a.graph.Ancestry(c)
	var left []Finding
	for _, f := range a.Findings {
		found, err := seen.Find(f.Commit)
		if err != nil {
			return err
		}
		if found == nil {
			left = append(left, f)
		}
	}
	a.Findings = left
	return nil
}
