package remote

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/repo"
)

// A home that was replaced by force may come back, and go on landing work by the rules that it had. Only clocks could
// tell that work from what had landed before the move. So once the new home's rules are stricter, the old one's word
// counts for nothing.

// MustJudgeAgain reports whether a home with these refs must apply its rules to a lost branch that a home had judged.
// seenUnder is the naming under which the laptop saw that there, or zero if it isn't known.
func (client *Client) MustJudgeAgain(ctx context.Context, refs history.Refs, lost *history.Commit, seenUnder int) (bool, error) {
	if naming := client.Current().Home.Naming(); naming <= 1 || naming == seenUnder || refs[repo.MainBranch].IsZero() {
		return false, nil
	}
	g := client.Repo.Graph
	main, err := g.Load(refs[repo.MainBranch])
	if err != nil {
		return false, err
	}
	base, err := g.Ancestry(main).FirstBase(lost)
	if base == nil || base.Hash == lost.Hash || err != nil {
		return false, err
	}
	return rules.AreStricter(ctx, g, base, main)
}
