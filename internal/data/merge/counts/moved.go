package counts

import (
	"tabletrail/internal/data/table"
)

// A trail has both ends of each move that one side made in a table. An end is nil where a row took another's place.
type trail struct{ went, came map[string][]byte }

func trailOf(changes []table.KeyChange) trail {
	t := trail{went: map[string][]byte{}, came: map[string][]byte{}}
	for _, c := range changes {
		t.went[string(c.To)] = nil
		t.came[string(c.From)] = nil
	}
	for _, c := range changes {
		if !c.Replaced {
			t.went[string(c.From)] = c.To
			t.came[string(c.To)] = c.From
		}
	}
	return t
}

// follow returns where one of a trail's maps leads from a key, and whether a row has left that key or come to it.
func follow(ends map[string][]byte, key []byte) (_ []byte, moved bool) {
	if end, moved := ends[string(key)]; moved {
		return end, true
	}
	return key, false
}
