package history_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/history/historytest"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// editPhotos sets or deletes a few rows. Their cells come from a small stock, so they meet again on other branches and rows.
func editPhotos(t *testing.T, r *rand.Rand, data table.Snapshot) table.Snapshot {
	editor := data.Edit()
	rows := must.Get(editor.Table("t"))
	for range 1 + r.IntN(3) {
		var cells []byte
		for range r.IntN(4) {
			n := r.IntN(12)
			body := make([]byte, []int{3, tree.MinPiece - 1, tree.MinPiece, 3 * tree.MinPiece}[n%4])
			must.Get(rand.NewChaCha8([32]byte{byte(n / 8)}).Read(body)) // some are the start of others
			cells = value.AppendCell(cells, value.Blob(body))
		}
		must.Do(rows.Set(value.AppendKey(nil, value.Int(r.Int64N(5))), cells))
	}
	return must.Get(editor.Snapshot(t.Context()))
}

// send copies what a commit adds to its parents, and reports whether it was lent anything.
func send(t *testing.T, g *history.Graph, c *history.Commit, to chunk.Store) (lent bool) {
	listed := []chunk.Hash{c.Catalog}
	for _, root := range c.Trees() {
		for h, err := range tree.NewChunks(g.Env.Trees.Open(root)) {
			must.Do(err)
			listed = append(listed, h)
		}
	}
	for _, h := range append(listed, c.Hash) {
		data := must.Get(g.Env.Trees.Chunks().Get(h))
		kind, refs, _, err := chunk.Split(data)
		must.Do(err)
		for i := range refs.Len() {
			if ref := refs.At(i); !ref.IsZero() && !to.Has(ref) {
				t.Fatalf("a chunk of kind %d refers to one that was neither sent nor an ancestor's", kind)
			}
			lent = lent || kind == chunk.KindSpliced && !slices.Contains(listed, refs.At(i))
		}
		must.Get(to.Put(data))
	}
	return lent
}

func TestACommitIsLentOnlyWhatItsAncestorsHave(t *testing.T) {
	blob := value.Type{Kind: value.KindBlob}
	layout := must.Get(table.Compile(table.Schema{Name: "t", Key: []string{"k"}, Columns: []table.Column{
		{Name: "k", Type: value.Type{Kind: value.KindInteger}}, {Name: "a", Type: blob}, {Name: "b", Type: blob}, {Name: "c", Type: blob},
	}}))
	lendings := 0
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 2))
		chunks := &chunk.Memory{}
		g := history.New(table.NewEnv(chunks, t.TempDir, nil))
		var all []*history.Commit
		for n := range 25 {
			draft := history.Draft{Data: must.Get(g.Env.Empty().With(table.Table{Layout: layout, Rows: g.Env.Trees.Open(chunk.Hash{})}))}
			theirs := &chunk.Memory{}
			for range min(n, 1+r.IntN(5)/3) {
				if parent := all[max(0, n-1-r.IntN(6))]; !slices.Contains(draft.Parents, parent) {
					draft.Parents = append(draft.Parents, parent)
					draft.Data = must.Get(g.Snapshot(t.Context(), parent))
					historytest.CopyReachable(chunks, theirs, parent.Hash)
				}
			}
			draft.Data = editPhotos(t, r, draft.Data)
			c := must.Get(g.Write(t.Context(), draft))
			all = append(all, c)
			if send(t, g, c, theirs) {
				lendings++
			}
			rebuilt := must.Get(history.New(table.NewEnv(theirs, t.TempDir, nil)).Snapshot(t.Context(), c))
			if rebuilt.Hash() != draft.Data.Hash() {
				t.Fatalf("seed %d: commit %d is rebuilt as other tables", seed, n)
			}
		}
	}
	if lendings < 200 {
		t.Errorf("only %d commits were lent anything", lendings)
	}
}
