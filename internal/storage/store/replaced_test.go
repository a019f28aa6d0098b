package store

import (
	"testing"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/must"
)

// Two copies of a store go their own ways, and one then takes the place of the other, which is open.
func TestAnOpenStoreFollowsAFolderThatTookItsPlace(t *testing.T) {
	start := prepare(t, growths(1, 1))
	for _, ours := range []int{1, 2, 30} {
		for _, theirs := range []int{1, 2, 30} {
			here, there := start.PowerCut(0), start.PowerCut(0)
			own := publishTree(openTiny(t, here, dir), 0, ours)
			s := openTiny(t, here, dir)
			other := publishTree(openTiny(t, there, dir), 100, 100+theirs)
			must.Do(here.RemoveAll(dir))
			must.Do(disk.MkdirAll(here, dir))
			for _, name := range must.Get(there.ReadDir(dir)) {
				if name != tempFolder {
					must.Do(disk.WriteAtomic(here, dir+"/"+name, must.Get(disk.ReadFile(there, dir+"/"+name))))
				}
			}
			must.Do(s.Refresh())
			if s.Root() != other {
				t.Fatalf("with %d and %d leaves, it kept to its old root", ours, theirs)
			}
			both := publishTree(s, 0, 1, own, other)
			wantWhole(t, here.PowerCut(0), dir, both)
		}
	}
}
