package files

import (
	"cmp"
	"strings"
	"time"
)

// A Question is the error of an import whose result depends on something that only the user knows. Nothing has
// changed. Import again with the answer of one choice.
type Question struct {
	Kind QuestionKind `json:"kind"`
	// Why says what is in doubt, and names an example.
	Why string `json:"why"`
	// Rows describes the first few of the rows that it is about, if it is about rows.
	Rows    []string `json:"rows,omitempty"`
	Choices []Choice `json:"choices"`
}

func (q *Question) Error() string {
	return strings.Join(append([]string{q.Why}, q.Rows...), "\n  ")
}

// A QuestionKind says what a Question asks.
type QuestionKind string

// The kinds of question.
const (
	// AskBase asks which version of the table the file began as.
	AskBase QuestionKind = "base"
	// AskRepeat asks whether the file is one that was imported before, or another with edits of its own.
	AskRepeat QuestionKind = "repeat"
	// AskRemoved asks what becomes of the rows that were taken out of the file.
	AskRemoved QuestionKind = "removed"
	// AskRespelled asks whether a person or a program made a change: 7 for 007, a rewritten column, or a line that is cut short.
	AskRespelled QuestionKind = "respelled"
	// AskKeys asks whether keys mean what they say, where some look alike or seem to have passed between rows.
	AskKeys QuestionKind = "keys"
	// AskPrivate asks whether the file's values replace private cells that this laptop can't compare them with.
	AskPrivate QuestionKind = "private"
)

// A Choice is one way to answer a Question.
type Choice struct {
	// Text says when this is the right choice, as a sentence without its full stop. It holds Who, When and What.
	Text   string `json:"text"`
	Answer Answer `json:"answer"`
	// Who, When and What describe the export, commit or import that the choice names, if it names one.
	Who  string    `json:"who,omitempty"`
	When time.Time `json:"when,omitzero"`
	What string    `json:"what,omitempty"`
	// Overwrites is how many cells and rows of earlier work the choice would overwrite, and Losses describes the
	// first few. Ask before taking such a choice.
	Overwrites int64    `json:"overwrites,omitempty"`
	Losses     []string `json:"losses,omitempty"`
}

// An Answer holds values for the ImportOptions of the same names. Those that are empty say nothing.
type Answer struct {
	Base      string `json:"base,omitempty"`
	SameAs    string `json:"same_as,omitempty"`
	Removed   string `json:"removed,omitempty"`
	Respelled string `json:"respelled,omitempty"`
	Private   string `json:"private,omitempty"`
	Verbatim  bool   `json:"verbatim,omitempty"`
	ExactKeys bool   `json:"exact_keys,omitempty"`
}

// The answers that name no export, revision or import.
const (
	// BaseNow says that the file began as the table as it is now, or as nothing: it overwrites.
	BaseNow = "now"
	// SameAsNone says that the file is none of those that were imported before, so that all its edits count.
	SameAsNone = "none"
	// KeepRemoved and DeleteRemoved say what an Update does with the rows that were taken out of the file.
	KeepRemoved   = "keep"
	DeleteRemoved = "delete"
	// KeepRespelled and TakeRespelled say what becomes of a text that a program may have respelled.
	KeepRespelled = "keep"
	TakeRespelled = "take"
	// KeepPrivate and ReplacePrivate say what becomes of a private cell that the file has a value for, and this laptop can't read.
	KeepPrivate    = "keep"
	ReplacePrivate = "replace"
)

// Answer adds an answer to the options. Earlier answers to other questions stay.
func (o *ImportOptions) Answer(a Answer) {
	o.Base = cmp.Or(a.Base, o.Base)
	o.SameAs = cmp.Or(a.SameAs, o.SameAs)
	o.Removed = cmp.Or(a.Removed, o.Removed)
	o.Respelled = cmp.Or(a.Respelled, o.Respelled)
	o.Private = cmp.Or(a.Private, o.Private)
	o.Verbatim = o.Verbatim || a.Verbatim
	o.ExactKeys = o.ExactKeys || a.ExactKeys
}
