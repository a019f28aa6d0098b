package format

import (
	"slices"
	"strings"

	"tabletrail/internal/storage/wire"
)

// mostLists bounds the lists of endpoints that a manifest tells of.
const mostLists = 8

// A TestedList says which addresses in a list of endpoints have been shown to be one host.
type TestedList struct {
	// List is the digest of the addresses, which are sorted.
	List Digest `json:"list"`
	// Passed has a flag for each of them. Those that didn't answer have not passed.
	Passed []bool `json:"passed"`
}

// ListDigest returns TestedList's name for some sorted addresses.
func ListDigest(addresses []string) Digest { return Checksum([]byte(strings.Join(addresses, ","))) }

// TestedLists has one entry for each list, and the latest last.
type TestedLists []TestedList

// Passed returns those of some sorted addresses that have passed as one list.
func (all TestedLists) Passed(addresses []string) (passed []string) {
	list := ListDigest(addresses)
	for i, address := range addresses {
		if slices.ContainsFunc(all, func(t TestedList) bool { return t.List == list && i < len(t.Passed) && t.Passed[i] }) {
			passed = append(passed, address)
		}
	}
	return passed
}

// With returns the lists with a new result for one.
func (all TestedLists) With(addresses, passed []string) TestedLists {
	tested := TestedList{List: ListDigest(addresses)}
	for _, address := range addresses {
		tested.Passed = append(tested.Passed, slices.Contains(passed, address))
	}
	all = append(slices.DeleteFunc(slices.Clone(all), func(t TestedList) bool { return t.List == tested.List }), tested)
	return all[max(0, len(all)-mostLists):]
}

func (all TestedLists) encode() (w wire.Writer) {
	for _, t := range all {
		w.Raw(t.List[:])
		w.Count(len(t.Passed))
		for _, passed := range t.Passed {
			w.Bool(passed)
		}
	}
	return w
}

func readTestedLists(r *wire.Reader) (all TestedLists) {
	for r.More() && r.OK() {
		var t TestedList
		copy(t.List[:], r.Raw(len(t.List)))
		for range r.Items(1) {
			t.Passed = append(t.Passed, r.Bool())
		}
		all = append(all, t)
	}
	return all
}
