package ui

import (
	"regexp"
)

// What a reason for holding work says for the sake of the command line, and of those who filter trail_held.
var (
	conflictKind = regexp.MustCompile(`(^|; )([a-z_]+ conflict|rule [a-z-]+): `)
	conflictName = regexp.MustCompile(`\bthe [a-z_]+ conflict in `)
	restoreHint  = regexp.MustCompile(`restore the tables that belong together in one command`)
	mostRowsRule = regexp.MustCompile(`, and most-rows is (\d+)`)
)

// plainReason words for the page why work waits, or why a deed was refused.
func plainReason(reason string) string {
	reason = conflictName.ReplaceAllString(reason, "the clash in ")
	reason = restoreHint.ReplaceAllString(reason, "discard the other table's changes first, or discard all")
	return mostRowsRule.ReplaceAllString(conflictKind.ReplaceAllString(reason, "$1"), ", and the rules allow $1")
}

func plainReasons(reasons []string) (plain []string) {
	for _, reason := range reasons {
		plain = append(plain, plainReason(reason))
	}
	return plain
}
