package simulate

const (
	tablePackage = "internal/data/table"
	movesPackage = mergePackage + "/moves"
)

// identityRules say which row is which. The stories of the merge's model hold them.
var identityRules = []rule{
	without("insert-is-new", repoPackage, "Newcomers.Mark", "return cells, nil"),
	without("equal-is-same", repoPackage, "Newcomers.committedID", "return id, false, nil"),
	without("id-is-copied", tablePackage, "WithID", "return bytes.Clone(Bare(cells))"),
	without("former-name", repoPackage, "Work.formerOwner", "return nil, nil"),
	without("ending-clashes", movesPackage, "row.clashes", "return false"),
	without("inserts-are-one", movesPackage, "tracker.areOne", "return false, nil"),
	without("older-is-another", movesPackage, "tracker.isOlderThanBase", "return false, nil"),
	without("moved-is-another", movesPackage, "tracker.trackNamesakes", "return nil"),
	without("reference-is-id", movesPackage, "row.canFollow", "return true"),
	without("children-come-back", conflictPackage, "Open.giveBack", "return nil, nil"),
	without("copies-clash", movesPackage, "tracker.copiesBy", "return nil, nil"),
	without("cascades-wait", splitPackage, "selection.followEndings", "return nil"),
}

// mergeRules are more of those. The merge's own tests hold them.
var mergeRules = []rule{
	without("copies-wait", splitPackage, "selection.followRefill", "return nil"),
}
