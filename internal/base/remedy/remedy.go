// Package remedy lets an error say what would help, without naming a command, a flag or a button. Its text ends with a
// hint in plain words, which each interface may replace with advice of its own.
package remedy

import "fmt"

// A Code names one remedy. The public package documents each.
type Code string

// The remedies.
const (
	CommitOrRestore Code = "commit-or-restore"
	Restore         Code = "restore"
	FinishMerge     Code = "finish-merge"
	ResolveOrAbort  Code = "resolve-or-abort"
	Resolve         Code = "resolve"
	ForceDelete     Code = "force-delete"
	AddBranch       Code = "add-branch"
	ChooseParent    Code = "choose-parent"
	AddRemote       Code = "add-remote"
	RemoveRemote    Code = "remove-remote"
	SetEndpoint     Code = "set-endpoint"
	MoveToEndpoint  Code = "move-to-endpoint"
	SyncFirst       Code = "sync-first"
	ListReviews     Code = "list-reviews"
	Review          Code = "review"
	RecoverRewound  Code = "recover-rewound"
	RecoverReplaced Code = "recover-replaced"
	RecoverLog      Code = "recover-log"
	Revert          Code = "revert"
	NewKey          Code = "new-key"
	GiveName        Code = "give-name"
	CloneOrPull     Code = "clone-or-pull"
	CarryFirst      Code = "carry-first"
	NameHome        Code = "name-home"
	ReachHome       Code = "reach-home"
	FollowHome      Code = "follow-home"
	LeaveCopy       Code = "leave-copy"
	NameAddress     Code = "name-address"
	SealBySync      Code = "seal-by-sync"
	SendPlain       Code = "send-plain"
	Retry           Code = "retry"
	Clean           Code = "clean"
	Import          Code = "import"
)

// An Error is a problem and its remedy.
type Error struct {
	Problem error
	Code    Code
	// Subject is what the remedy needs, such as a remote's name.
	Subject string
	// Hint follows the problem's text, and starts with its own punctuation.
	Hint string
}

func (e *Error) Error() string { return e.Problem.Error() + e.Hint }

// Unwrap returns the problem.
func (e *Error) Unwrap() error { return e.Problem }

// For returns a problem with this remedy.
func (c Code) For(problem error, hint string) error {
	return &Error{Problem: problem, Code: c, Hint: hint}
}

// About is For, for a remedy that has a subject.
func (c Code) About(subject any, problem error, hint string) error {
	return &Error{Problem: problem, Code: c, Subject: fmt.Sprint(subject), Hint: hint}
}
