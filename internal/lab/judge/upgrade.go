package judge

import "strings"

// isTooOld reports whether an earlier release was shut out of a converted host.
func (c *Call) isTooOld() bool {
	return c.Old && c.Exit == Failed && strings.Contains(c.Stderr, "upgrade tabletrail")
}

// isTooEarly reports whether an upgraded member's laptop was told to wait until a curator has converted the host.
func (c *Call) isTooEarly() bool {
	return !c.Old && !c.isCurators() && c.Exit == Failed && strings.Contains(c.Stderr, "only a curator can upgrade")
}

func (c *Call) isCurators() bool { return strings.HasPrefix(c.Laptop, CuratorPrefix) }

// upgrade checks that the home is converted at one moment, within an upgraded curator's call. Only the earlier release
// saves work before that, and only the new one afterwards.
func (j *judge) upgrade() {
	beganOld := findCall(j.Calls, func(c *Call) bool { return c.Old }) != nil
	converts := func(c *Call) bool { return !c.Old && c.isCurators() && c.offers() }
	for _, c := range j.Calls {
		if !beganOld {
			if c.isTooEarly() {
				j.want(false, "%v waits for an upgrade, and there was none", c)
			}
			continue
		}
		_, saves := c.acknowledged()
		saves = saves && c.Report.Outcome != NothingToSave && (c.Verb == "sync" || c.Report.Moved)
		switch {
		case c.isTooEarly(), c.Old && saves:
			done := findCall(j.Calls, func(o *Call) bool { return converts(o) && o.Report.UpToDate && j.before(o.End, c.Start) })
			j.want(done == nil, "%v took the home for an old one, after %v", c, done)
		case c.isTooOld(), saves:
			begun := findCall(j.Calls, func(o *Call) bool { return converts(o) && !j.before(c.End, o.Start) })
			j.want(begun != nil, "%v took the home for a new one, before any curator had upgraded", c)
		}
	}
}
