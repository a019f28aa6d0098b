package definitions

import (
	"tabletrail/internal/data/table"
)

// align lines up the three sides' tables or columns: the base's in their order, then our new ones, then theirs.
// It returns positions, with -1 where a side lacks one.
func align[T any](sides [3][]T, identify func(T) (table.ID, string)) [][3]int {
	lines := make([][3]int, len(sides[Base]))
	for i := range lines {
		lines[i] = [3]int{i, -1, -1}
	}
	var added [3][]T
	var positions [3][]int
	for _, side := range [...]Side{Ours, Theirs} {
		for i, source := range table.Match(sides[Base], sides[side], identify) {
			if source >= 0 {
				lines[source][side] = i
			} else {
				added[side] = append(added[side], sides[side][i])
				positions[side] = append(positions[side], i)
			}
		}
	}
	for _, i := range positions[Ours] {
		lines = append(lines, [3]int{-1, i, -1})
	}
	for n, match := range table.Match(added[Ours], added[Theirs], identify) {
		if match >= 0 {
			lines[len(sides[Base])+match][Theirs] = positions[Theirs][n]
		} else {
			lines = append(lines, [3]int{-1, -1, positions[Theirs][n]})
		}
	}
	return lines
}

// choose merges one attribute: it returns the side whose value to keep, and whether both changed it differently.
// Without a base the sides must agree.
func choose[T comparable](base *T, ours, theirs T) (keep Side, clash bool) {
	switch {
	case ours == theirs || base != nil && theirs == *base:
		return Ours, false
	case base != nil && ours == *base:
		return Theirs, false
	default:
		return Ours, true
	}
}

// chooseName is like choose, but names that differ only in letter case are one name.
func chooseName(base *string, ours, theirs string) (keep Side, clash bool) {
	if keep, clash = choose(base, ours, theirs); !clash || table.Fold(ours) != table.Fold(theirs) {
		return keep, clash
	}
	if theirs > ours {
		keep = Theirs
	}
	return keep, false
}

// chooseID merges identities, which differ only where a side made the thing again.
func chooseID(base, ours, theirs table.ID) table.ID {
	keep, clash := choose(&base, ours, theirs)
	if clash {
		return min(ours, theirs)
	}
	return [3]table.ID{Ours: ours, Theirs: theirs}[keep]
}

// separate makes names differ, and returns the positions of those that it changed. Of equal ones, ours is kept.
func separate(names []*string, ours func(int) bool) (changed []int) {
	holders := map[string]int{}
	for i, name := range names {
		if _, taken := holders[table.Fold(*name)]; !taken || ours(i) {
			holders[table.Fold(*name)] = i
		}
	}
	for i, name := range names {
		if holders[table.Fold(*name)] == i {
			continue
		}
		for taken := true; taken; _, taken = holders[table.Fold(*name)] {
			*name += "_theirs"
		}
		holders[table.Fold(*name)] = i
		changed = append(changed, i)
	}
	return changed
}
