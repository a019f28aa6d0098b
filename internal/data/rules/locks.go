package rules

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/rules/fence"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A lock is a name, and a commit that renames its table writes the new one in the rule. But a merge may bring a rename
// that had not seen the lock, and another table may then take the name. So a lock also holds for the table that had the
// name when a curator last set the rule. The same goes for a locked column, and for the names in a condition.

// A renaming leads from one catalog to the next.
type renaming struct {
	env      *table.Env
	from, to *table.Catalog
}

// terms returns what some terms become. If something else has taken the name of what was guarded before, both are guarded.
func (change renaming) terms(terms, before []fence.Term) (now []fence.Term) {
	if change.from == change.to {
		return terms
	}
	for _, t := range terms {
		renamed, found := t.Renamed(change.from, change.to)
		fits := t.Fits(change.env, change.to)
		if !found || fits {
			now = append(now, t)
		}
		if found && (!fits || has(seq.Map(before, fence.Term.String), t.String())) {
			now = append(now, renamed)
		}
	}
	return slices.Compact(now)
}

// locks is terms for the items of the rule Locked.
func (change renaming) locks(locked, before []string) []string {
	parse := func(item string) fence.Term { return fence.ParseLock(item, change.from, change.to) }
	now := change.terms(seq.Map(locked, parse), seq.Map(before, parse))
	return items(strings.Join(seq.Map(now, fence.Term.String), ","))
}

// column returns what the column that names regions becomes. It follows a rename, whatever takes the old name.
func (change renaming) column(text, before string) string {
	if renamed, found := fence.ParseLock(text, change.from).Renamed(change.from, change.to); found && text == before {
		return renamed.String()
	}
	return text
}

// text returns what it makes of the rule Locked or Frozen, if nobody sets that anew.
func (change renaming) text(rule, text string) string {
	var r Rules
	_ = r.parse(rule, text) // what can't be read guards nothing
	r.Locked = change.locks(r.Locked, r.Locked)
	r.Frozen = change.terms(r.Frozen, r.Frozen)
	return r.Text(rule)
}

// Locks finds what had the names on one branch, and remembers it. Its zero value is ready.
type Locks struct {
	locked, frozen origin
	// checks has, by its rule, the origin of each check that has been found not to fit.
	checks map[string]*origin
}

// An origin has the catalogs for which a rule was written, the latest first, and the tables that it locked whole there.
type origin struct {
	text     string
	catalogs []*table.Catalog
	ids      []table.ID
}

// Follow returns the rules that a branch has at some heads, which then guard that too.
func (locks *Locks) Follow(ctx context.Context, g *history.Graph, r Rules, heads func() ([]*history.Commit, error)) (Rules, error) {
	err := cmp.Or(locks.locked.find(ctx, g, Locked, r.Text(Locked), heads), locks.frozen.find(ctx, g, Frozen, r.Text(Frozen), heads))
	r.lockedIDs = slices.Concat(r.lockedIDs, locks.locked.ids)
	r.lockedFor = locks.locked.catalogs
	r.frozenFor = locks.frozen.catalogs
	if err == nil {
		r.heirs, err = r.findHeirs(g, heads)
	}
	if err == nil {
		r.Checks, err = locks.followChecks(ctx, g, r, heads)
	}
	return r, err
}

// findHeirs returns the tables that may have taken the place of a locked column, or of a table with frozen rows.
func (r Rules) findHeirs(g *history.Graph, heads func() ([]*history.Commit, error)) (map[table.ID]string, error) {
	if !r.HasFence() || r.catalog == nil {
		return nil, nil
	}
	heirs := map[table.ID]string{}
	var err error
	add := func(rule string, t fence.Term, writtenFor []*table.Catalog) {
		likely := t.Heirs(g.Env, r.catalog, writtenFor)
		for _, l := range likely {
			heirs[l.ID] = rule
		}
		if len(likely) == 0 || err != nil {
			return
		}
		var copies []table.ID
		copies, err = r.copiesOfDropped(g, heads, t.Table, writtenFor)
		for _, id := range copies {
			heirs[id] = rule
		}
	}
	for _, item := range r.Locked {
		add(Locked, fence.ParseLock(item, r.lockedFor...), r.lockedFor)
	}
	for _, t := range r.Frozen {
		add(Frozen, t, r.frozenFor)
	}
	return heirs, err
}

