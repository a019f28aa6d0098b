package history

import (
	"fmt"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// A FileLog names the log of one table in a linked file. Copies of the file share it, until they are refreshed.
type FileLog struct {
	Generation string
	// Table is the ID that it has in the file's base.
	Table table.ID
}

// An Intake says which edits of one table of a linked file a commit took in.
//
//	generation | the table's ID in the base | whether a program had rewritten it | IDs of entries
type Intake struct {
	Log FileLog
	// Into is the table's ID in the commit.
	Into        table.ID
	IsRewritten bool
	// Entries has the last of each millisecond, since a copy of the file may go its own way after any transaction.
	// A receipt follows for each cell that the intake sealed or attached, and for each new row that the survey had already.
	Entries []int64
	// Unlogged is a tree with a digest of each row that differed from what the log says, by key.
	Unlogged chunk.Hash
}

// Field returns the field that records the intake.
func (i Intake) Field() Field {
	var out wire.Writer
	out.Text(i.Log.Generation)
	out.Text(string(i.Log.Table))
	out.Bool(i.IsRewritten)
	for _, id := range i.Entries {
		out.Int(id)
	}
	f := Field{Tag: TagLinked, Table: i.Into, Bytes: out}
	if !i.Unlogged.IsZero() {
		f.Trees = []chunk.Hash{i.Unlogged}
	}
	return f
}

// Intakes returns those that the fields record, in order.
func (fields Fields) Intakes() (intakes []Intake, err error) {
	for _, f := range fields.Tagged(TagLinked) {
		in := wire.NewReader(f.Bytes)
		i := Intake{Log: FileLog{in.Text(), table.ID(in.Text())}, Into: f.Table, IsRewritten: in.Bool()}
		for in.More() {
			i.Entries = append(i.Entries, in.Int())
		}
		if err := in.End("the record of a linked file"); err != nil {
			return nil, err
		}
		if len(f.Trees) > 0 {
			i.Unlogged = f.Trees[0]
		}
		intakes = append(intakes, i)
	}
	return intakes, nil
}

// MayShareEdits reports whether two intakes may have taken the same edit, from one save of a file or from two.
func (i Intake) MayShareEdits(other Intake) bool {
	return i.Log == other.Log && (i.mayPrecede(other) || other.mayPrecede(i))
}

// mayPrecede reports whether another intake's file may once have had some of this one's edits.
func (i Intake) mayPrecede(other Intake) bool {
	if len(i.Entries) > 0 && slices.Contains(other.Entries, i.Entries[0]) {
		return true
	}
	return !i.Unlogged.IsZero() && (other.IsRewritten || !i.IsRewritten)
}

// Secret returns a key for one purpose. It takes the commit itself to work that out, and not just its hash.
func (c *Commit) Secret(purpose string) chunk.Hash {
	return chunk.Sum(fmt.Appendf(nil, "%q %x %d %s", purpose, c.nonce, c.Time.Unix(), c.Parents))
}
