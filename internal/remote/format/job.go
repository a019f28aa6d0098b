package format

import (
	"fmt"
	"strconv"
	"strings"
)

// A Pledge is a file by which a laptop takes on the joining of the generations from First to Last. It is made only if
// it is not there, so one laptop gets it. Like the joined files beside it, it is a hint, and anyone may delete it.
type Pledge struct {
	Identity    ID
	First, Last uint64
	// Round counts the laptops that took the job before, and never did it.
	Round uint64
}

func (t Pledge) String() string {
	return fmt.Sprintf("%s-job-%d-%d", joinedPrefix(t.Identity, t.Last, 0), t.First, t.Round)
}

// ParsePledge reads a file's name, and reports whether it is a Pledge's.
func ParsePledge(name string) (t Pledge, ok bool) {
	parts := strings.Split(strings.TrimPrefix(name, JoinedFolder), "-")
	if len(parts) != 5 {
		return t, false
	}
	t = Pledge{Identity: ParseID(parts[0]), First: parseNumber(parts[3]), Round: parseNumber(parts[4])}
	t.Last, _ = strconv.ParseUint(parts[1], 8, 63) // if it can't be read, the name differs
	return t, t.String() == name
}
