package record

// Adding says whether a conflict can be answered by adding up both sides' changes and, for a count, why not.
type Adding byte

// The numbers are stored.
const (
	NoCount     Adding = iota // the conflict is not over a count
	CanAdd                    // nothing would count twice
	BothSet                   // both sides set the count
	TookSide                  // one side decided against work that both have
	NoOneBase                 // the base is unknown
	NoSum                     // one of the three is not a number, or the sum would overflow
	MayBeOneRow               // both sides may have brought back or retyped one row
	MayBeCopy                 // one side has additions from a copied folder
	Replaced                  // a later source or another answer has changed ours
	AddedUp                   // theirs is what the source's change makes of ours
	Included                  // ours was typed with their change in sight
	Restored                  // one side restored the count, perhaps from the other
	Reverted                  // one side reverted what the other may have taken off by hand
	BroughtBack               // an answer on one side brought the row back, perhaps with the other side's change
	BothLowered               // one side typed a lower number, and the other subtracted
	addingCount
)

// WhyNot tells people why the changes can't be added up.
func (a Adding) WhyNot() string {
	return [...]string{
		NoCount:     "it is not a clash over a count",
		CanAdd:      "",
		BothSet:     "both sides set the count, and may have made the same correction",
		TookSide:    "one side has held or turned down work that the other side's count still holds",
		NoOneBase:   "there is no one number that both sides started from",
		NoSum:       "one of the counts is NULL, or their sum is too large",
		MayBeOneRow: "both sides may have brought back the same row, or typed it in again",
		MayBeCopy:   "a folder was copied before its additions were committed, so both sides may hold them",
		Replaced:    "a later branch or another answer has changed the count",
		AddedUp:     "theirs is the count with both changes already",
		Included:    "ours was typed while the count had their change in it",
		Restored:    "one side restored the count from another commit, which may have had the other side's change",
		Reverted:    "one side reverted a change that the other may have undone by hand",
		BroughtBack: "an answer brought the row back, and its count may have had the other side's change",
		BothLowered: "one side set a lower count and the other subtracted, which may be the same correction",
	}[a]
}
