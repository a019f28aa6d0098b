package history

// mergeRules is the format that brought in the rules by which this release merges and splits.
const mergeRules = 4

// stamped returns the fields of a new commit, which say under which rules it was made.
func (fields Fields) stamped() Fields {
	return fields.Without(func(f Field) bool { return f.Tag == TagRules }).With(Field{Tag: TagRules, Bytes: []byte{mergeRules}})
}

// IsStamped reports whether a commit says that it was made under this release's rules. A merge or a split that doesn't
// may come out otherwise when it is made again, though its maker was honest.
func (c *Commit) IsStamped() bool { return c.has(TagRules) }
