package files

import (
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/repo"
)

// An import in format 1 left a note on its laptop, and nothing in its commit.
func TestAFileThatWasImportedInFormat1(t *testing.T) {
	for _, kept := range []bool{true, false} {
		d := exported(t, tallies)
		before := must.Get(d.repo.View())
		d.sql("UPDATE t SET n = 6 WHERE id = 1")
		was := must.Get(before.Data.Table("t")).Rows.Root()
		held := must.Get(must.Get(d.repo.View()).Data.Table("t")).Rows.Root()
		d.ok(d.repo.ChangeMetadata(func(notes *repo.Metadata) error {
			type object = map[string]any
			export := must.Get(origin.Recall(notes))[0]
			imported := object{"id": "imported", "export": export.ID, "path": export.Path, "time": export.Time, "table": "t",
				"catalog": export.Catalog, "rows": held, "commit": export.Commit,
				"import": object{"head": export.Commit, "author": "first", "steps": []object{{"base": was, "before": was}}}}
			return notes.Remember(origin.NoteName, object{"format": 1, "records": []any{export, imported}}, held)
		}))
		if kept {
			d.commit()
		} else {
			d.discard()
		}
		choice := map[bool]string{true: "was kept", false: "thrown away"}[kept]
		d.answer("t", d.write("t.csv", "id,n,note\n1,6,a\n"), update, AskBase, choice)
		for _, tally := range []string{"1,6", "1,6", "1,6,a\n2,7"} {
			d.write("t.csv", "id,n,note\n"+tally+",a\n")
			d.load("t", "t.csv", update)
			d.expect("SELECT n FROM t WHERE id = 1", "6")
		}
		d.expect("SELECT n FROM t", "6 7 5")
	}
}
