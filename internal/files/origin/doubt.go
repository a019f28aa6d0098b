package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A Doubt says why a file's base matters, and what it may be.
type Doubt struct {
	// Why names one cell or row whose result depends on the base.
	Why        string
	Candidates []Candidate
	// Now is what would be lost if the file overwrote the table as it is.
	Now Losses
}

// A Candidate is a version that a file may have begun as.
type Candidate struct {
	// Base names it for an import, and Text describes it with the other three.
	Base, Text string
	Who        string
	When       time.Time
	What       string
	Losses
}

// Losses are the cells and rows of earlier work that an import would overwrite: how many, and the first few.
type Losses struct {
	Count    int64
	Examples []string
}

// mostCandidates is how many exports a Doubt offers, and how many commits.
const mostCandidates = 3

func (s *search) describe(ctx context.Context, doubted []doubtedStep, records Records) (_ *Doubt, err error) {
	first := doubted[max(0, slices.IndexFunc(doubted, func(d doubtedStep) bool { return d.sign != "" }))]
	d := &Doubt{Why: cmp.Or(first.sign, first.stake) + " " + first.String()}
	if d.Now, err = s.losses(ctx, s.now.Rows, true); err != nil {
		return nil, err
	}
	for _, r := range s.likelyExports(doubted, records) {
		c, err := s.exportCandidate(r, records)
		if err == nil && s.base != nil && r.Rows == s.base.Rows {
			c.Losses, err = s.losses(ctx, s.file.Base, false)
		}
		if err != nil {
			return nil, err
		}
		d.Candidates = append(d.Candidates, c)
	}
	commits := 0
	for _, st := range doubted {
		c, ok := s.stepCandidate(st.step)
		if ok && commits < mostCandidates && !slices.ContainsFunc(d.Candidates, func(other Candidate) bool { return other.Base == c.Base }) {
			d.Candidates = append(d.Candidates, c)
			commits++
		}
	}
	return d, nil
}

// likelyExports returns the presumed base, the exports that are in doubt, and the newest others.
func (s *search) likelyExports(doubted []doubtedStep, records Records) Records {
	var likely Records
	add := func(r *Record) {
		if r != nil && r.Imported {
			r = cmp.Or(records.Export(r.Export), r)
		}
		if r != nil && !r.Overwrote && len(likely) < mostCandidates && !slices.ContainsFunc(likely, func(other *Record) bool { return other.Rows == r.Rows && other.Path == r.Path }) {
			likely = append(likely, r)
		}
	}
	add(s.base)
	for _, d := range doubted[:min(len(doubted), mostCandidates)] {
		add(d.export)
		if far := s.farCommit(d.step); far != "" {
			add(records.Last(func(r *Record) bool { return r.IsExport() && r.Commit.Short() == far }))
		}
	}
	for _, r := range slices.Backward(records) {
		if r.IsExport() {
			add(r)
		}
	}
	return likely
}

func (s *search) exportCandidate(r *Record, records Records) (Candidate, error) {
	commit, err := s.work.Repo.Graph.Load(r.Commit)
	if err != nil {
		return Candidate{}, err
	}
	c := Candidate{Base: r.Name(), Who: r.Author, When: r.Time, What: "made after " + Subject(commit)}
	if !r.Committed {
		c.What += ", with uncommitted changes"
	}
	// Files of one name that were written in one minute differ only in their order.
	twins := slices.DeleteFunc(slices.Clone(records), func(other *Record) bool {
		return filepath.Base(other.Path) != filepath.Base(r.Path) || other.String() != r.String()
	})
	if len(twins) > 1 {
		c.What += fmt.Sprintf(", number %d of the %d in that minute", slices.Index(twins, r)+1, len(twins))
	}
	c.Text = fmt.Sprintf("%s (%s)", r, c.What)
	return c, nil
}

// farCommit returns the name of the commit on the far side of a step, or "" if that is no commit.
func (s *search) farCommit(st *step) string {
	switch {
	case st.export != nil, st.commit == nil && st.later:
		return ""
	case st.commit == nil:
		return s.baseCommit.Hash.Short()
	case st.later:
		return st.commit.Hash.Short()
	}
	return st.commit.Against().Short()
}

func (s *search) stepCandidate(st *step) (Candidate, bool) {
	commit, side := st.commit, "before"
	if commit == nil {
		commit = s.baseCommit
	}
	if st.later || st.commit == nil {
		side = "after"
	}
	c := Candidate{Base: s.farCommit(st), Who: commit.Author, When: commit.Time, What: side + " " + Subject(commit)}
	c.Text = fmt.Sprintf("the table just %s by %s on %s", c.What, c.Who, When(c.When))
	return c, c.Base != ""
}

// Subject returns the first line of a commit's message, in quotes.
func Subject(c *history.Commit) string {
	line, _, _ := strings.Cut(c.Message, "\n")
	return fmt.Sprintf("%.60q", line)
}

