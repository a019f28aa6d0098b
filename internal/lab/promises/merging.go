package promises

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/judge/ledger"
)

// placeRow is the row of a conflict row's place. It is empty for one of kind rule.
const placeRow = `CASE WHEN kind = 'rule' THEN '' WHEN row_key IS NULL THEN 'no row' WHEN table_name IN ('cells', 'tallies') THEN (row_key ->> 0) || ''
	ELSE coalesce(ours, theirs) ->> 'work' END`

// aboutAKey picks the conflict rows about a member's laptop, which may be among work that was rejected, or have been revoked
// twice. The ledger follows none.
const aboutAKey = "table_name = 'trail_keys' AND (kind = 'delete' OR kind = 'cell' AND column_name = 'revoked')"

// A question is the conflict rows that one source has at one place.
type question struct {
	Source, Table, Row, Column string
	// Rule is what a conflict row of that kind says of theirs.
	Rule string
	// Count is what a conflict row about a count shows as theirs.
	Count string
}

func (q question) place() ledger.Place {
	return ledger.Place{Table: q.Table, Row: q.Row, Column: q.Column}
}

func (q question) where() string {
	return fmt.Sprintf("WHERE source = '%s' AND table_name = '%s' AND coalesce(column_name, '') = '%s' AND %s = '%s'",
		q.Source, q.Table, q.Column, placeRow, q.Row)
}

func (l *laptop) questions() []question {
	return query[question](l, `SELECT DISTINCT source, table_name AS "table", `+placeRow+` AS "row", coalesce(column_name, '') AS "column",
		iif(column_name = 'n', coalesce(theirs, '') || '', '') AS "count", iif(kind = 'rule', theirs, '') AS "rule" FROM trail_conflicts WHERE NOT (`+aboutAKey+`) ORDER BY 3, 2, 4`)
}

// noteMerge records the merge that has just been made of ours and theirs, open or not. theirs is "" if there were several.
func (l *laptop) noteMerge(ours, theirs string, pulls bool) judge.Merge {
	m := judge.Merge{Laptop: l.machine.Name, Ours: ours, Theirs: theirs, Pulls: pulls, Hash: l.hash()}
	var rows strings.Builder
	for _, row := range query[map[string]json.RawMessage](l, "SELECT * FROM trail_conflicts") {
		delete(row, "source") // which is whatever name the laptop gave for theirs
		fmt.Fprintf(&rows, "%s", row)
	}
	m.Conflicts = fmt.Sprintf("%x", sha256.Sum256([]byte(rows.String())))
	for _, q := range l.questions() {
		m.Places = append(m.Places, q.place())
	}
	if len(m.Places) > 0 {
		m.CommitExit = l.call(l.local("commit", "-m", "Too soon")).Exit
	}
	l.note(func(r *judge.Record) { r.Merges = append(r.Merges, m) })
	return m
}

// finishMerge settles the merge that a call has left open, if any, or else drops it.
func (l *laptop) finishMerge(c *judge.Call, drop bool) {
	accepts := slices.Contains(c.Args, "--accept")
	sources := l.status().Merging
	if len(sources) == 0 {
		if accepts && c.After != c.Before && l.isOwn(c.After) {
			l.note(func(r *judge.Record) { r.Accepted[c.After] = true })
		}
		return
	}
	theirs := ""
	asksOfRules := l.asksOfRules(c)
	if len(sources) == 1 && c.Verb != "review" && !asksOfRules { // a review leaves out what rules hold
		theirs = l.headOf(sources[0])
	}
	reviews := asksOfRules || c.Verb == "review" && strings.Contains(sources[0], judge.ReviewPrefix)
	pulls := !reviews && c.Verb != "merge" // a review begins with a pull
	l.noteMerge(l.head, theirs, pulls)
	if drop {
		l.call(l.local("merge", "--abort"))
		return
	}
	w := l.newWork()
	w.Pulls = pulls
	w.Reviews = reviews
	w.Accepts = reviews && accepts
	w.Answers = l.answerAll(sources, w.Name)
	l.commit(w)
	for i, a := range w.Answers {
		if a.Source == "" { // the program merged some held rows of its own accord, and gave them no branch's name
			w.Answers[i].Source = l.commitAt(l.head).Parents[1]
		}
	}
}

// asksOfRules reports whether a call was a curator's merge of work that a rule holds. That makes it a review.
func (l *laptop) asksOfRules(c *judge.Call) bool {
	return l.role == curator && c.Verb == "merge" && slices.ContainsFunc(l.questions(), func(q question) bool { return q.Rule != "" })
}

func (l *laptop) commitAt(hash string) (c judge.Commit) {
	l.note(func(r *judge.Record) { c = r.Commits[hash] })
	return c
}

func (l *laptop) isOwn(hash string) bool {
	return strings.HasPrefix(l.commitAt(hash).Author, l.machine.Name+" ")
}

// headOf returns the commit of a source of the open merge, or "".
func (l *laptop) headOf(source string) string {
	return cmp.Or(l.branches.ByName[source], l.branches.ByName["origin/"+source])
}

