package history

// Format is the stamp of each commit that this release makes. Its rules of merging and splitting go by that number.
const Format = 7

// formatWithIDs is the first format in which a row carries its ID.
const formatWithIDs = 5

// stamped returns the fields of a new commit, which say under which format's rules it was made.
func (fields Fields) stamped(format int) Fields {
	return fields.Without(func(f Field) bool { return f.Tag == TagRules }).With(Field{Tag: TagRules, Bytes: []byte{byte(format)}})
}

// Stamp returns the format under whose rules a commit says that it was made. It is 0 before format 4.
func (c *Commit) Stamp() int {
	for _, f := range c.Fields {
		if f.Tag == TagRules && len(f.Bytes) == 1 {
			return int(f.Bytes[0])
		}
	}
	return 0
}

// IsStamped reports whether a commit is of format 4 or later.
func (c *Commit) IsStamped() bool { return c.Stamp() > 0 }

// IsBeforeIDs reports whether a commit is from before format 5. The rows that it inserts or moves have no marks.
func (c *Commit) IsBeforeIDs() bool { return c.Stamp() < formatWithIDs }

// IsBefore6 reports whether a commit is from before format 6, and so lacks the records that began with that.
func (c *Commit) IsBefore6() bool { return c.Stamp() < 6 }

// HasEarlierRules reports whether an earlier release made a commit. If it is a merge or a split, it may come out
// otherwise when it is made again, though its maker was honest.
func (c *Commit) HasEarlierRules() bool { return c.Stamp() < Format }
