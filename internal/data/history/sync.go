package history

import "regexp"

// These are the messages of the merges that syncs and pulls made in format 1, which recorded nothing else of them.
var (
	landedInFormat1 = regexp.MustCompile(`^Merge \d+ syncs? into \S+$`)
	pulledInFormat1 = regexp.MustCompile(`^Merge origin/\S+$`)
)

// SharedParent returns the position of the parent through which the shared branch went before a commit. That is the
// first, unless a laptop merged the shared branch into its own.
func (c *Commit) SharedParent() int {
	if len(c.Parents) == 2 && (len(c.Fields.Tagged(TagPulled)) > 0 || c.format1 && pulledInFormat1.MatchString(c.Message)) {
		return 1
	}
	return 0
}

// MadeBySync reports whether a commit is nobody's work: a merge that a sync or pull made, and in which nothing was
// decided, or one of the commits that hold rows back or take them out.
func (g *Graph) MadeBySync(c *Commit) (bool, error) {
	switch {
	case len(c.Parents) < 2 || c.Holding() != nil:
		return c.Holding() != nil, nil
	case !c.Resolutions.IsZero() || c.IsReview() || c.has(TagVerdict):
		return false, nil
	case c.IsLanders() || c.TurnsDown() || c.SharedParent() > 0 || c.format1 && landedInFormat1.MatchString(c.Message):
		return true, nil
	}
	second, err := g.Load(c.Parents[1])
	return err == nil && second.WaitsForReview(), err
}
