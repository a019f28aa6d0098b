package tree

import (
	"math/rand/v2"
	"testing"
)

func TestPendingEditsAmountToJustTheChangesThatTheyMake(t *testing.T) {
	forEachShape(t, func(t *testing.T, s shape, r *rand.Rand) {
		rows := s.fill(r, 50)
		start := apply(t, emptyTree(), rows)
		for range 20 {
			batch := s.batch(r, rows)
			editor := start.Edit()
			for key, value := range batch {
				check(t, editor.set([]byte(key), value, value == nil))
			}
			edited := apply(t, start, batch)
			for _, other := range []Tree{edited, start, apply(t, edited, s.batch(r, rows.with(batch)))} {
				same, err := editor.AmountTo(Diff(start, other))
				check(t, err)
				if same != (other.Root() == edited.Root()) {
					t.Fatalf("AmountTo says %v of the changes that give %s, and the edits give %s", same, other.Root(), edited.Root())
				}
			}
		}
	})
}
