package rules

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
)

// AreStricter reports whether the rules and members at one commit may hold work that those at an earlier one let pass.
func AreStricter(ctx context.Context, g *history.Graph, earlier, later *history.Commit) (bool, error) {
	now, err := Alone(ctx, g, later)
	if !now.Guarded() || err != nil {
		return false, err
	}
	then, err := Alone(ctx, g, earlier)
	if err != nil {
		return false, err
	}
	demotes := !then.Guarded() || slices.ContainsFunc(then.Curators, func(curator string) bool { return !has(now.Curators, curator) })
	locks := slices.ContainsFunc(now.Locked, func(name string) bool { return !has(then.Locked, name) })
	switch {
	case demotes, locks, now.MostRows < then.MostRows:
		return true, nil
	case !now.NamesProved || !then.NamesProved:
		return now.NamesProved, nil
	}
	unrevoked, err := now.Members.RevokedAsIn(ctx, then.Members)
	return err == nil && !unrevoked.Is(now.Members), err
}
