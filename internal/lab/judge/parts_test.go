package judge

import (
	"maps"
	"slices"
	"testing"

	"tabletrail/internal/lab/judge/ledger"
)

// stormOfAllParts is the record of a real run in which a clash held only its rows, made by `lab promises --keep`.
func stormOfAllParts(t *testing.T) *Record { return readRecord(t, "testdata/held.json.gz") }

func (f forger) holdsBack(head string) bool { return len(f.ledger.OpenSplits(head)) > 0 }

func (f forger) splitSync() *Call {
	return f.call(func(c *Call) bool { return c.ForReview && c.Report.UpToDate && !c.Editing })
}

// splitOfACell is a split that holds a row of the table in which works clash, and that a laptop saw while it was open.
func (f forger) splitOfACell() ledger.Split {
	splits := f.ledger.Splits()
	return splits[slices.IndexFunc(splits, func(s ledger.Split) bool { return s.Rows[0].Table == aCell.Table && f.viewDuring(s) >= 0 })]
}

// viewDuring returns the position of a view in which a split's rows are held back, or -1.
func (f forger) viewDuring(s ledger.Split) int {
	return slices.IndexFunc(f.Views, func(v View) bool {
		return v.Commit != s.First && f.has(v.Commit, s.First) && !f.has(v.Commit, s.Second)
	})
}

func (f forger) viewOf(commit string) *Contents { return f.shown[commit] }

// answers calls change for every answer to a conflict row.
func (f forger) answers(change func(*ledger.Answer)) {
	for _, w := range f.Works {
		for i := range w.Answers {
			change(&w.Answers[i])
		}
	}
}

var forgedParts = []forgery{
	{"held rows vanish", "plain sight", func(f forger) {
		read := f.call(func(c *Call) bool { return c.Remote == "" && c.Seen != nil && f.holdsBack(c.Seen[Main]) })
		maps.DeleteFunc(read.Seen, func(name, _ string) bool { return name != Main })
	}},
	{"trail_held is empty", "plain sight", func(f forger) {
		f.call(func(c *Call) bool { return c.Held != nil && f.holdsBack(c.Seen[Main]) }).Held = []HeldRow{}
	}},
	{"rows are held under the name of who carried them", "plain sight", func(f forger) {
		read := f.call(func(c *Call) bool { return c.Held != nil && f.holdsBack(c.Seen[Main]) })
		for i := range read.Held {
			read.Held[i].Author = "somebody else"
		}
	}},
	{"a split against the rule", "plain sight", func(f forger) { f.HoldsRows = false }},
	{"a held value lands", "rows, counts", func(f forger) {
		split := f.splitOfACell()
		view := f.Views[f.viewDuring(split)]
		for p, held := range f.ledger.ValuesAt(split.Second) {
			if p.Table == aCell.Table && p.Row == split.Rows[0].Row {
				view.Values[p] = held
			}
		}
	}},
	{"a split without a clash", "only rows that clash", func(f forger) { f.forgetClashes() }},
	{"a split holds the tallies too", "only rows that clash", func(f forger) {
		maps.DeleteFunc(f.viewOf(f.splitOfACell().First).Values, func(p ledger.Place, _ string) bool { return p.Table == aTally.Table })
	}},
	{"a backlog is up to date, and was not split", "truly clashes", func(f forger) { f.splitSync().Report.Commit = f.firstMain() }},
	{"a backlog that could be split waits whole", "truly clashes", func(f forger) {
		for _, c := range f.Calls {
			if c.ForReview && c.Report.UpToDate {
				c.Report.UpToDate = false
				c.Report.WaitsWhole = true
			}
		}
	}},
	{"a laptop is left behind", "answers", func(f forger) {
		c := f.splitSync()
		c.After = c.Before
	}},
	{"a laptop goes on without its own edits", "local commits", func(f forger) {
		c := f.call(func(c *Call) bool {
			return c.ForReview && c.Report.UpToDate && len(f.Commits[c.Before].Parents) == 1 && f.byCommit[c.Before] != nil
		})
		c.Report.WaitsWhole = true
		c.After = f.firstMain()
	}},
	{"an answer is carried out the other way", "rows, counts", func(f forger) {
		f.answers(func(a *ledger.Answer) {
			if a.Take == ledger.Ours && a.Place.Row != "" {
				a.Take = ledger.Theirs
			}
		})
	}},
	{"a clash is settled unasked", "picked silently", func(f forger) {
		for _, w := range f.Works {
			w.Answers = slices.DeleteFunc(w.Answers, func(a ledger.Answer) bool { return a.Place.Row != "" })
		}
	}},
	{"a locked table changes", "rules hold", func(f forger) { f.Rules.Locked = aTally.Table }},
	{"a rejection takes back what main had", "main loses nothing", func(f forger) {
		f.Works = append(f.Works, &Work{Name: "no", Deed: ledger.Deed{Rejects: true}})
		f.Commits["forged"] = Commit{Parents: []string{f.firstMain(), f.Final[Main]}, Message: rejection + "no"}
		f.Final = map[string]string{Main: "forged"}
	}},
}

func TestPlantedWrongsOfEachPartAreCaught(t *testing.T) { plant(t, stormOfAllParts, forgedParts) }