// answerAll answers every conflict row, source by source and rules first. A row that stays is answered again.
func (l *laptop) answerAll(sources []string, name string) (answers []ledger.Answer) {
	for range 20 * len(sources) {
		if l.Proved {
			answers = append(answers, l.answerAboutKeys()...)
		}
		open := l.questions()
		if len(open) == 0 {
			return answers
		}
		if at := slices.IndexFunc(open, func(q question) bool { return q.Row == "" && q.Rule == "" }); at >= 0 {
			l.must(fmt.Errorf("%s has a conflict row that no storm's work can cause, such as a tangle: %+v", l.machine.Name, open[at]))
		}
		first := slices.MinFunc(open, func(a, b question) int { return slices.Index(sources, a.Source) - slices.Index(sources, b.Source) })
		open = slices.DeleteFunc(open, func(q question) bool { return q.Source != first.Source || first.Row == "" && q.Row != "" })
		answers = append(answers, l.answer(open, name)...)
	}
	l.must(errors.New(l.machine.Name + "'s conflict rows keep coming back"))
	return nil
}

// answerAboutKeys keeps the side that has a value, in each conflict row about a member's laptop.
func (l *laptop) answerAboutKeys() (answers []ledger.Answer) {
	const take = "iif(ours IS NULL, 'theirs', 'ours')"
	for _, row := range query[struct{ Source, Take string }](l, "SELECT DISTINCT source, "+take+" AS take FROM trail_conflicts WHERE "+aboutAKey) {
		answers = append(answers, ledger.Answer{Source: l.headOf(row.Source), Place: ledger.Place{Table: ledger.Keys, Row: "key"}, Take: ledger.Take(row.Take)})
	}
	if len(answers) > 0 {
		l.ask(nil, "sql", "UPDATE trail_conflicts_trail_keys SET take = "+take+" WHERE "+aboutAKey)
	}
	return answers
}

// answer gives each question a statement of its own, as a person's script would.
func (l *laptop) answer(open []question, name string) (answers []ledger.Answer) {
	var statements []string
	for _, q := range open {
		a := ledger.Answer{Source: l.headOf(q.Source), Place: q.place(), Take: l.drawTake(q), Whole: strings.Contains(q.Rule, allElse), Theirs: q.Count}
		a.OnlyNew = strings.HasPrefix(q.Rule, ledger.OfNewRows)
		if at := slices.IndexFunc(answers, func(a ledger.Answer) bool { return a.Place.Row == "" }); at >= 0 && hasWhole(open) {
			a.Take = answers[at].Take
		}
		set := fmt.Sprintf("take = '%s'", a.Take)
		if a.Take == ledger.Value {
			a.Value = l.typedCount()
			if q.Column != "n" {
				a.Value = name + "-" + a.Value
			}
			set = "value = " + literal(a.Place, a.Value)
		}
		statement := fmt.Sprintf("UPDATE trail_conflicts SET %s %s", set, q.where())
		if a.Take != ledger.Add {
			statements = append(statements, statement)
		} else if !l.adds(statement) {
			continue
		}
		l.fault("answer: " + string(a.Take))
		answers = append(answers, a)
	}
	if len(statements) > 0 {
		p := l.local("sql")
		p.stdin = strings.Join(statements, ";\n")
		if l.exitOfPlan(p) != judge.Done {
			l.must(fmt.Errorf("%v: %s", p.Call, p.Stderr))
		}
	}
	return answers
}

// adds gives the answer add, and reports whether that settled the row. It isn't offered where it could count twice.
func (l *laptop) adds(statement string) bool {
	var report struct {
		NotAdded []json.RawMessage `json:"not_added"`
	}
	l.ask(&report, "sql", statement)
	return len(report.NotAdded) == 0
}

// allElse is what a rule's conflict row says if nothing of its branch can land without what it holds. All rules must
// then get one answer.
const allElse = "all else on the branch"

func hasWhole(open []question) bool {
	return slices.ContainsFunc(open, func(q question) bool { return strings.Contains(q.Rule, allElse) })
}

func (l *laptop) drawTake(q question) ledger.Take {
	takes := []ledger.Take{ledger.Ours, ledger.Theirs}
	if q.Column != "" {
		takes = append(takes, ledger.Value)
	}
	if q.Column == "n" {
		takes = append(takes, ledger.Add, ledger.Add)
	}
	return takes[l.rng.IntN(len(takes))]
}

// pull merges the laptop's own branch from the home or from its carrier.
func (l *laptop) pull(from *carrier) {
	l.finishMerge(l.call(l.onlineWith(from, "pull")), l.chance(0.3))
}

// mergeOtherBranch merges lab into main, or main into lab.
func (l *laptop) mergeOtherBranch() {
	other := map[string]string{lab: judge.Main, judge.Main: lab}[l.branch]
	l.fault("merge of " + other + " into " + l.branch)
	l.finishMerge(l.call(l.local("merge", "origin/"+other)), false)
}