// String says when the step was taken.
func (st *step) String() string {
	switch {
	case st.undone && st.sign == "":
		return "after " + filepath.Base(st.export.Path) + " was imported on " + When(st.export.Time)
	case st.export != nil && st.export.Imported:
		return "in work that " + filepath.Base(st.export.Path) + " lacked when it was imported on " + When(st.export.Time)
	case st.export != nil && st.later:
		return "before " + st.export.String()
	case st.export != nil:
		return "since " + st.export.String()
	case st.commit == nil:
		return "in uncommitted work"
	}
	return fmt.Sprintf("by %s on %s, in %s", st.commit.Author, When(st.commit.Time), Subject(st.commit))
}

// losses returns the work that the file would overwrite if it were laid over these rows, which have the later steps
// or not.
func (s *search) losses(ctx context.Context, rows tree.Tree, withLater bool) (Losses, error) {
	const mostExamples = 5
	var losses Losses
	seen := map[string]bool{}
	wanted := func(st *step, change tree.Change) bool {
		switch {
		case st.later && !withLater, st.export != nil && s.lineage != nil:
			return false
		case change.Old == nil:
			return s.file.Deletes && !s.file.Holds(change.Key) || st.replacesAdded != ""
		}
		return s.file.Deletes || s.file.HasUnkeyed() || s.file.Holds(change.Key)
	}
	err := s.each(ctx, wanted, func(st *step, e edit) error {
		kept, keptErr := Row(s.now.Layout, rows, e.key)
		row, rowErr := s.fileRow(e.key)
		for _, loss := range s.lostOf(st, e, kept, row) {
			if seen[string(e.key)+loss] {
				continue
			}
			seen[string(e.key)+loss] = true
			losses.Count++
			if len(losses.Examples) < mostExamples {
				losses.Examples = append(losses.Examples, loss+" "+st.String())
			}
		}
		if losses.Count >= mostExamined {
			losses.Examples = append(losses.Examples, fmt.Sprintf("the count stopped at %d, and there may be many more", losses.Count))
			return errEnough
		}
		return errors.Join(keptErr, rowErr)
	})
	return losses, err
}

// lostOf describes what the file's row would overwrite of one edit, given what has been kept of the row.
func (s *search) lostOf(st *step, e edit, kept, row []value.Value) (lost []string) {
	switch {
	case kept == nil:
		return s.broughtBack(e, row)
	case row == nil && s.file.Deletes && (st.later || st.stake != ""):
		return []string{fmt.Sprintf("deletes %s, written", s.nameRow(edit{key: e.key, new: kept}))}
	case row == nil || e.new == nil:
		return nil
	case e.old == nil && s.mayReplace(st, row, kept):
		return []string{fmt.Sprintf("replaces %s, written", Describe(s.now.Layout, kept))}
	case e.old == nil:
		return nil
	}
	for _, i := range s.changedColumns(e, e.new) {
		if e.new[i].Equal(kept[i]) && !s.file.Shows(kept[i], row[i], i) {
			lost = append(lost, fmt.Sprintf("%s in %s becomes %s, not %s as written", s.now.Columns[i].Name, s.nameRow(e), show(row[i]), show(kept[i])))
		}
	}
	return lost
}

// broughtBack is lostOf for a row that is gone.
func (s *search) broughtBack(e edit, row []value.Value) []string {
	if e.new != nil || row == nil && (!s.file.HasUnkeyed() || s.file.Likeness(e.old) == Unlike) {
		return nil
	}
	return []string{fmt.Sprintf("brings back %s, deleted", s.nameRow(e))}
}

func (s *search) nameRow(e edit) string {
	switch {
	case !s.now.Keyless():
		return "the row " + s.now.DescribeKey(e.key)
	case e.new != nil:
		return "the row " + Describe(s.now.Layout, e.new)
	}
	return "the row " + Describe(s.now.Layout, e.old)
}

func (s *search) nameCell(e edit, i int, cell value.Value) string {
	return fmt.Sprintf("it has %s for %s in %s", show(cell), s.now.Columns[i].Name, s.nameRow(e))
}

// Describe writes a row's first cells for a message.
func Describe(l *table.Layout, row []value.Value) string {
	const most = 6
	var cells []string
	for i, v := range row[:min(len(row), most)] {
		cells = append(cells, l.Columns[i].Name+"="+show(v))
	}
	if len(row) > most {
		cells = append(cells, "...")
	}
	return "(" + strings.Join(cells, " ") + ")"
}

// show writes a value for a message, cut short if it is long.
func show(v value.Value) string {
	const most = 40
	text := value.SpellOut(v.String(), "")
	if len(text) > most {
		return strings.ToValidUTF8(text[:most], "") + "..."
	}
	return text
}
