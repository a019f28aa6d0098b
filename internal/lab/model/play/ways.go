package play

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/model"
)

// A refusal is only as good as the way on that it names. So a curator whose answer of theirs is refused does what the refusal
// says, which is judged as any revert or review is. She then reviews again. If that way has changed nothing, or she has
// taken too many, she takes the other side, and the refusal counts against the product.

// mostWays is how many ways on one review takes.
const mostWays = 4

// A detour is a refusal that ends the answers of a review, so that its way on can be taken.
type detour struct{ *tabletrail.Refusal }

// settleOrStop is settle for a review, unless that meets a refusal with a way on, which it returns.
func (l *laptop) settleOrStop(was tabletrail.Hash, answers []model.Answer, sides []side, takesWays bool) (refusal *tabletrail.Refusal) {
	l.takesWays = takesWays
	defer func() {
		l.takesWays = false
		switch ended := recover().(type) {
		case nil:
		case detour:
			refusal = ended.Refusal
		default:
			panic(ended)
		}
	}()
	l.settle(was, answers, sides...)
	return nil
}

// stopAtWayOn ends settleOrStop if an error is a refusal that names a revert, or a branch to begin with.
func (l *laptop) stopAtWayOn(err error) {
	if r, ok := errors.AsType[*tabletrail.Refusal](err); ok && l.takesWays && !l.model.Full(12) && (r.Alone != "" || len(r.Reverts) > 0) {
		panic(detour{r})
	}
}

// follow aborts a review, and does what one of its refusals says.
func (l *laptop) follow(r *tabletrail.Refusal, sides []side, options tabletrail.ReviewOptions) {
	l.say("%s takes that way on", l.who)
	must.Do(l.act().AbortMerge(l.ctx))
	l.refusals++
	if r.Alone != "" {
		first := sides[slices.IndexFunc(sides, func(s side) bool { return strings.HasSuffix(r.Alone, s.source) })]
		options.Branches = []string{first.source}
		l.reviewAtOnce([]side{first}, options)
	}
	defer func(answers []string) { l.answers = answers }(l.answers)
	l.answers = []string{inBulk + "theirs"} // or a revert that clashes might undo nothing
	for _, step := range r.Reverts {
		for commit := range l.ancestry(l.head()) {
			if strings.HasPrefix(commit.String(), step.Commit) {
				l.revertIn(commit, step.Parent, step.Tables...)
			}
		}
	}
}

// keepWithin takes out of some changes all that is not in some tables, or in one TABLE.COLUMN. No names stand for all.
func keepWithin(changes map[model.Fact]bool, names []string) {
	maps.DeleteFunc(changes, func(f model.Fact, _ bool) bool {
		return len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool {
			table, column, _ := strings.Cut(name, ".")
			return (tableOf(f.Row) == stem(table) || f.Row == stem(table)) && (column == "" || f.Defined() == stem(column))
		})
	})
}
