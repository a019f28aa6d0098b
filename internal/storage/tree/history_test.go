package tree

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"tabletrail/internal/lab/long"
	"tabletrail/internal/storage/chunk"
)

// goldenTable is made without any library's random numbers, so only a change of format can move its root.
func goldenTable(rows, keySize, valueSize int) model {
	m := model{}
	for i := range rows {
		m[fmt.Sprintf("%0*d", keySize, i*7919%1_000_003)] = bytes.Repeat([]byte{byte(i)}, i*31%(valueSize+1))
	}
	return m
}

// These hashes are the stored format. If one changes, laptops can no longer rebuild each other's trees.
func TestGoldenRoots(t *testing.T) {
	for _, test := range []struct {
		rows, keySize, valueSize int
		root                     string
	}{
		{1, 1, 0, "53e91fbd0d56009e4b55af17f1d1b511c2cd981b38eed40fd65c97ec0c6dda7a"},
		{30_000, 7, 40, "89662be54ab7fcb4161eaff59f72e8cb438f1dc8d6029cbdbe61d61303ef248f"},
		{30_000, 22, 0, "9683c9591a40c172d24da5ec500b634a9442e269a8a0e207cf96a8d18bfd3474"},
		{2000, 12, 5000, "c3dedaf7b315e3e06951a42bcf24fd8ed87dcd0823be9257f2da0b33e40bdd98"},
		{3000, 100, 100, "4a4e8faa5180a77f6d881dcde2a772acc69f1a1849993c900add5c9a20ba75b0"},
		{1000, 200, 200, "377d5f50a513743ca0b62e280f1cc81b715ad4aff431912e05aaff81fbf49d20"},
		{300, 3000, 10, "9a144224bef21c50bc5b80d147b60f6da3c0f9f848fc8a1314b8ab046a6386e1"},
	} {
		m := goldenTable(test.rows, test.keySize, test.valueSize)
		got := apply(t, emptyTree(), m).Root()
		if got.String() != test.root {
			t.Errorf("%+v: got %s", test, got)
		}
		if want := referenceRoot(m); got != want {
			t.Errorf("%+v: the documented format gives %s", test, want)
		}
	}
}

func TestRootIsTheSameOnAnyNumberOfCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	r := rand.New(rand.NewPCG(4, 0))
	s := shapes[0]
	before := goldenTable(40_000, 7, 100)
	dense := s.fill(r, 5000)
	sparse := model{}
	for i, key := range before.keys() {
		switch {
		case i%9000 < 3000:
			dense[key] = nil
		case i%2 == 0:
			dense[key] = s.value(r)
		}
		if r.IntN(60) == 0 {
			sparse[key+"+"] = s.value(r)
		}
	}
	want := [...]chunk.Hash{referenceRoot(before), referenceRoot(before.with(dense)), referenceRoot(before.with(sparse))}
	for _, cores := range []int{1, 2, 16} {
		runtime.GOMAXPROCS(cores)
		tree := apply(t, emptyTree(), before)
		if got := [...]chunk.Hash{tree.Root(), apply(t, tree, dense).Root(), apply(t, tree, sparse).Root()}; got != want {
			t.Errorf("on %d cores: got %v, want %v", cores, got, want)
		}
	}
}

// tallTable has several levels in a few hundred rows.
func tallTable() model { return goldenTable(400, 600, 0) }

func checkCanonical(t *testing.T, tree Tree, m model) {
	t.Helper()
	if tree.Root() != referenceRoot(m) {
		t.Fatalf("with %d rows, the root is not that of a fresh build", len(m))
	}
}

// Whatever is left by a deletion, the root has more than one child, and nothing left is the zero hash.
func TestDeletingLeavesNoRootWithOneChild(t *testing.T) {
	long.Only(t)
	m := tallTable()
	full := apply(t, emptyTree(), m)
	keys := m.keys()
	for i := range len(keys) + 1 {
		for _, doomed := range [][]string{keys[:i], keys[i:]} {
			batch := model{}
			for _, key := range doomed {
				batch[key] = nil
			}
			checkCanonical(t, apply(t, full, batch), m.with(batch))
		}
	}
}

// The last nodes of a tree end at no real cut, so they can't be reused in front of anything. They may also have
// a single child each, which must not show when they are all that is left.
func TestTheLastNodesAreNotCuts(t *testing.T) {
	m := tallTable()
	tree := emptyTree()
	sofar := model{}
	gone := model{}
	for _, key := range m.keys() {
		sofar[key] = m[key]
		tree = apply(t, tree, model{key: m[key]})
		checkCanonical(t, tree, sofar)
		checkCanonical(t, apply(t, tree, gone), model{key: m[key]})
		gone[key] = nil
	}
}

func TestResizingValuesMovesCuts(t *testing.T) {
	tree := emptyTree()
	for _, size := range []int{10, 11, 300, 0, maxInline * 2, 10} {
		m := goldenTable(1500, 7, size)
		tree = apply(t, tree, m)
		checkCanonical(t, tree, m)
	}
}

func TestEmptyHasOneEncoding(t *testing.T) {
	if tree := apply(t, emptyTree(), model{"absent": nil}); !tree.Root().IsZero() {
		t.Errorf("deleting from nothing gave %s", tree.Root())
	}
	e := emptyTree().Edit()
	check(t, e.Put(nil, nil))
	tree, err := e.Flush(t.Context())
	check(t, err)
	checkCanonical(t, tree, model{"": {}})
	tree, err = emptyTree().Apply(t.Context(), func(yield func(Edit, error) bool) { yield(Edit{}, nil) })
	check(t, err)
	checkCanonical(t, tree, model{"": {}})
}

func TestKeysThatNeverCutReachTheLimit(t *testing.T) {
	m := model{}
	rule := ruleFor(0)
	for i := 0; len(m) < 5000; i++ {
		if key := fmt.Appendf(nil, "%08d", i); !rule.cuts(key, rule.limit()-9, rule.limit()-1) {
			m[string(key)] = []byte{}
		}
	}
	tree := apply(t, emptyTree(), m)
	if leaf, err := tree.nodeAt(0, nil); err != nil || leaf.rows != int64(rule.limit()/8) {
		t.Fatalf("the first leaf did not end at the limit (%v)", err)
	}
	for _, batch := range []model{{m.keys()[0]: nil}, {"": []byte("heavier")}} {
		checkCanonical(t, apply(t, tree, batch), m.with(batch))
	}
}
