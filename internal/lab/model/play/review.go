package play

import (
	"cmp"
	"slices"
	"strings"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/model"
)

// waiting returns the review branches that a word picks: the one that it numbers, or all.
func (l *laptop) waiting(number string) (sides []side) {
	for _, r := range must.Get(l.db.Waiting(tabletrail.ReviewOptions{})) {
		sides = append(sides, l.sideAt(r.Branch, tabletrail.Hash(r.Head)))
	}
	if number != "" && len(sides) > 0 {
		return []side{nth(sides, number)}
	}
	return sides
}

func sources(sides []side) (names []string) {
	for _, s := range sides {
		names = append(names, s.source)
	}
	return names
}

func (l *laptop) review(number string) bool { return l.openReview(number, false) }

func (l *laptop) accept(number string) bool { return l.openReview(number, true) }

// openReview pulls first, so that the review's own merge is the only one in it. It doesn't sync, so curators can race.
func (l *laptop) openReview(number string, accept bool) bool {
	if !must.Get(l.state().MayReview(l.ctx)) {
		return false
	}
	pulled := false
	for l.pull("") { // a pull stops at its first clash, which may be with the laptop's own held rows
		pulled = true
	}
	sides := l.waiting(number)
	if len(sides) == 0 {
		return pulled
	}
	options := tabletrail.ReviewOptions{Accept: accept}
	if accept || number != "" {
		options.Branches = sources(sides)
	}
	l.say("%s reviews %s", l.who, strings.Join(sources(sides), ", "))
	uniform := len(l.answers) == 1 && strings.HasPrefix(l.answers[0], inBulk)
	if len(sides) == 1 || !uniform || l.story.hasRules() && !accept {
		return l.reviewAtOnce(sides, options) || pulled
	}
	return l.reviewBothWays(sides, options) || pulled
}

// reviewBothWays is reviewAtOnce, and demands the tables that one branch at a time gives, unless an answer is refused.
func (l *laptop) reviewBothWays(sides []side, options tabletrail.ReviewOptions) bool {
	patient, refusals := l.copy(), l.refusals
	moved := l.reviewAtOnce(sides, options)
	if l.refusals != refusals {
		return moved
	}
	got, want := l.working(), patient.reviewSingly(sides, options.Accept)
	if l.refusals == refusals && len(model.Changes(got.Version, want.Version)) > 0 {
		l.fail(unlike, "one at a time gives\n%s\nand all at once\n%s", want, got)
	}
	return moved
}

func (l *laptop) reviewAtOnce(sides []side, options tabletrail.ReviewOptions) bool {
	start := l.head()
	for waysLeft := mostWays; len(sides) > 0; waysLeft-- {
		was := l.head()
		accepted := l.accepted(sides, options)
		if _, err := l.act().Review(l.ctx, options); l.forbidden(err) {
			break
		}
		refusal := l.settleOrStop(was, accepted, sides, waysLeft > 0)
		if refusal == nil {
			break
		}
		l.follow(refusal, sides, options)
		if l.head() == was {
			waysLeft = 0
		}
		sides = slices.DeleteFunc(slices.Clone(sides), func(s side) bool { return l.ancestry(l.head())[s.head] })
		options.Branches = sources(sides)
	}
	return l.head() != start
}

// accepted returns the answers that --accept is short for. It opens the review without it to learn them.
func (l *laptop) accepted(sides []side, options tabletrail.ReviewOptions) (answers []model.Answer) {
	if !options.Accept || !l.story.hasRules() {
		return nil
	}
	trial := l.copy()
	ours := trial.working()
	if _, err := trial.act().Review(l.ctx, tabletrail.ReviewOptions{Branches: options.Branches}); l.forbidden(err) {
		return nil
	}
	d := desk{laptop: trial, ours: ours, now: ours, sides: sides}
	for _, c := range trial.conflicts() {
		if c.Kind == "rule" {
			answers = append(answers, d.meaning(c, "theirs"))
		}
	}
	return answers
}

// reviewSingly reviews one branch after another, and returns the tables then.
func (l *laptop) reviewSingly(sides []side, accept bool) tables {
	l.say("one at a time, in a copy:")
	for _, s := range sides {
		if !slices.Contains(sources(l.waiting("")), s.source) {
			continue
		}
		ours := l.working()
		must.Get(l.act().Review(l.ctx, tabletrail.ReviewOptions{Branches: []string{s.source}, Accept: accept}))
		l.answerAll(ours, s)
		l.save()
	}
	return l.working()
}

func (l *laptop) reject(number string) bool {
	must.Get(l.act().Fetch(l.ctx, home))
	sides := l.waiting(cmp.Or(number, "1"))
	if len(sides) == 0 {
		return false
	}
	branch := l.state().Branch()
	was := l.shared[home+"/"+branch]
	l.say("%s rejects %s", l.who, sides[0].source)
	rejected, err := l.act().Reject(l.ctx, tabletrail.ReviewOptions{Branches: sources(sides)}, l.fresh("no "))
	if l.refusedTo("reject", err) {
		return false
	}
	if len(rejected) == 0 {
		l.fail(stuck, "%s is neither rejected nor refused", sides[0].source)
	}
	must.Get(l.act().Fetch(l.ctx, home))
	work := l.seen(sides[0].head) &^ l.seen(was)
	for _, h := range l.holds {
		if h.head == sides[0].head {
			work |= h.Work
		}
	}
	l.joinRejected(l.sideAt("", was), sides[0])
	commit := rejected[0].Commit.Hash
	got := l.tablesAt(commit)
	rejection, faults := l.model.Reject(l.viewpoint(commit), got.Version, l.model.Hold(work, l.branchAt(was), l.branchAt(sides[0].head)))
	l.events[commit] = rejection
	l.takeBack(work)
	l.require(faults, "after the rejection", got)
	if changes := model.Changes(l.tablesAt(was).Version, got.Version); len(changes) > 0 {
		l.fail(string(model.TakenBack), "the rejection has changed %v", changes)
	}
	l.observe(home)
	return true
}

// joinRejected joins the rows that a rejected branch and the shared one have both inserted under one key.
func (l *laptop) joinRejected(shared, rejected side) {
	for first := range rejected.tables.byStem {
		l.joinNewRows(first, shared, rejected, l.seen(shared.head))
	}
}

// joinNewRows joins the rows of a table that a branch which waits, and some events of the shared one, have inserted under one key.
// A row of their common past is no such insert, though one of them has replaced it.
func (l *laptop) joinNewRows(first string, shared, waiting side, landed model.Events) {
	lacks := func(events model.Events, row model.Row) bool {
		return !l.model.Said(events, model.Fact{Row: row[model.Name], Column: model.Name, Value: row[model.Name]}, true)
	}
	common := landed & l.seen(waiting.head)
	isNewTo := func(other model.Events, row model.Row) bool { return lacks(other, row) && lacks(common, row) }
	t := waiting.tables.table(first)
	for _, theirs := range t.rows {
		for _, ours := range shared.tables.table(first).rows {
			if hasNames(first) && len(t.key) > 0 && t.keyOf(ours) == t.keyOf(theirs) && isNewTo(l.seen(waiting.head), ours) && isNewTo(landed, theirs) {
				l.joinInserts(first, ours[model.Name], theirs[model.Name], []side{shared, waiting})
			}
		}
	}
}

func (s Story) hasRules() bool { return s.has(locked) || s.has(mostRows) }