// copiesOfDropped returns the tables that were filled from the one that had a name in some catalogs, if that one has gone.
func (r Rules) copiesOfDropped(g *history.Graph, heads func() ([]*history.Commit, error), name string, then []*table.Catalog) ([]table.ID, error) {
	at := slices.IndexFunc(then, func(c *table.Catalog) bool { return c.Table(name) != nil })
	if at < 0 || r.catalog.Has(then[at].Table(name).ID) {
		return nil, nil
	}
	shared, err := heads()
	if err != nil {
		return nil, err
	}
	var facts history.Fields
	for c, err := range g.LogOf(history.Tagged(history.TagReadFrom), shared...) {
		if err != nil {
			return nil, err
		}
		facts = append(facts, c.Fields.Tagged(history.TagReadFrom)...)
	}
	return facts.CopiesOf(then[at].Table(name).ID), nil
}

// find makes it the origin of a rule's text, unless it is.
func (o *origin) find(ctx context.Context, g *history.Graph, rule, text string, heads func() ([]*history.Commit, error)) error {
	if o.text == text {
		return nil
	}
	found := origin{text: text}
	if text != "" {
		shared, err := heads()
		if err == nil {
			err = found.search(ctx, g, rule, shared)
		}
		if err != nil {
			return err
		}
	}
	*o = found
	return nil
}

// search looks for the last commit that gave the rule its present text, and goes on past one that only followed renames.
func (o *origin) search(ctx context.Context, g *history.Graph, rule string, heads []*history.Commit) error {
	l, err := Layout()
	if err != nil {
		return err
	}
	text := o.text
	for c, err := range g.LogOf(history.Editing(history.RefTo(l)), heads...) {
		if err != nil {
			return err
		}
		was, now, err := settingBy(ctx, g, c, l, rule)
		if err != nil {
			return err
		}
		if now != text {
			continue
		}
		from, to, err := catalogsAround(g, c)
		if err != nil {
			return err
		}
		o.add(to, text)
		if (renaming{g.Env, from, to}).text(rule, was) != now {
			break
		}
		text = was
	}
	return nil
}

// add notes a catalog for which the rule had a text.
func (o *origin) add(catalog *table.Catalog, text string) {
	o.catalogs = append(o.catalogs, catalog)
	for _, name := range items(text) {
		if locked := catalog.Table(name); locked != nil {
			o.ids = append(o.ids, locked.ID)
		}
	}
}

// settingBy returns a rule's text before and after a commit, if it writes that rule.
func settingBy(ctx context.Context, g *history.Graph, c *history.Commit, l *table.Layout, rule string) (was, now string, err error) {
	if len(c.Parents) > 1 && !c.Resolutions.IsZero() {
		return settingByMerge(ctx, g, c, rule)
	}
	if len(c.Parents) != 1 || c.Holding() != nil {
		return "", "", nil
	}
	changes, ok, err := g.StoredEdits(c, l)
	if !ok && err == nil {
		changes, err = wholeRules(g, c)
	}
	if err != nil {
		return "", "", err
	}
	reader := rowops.NewChangeReader(l)
	for change, err := range changes {
		before, after, err := reader.Read(change, err)
		if err != nil {
			return "", "", err
		}
		if after != nil && string(after.Column(0).Bytes()) == rule {
			return textIn(before, rule), textIn(after, rule), nil
		}
	}
	return "", "", nil
}

// textIn returns what Rules.Text makes of a rule's row, which may be nil.
func textIn(row *table.Row, rule string) string {
	var r Rules
	if row != nil {
		_ = r.parse(rule, string(row.Column(1).Bytes())) // what can't be read guards nothing
	}
	return r.Text(rule)
}

// settingByMerge is settingBy for a merge. It writes the rule if it has another text than each of its parents.
func settingByMerge(ctx context.Context, g *history.Graph, c *history.Commit, rule string) (was, now string, err error) {
	parents, err := g.LoadAll(c.Parents)
	if err != nil {
		return "", "", err
	}
	merged, err := At(ctx, g, c, c)
	if err != nil {
		return "", "", err
	}
	for _, parent := range slices.Backward(parents) {
		had, err := At(ctx, g, parent, parent)
		if was = had.Text(rule); err != nil || was == merged.Text(rule) {
			return "", "", err
		}
	}
	return was, merged.Text(rule), nil
}

// wholeRules returns, as new rows, the rules that a commit holds whole.
func wholeRules(g *history.Graph, c *history.Commit) (tree.Changes, error) {
	catalog, err := g.Catalog(c)
	if err != nil {
		return nil, err
	}
	rows := c.ChangeAt(catalog.Position(table.RulesTable)).Root
	return tree.Diff(g.Env.Trees.Open(chunk.Hash{}), g.Env.Trees.Open(rows)), nil
}

func catalogsAround(g *history.Graph, c *history.Commit) (from, to *table.Catalog, err error) {
	parent, err := g.Load(c.Parents[0])
	if err == nil {
		from, err = g.Catalog(parent)
	}
	if err == nil {
		to, err = g.Catalog(c)
	}
	return from, to, err
}
