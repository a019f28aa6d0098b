package ui

import (
	"regexp"
	"strings"
)

// What a reason for holding work says for the sake of the command line, and of those who filter trail_held.
var (
	conflictKind = regexp.MustCompile(`(^|; )([a-z_]+ conflict|rule [a-z-]+): `)
	conflictName = regexp.MustCompile(`\bthe [a-z_]+ conflict in `)
	restoreHint  = regexp.MustCompile(`restore the tables that belong together in one command`)
	pullHint     = regexp.MustCompile(`run pull first\. If that asks about your copy.*`)
	mostRowsRule = regexp.MustCompile(`, and most-rows is (\d+)`)
)

// What a refused answer says for the sake of the command line. On a card, ours is in the middle and theirs comes last.
var answerWords = strings.NewReplacer(
	"take ours or theirs", "keep the middle version or the last",
	"take ours", "keep the middle version", "Take ours", "Keep the middle version",
	"take theirs", "keep the last version", "Take theirs", "Keep the last version", "answer theirs", "keep the file's version",
	"theirs has", "the last version has", "ours has", "the middle version has", "theirs is", "the last version is",
	"take a side", "keep one of the versions", "run merge --abort", "abort this merge", "conflict row", "card",
)

// plainAdvice words for the page what a merge says of its answers.
func plainAdvice(text string) string { return plainReason(answerWords.Replace(text)) }

// plainReason words for the page why work waits, or why a deed was refused.
func plainReason(reason string) string {
	reason = conflictName.ReplaceAllString(reason, "the clash in ")
	reason = restoreHint.ReplaceAllString(reason, "discard the other table's changes first, or discard all")
	reason = pullHint.ReplaceAllString(reason, "sync instead. If your copy then waits, its review can drop it")
	return mostRowsRule.ReplaceAllString(conflictKind.ReplaceAllString(reason, "$1"), ", and the rules allow $1")
}

func plainReasons(reasons []string) (plain []string) {
	for _, reason := range reasons {
		plain = append(plain, plainReason(reason))
	}
	return plain
}
