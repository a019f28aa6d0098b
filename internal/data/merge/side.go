package merge

import (
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
)

// A Side is one of the three versions in a merge.
type Side = record.Side

// The sides.
const (
	Base   = record.Base
	Ours   = record.Ours
	Theirs = record.Theirs
)

// A Version is a commit, or tables that need not be any commit's.
type Version = bases.Version
