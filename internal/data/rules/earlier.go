package rules

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// Since returns each version that these rules have had between a commit and some heads, if it was stricter in any way.
// All have today's members, so that work passes once its laptop is admitted.
func (r Rules) Since(ctx context.Context, g *history.Graph, base *history.Commit, heads ...*history.Commit) ([]Rules, error) {
	versions, err := versionsSince(ctx, g, base, heads...)
	if err != nil {
		return nil, err
	}
	if r.main != nil { // its rule of names goes for every branch
		mains, err := versionsSince(ctx, g, base, r.main)
		if err != nil {
			return nil, err
		}
		for _, v := range mains {
			names := r
			names.NamesProved = v.NamesProved
			versions = append(versions, names)
		}
	}
	for i := range versions {
		versions[i].NamesProved = versions[i].NamesProved && !r.NamesProved
		versions[i].Members = r.Members
		versions[i].main = r.main
		versions[i].Checks = versions[i].checksFitting(g.Env, r.catalog)
		versions[i].catalog = r.catalog
	}
	return slices.DeleteFunc(versions, r.holdsAllOf), nil
}

// holdsAllOf reports whether these rules hold whatever an earlier version did.
func (r Rules) holdsAllOf(earlier Rules) bool {
	if earlier.hasMoreViewersThan(r) {
		return false
	}
	if earlier.NamesProved || !earlier.Guarded() {
		return !earlier.NamesProved
	}
	isNewCurator := func(address string) bool { return !slices.Contains(earlier.Curators, address) }
	isUnlocked := func(name string) bool { return !has(r.Locked, name) }
	if earlier.freezesMoreThan(r) || earlier.doubtsMoreThan(r) {
		return false
	}
	return r.Guarded() && r.MostRows <= earlier.MostRows && !slices.ContainsFunc(r.Curators, isNewCurator) && !slices.ContainsFunc(earlier.Locked, isUnlocked)
}

func versionsSince(ctx context.Context, g *history.Graph, base *history.Commit, heads ...*history.Commit) (versions []Rules, err error) {
	l, err := Layout()
	if err != nil {
		return nil, err
	}
	commits, err := g.Ancestry(base).MissingOf(history.Editing(history.RefTo(l)), heads...)
	if err != nil {
		return nil, err
	}
	return versionsAt(ctx, g, append(commits, base))
}

// versionsAt returns the different rules that some commits have.
func versionsAt(ctx context.Context, g *history.Graph, commits []*history.Commit) (versions []Rules, err error) {
	charter, err := NewCharter(g)
	if err != nil {
		return nil, err
	}
	seen := map[chunk.Hash]bool{}
	for _, c := range commits {
		rows, err := charter.At(ctx, c)
		if err != nil {
			return nil, err
		}
		if root := rows.Roots()[0]; !seen[root] {
			seen[root] = true
			version, err := charter.Rules(rows)
			catalog, errCatalog := g.Catalog(c)
			if err := cmp.Or(err, errCatalog); err != nil {
				return nil, err
			}
			version.lockedFor = []*table.Catalog{catalog}
			version.frozenFor = version.lockedFor
			versions = append(versions, version)
		}
	}
	return versions, nil
}
