package tabletrail

import (
	"cmp"
	"time"

	"tabletrail/internal/files"
)

// A QuestionKind says what a Question asks.
type QuestionKind string

// The kinds of question.
const (
	AskBase      = QuestionKind(files.AskBase)      // which version of the table did the file begin as?
	AskRepeat    = QuestionKind(files.AskRepeat)    // was this file imported before, or is it another with edits of its own?
	AskRemoved   = QuestionKind(files.AskRemoved)   // what becomes of the rows that were taken out of the file?
	AskRespelled = QuestionKind(files.AskRespelled) // is 7 for 007 an edit, or only how a spreadsheet saved it?
	AskKeys      = QuestionKind(files.AskKeys)      // are keys that look alike different, and has every row kept its key?
)

// A Question is the error of an import whose result depends on something that only the user knows. Nothing has
// changed. Import again after passing the Answer of one choice to [ImportOptions.Answer].
type Question struct {
	Kind QuestionKind `json:"kind"`
	// Why says what is in doubt, and names an example.
	Why string `json:"why"`
	// Rows describes the first few of the rows that it is about, if it is about rows.
	Rows    []string `json:"rows,omitempty"`
	Choices []Choice `json:"choices"`

	message string
}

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
	Verbatim  bool   `json:"verbatim,omitempty"`
	ExactKeys bool   `json:"exact_keys,omitempty"`
}

func (q *Question) Error() string { return cmp.Or(q.message, q.Why) }

// questionOf converts the question that err holds. It keeps err's text, which names the file.
func questionOf(q *files.Question, err error) *Question {
	choices := convertAll(q.Choices, func(c files.Choice) Choice {
		return Choice{Text: c.Text, Answer: Answer(c.Answer), Who: c.Who, When: c.When, What: c.What, Overwrites: c.Overwrites, Losses: c.Losses}
	})
	return &Question{Kind: QuestionKind(q.Kind), Why: q.Why, Rows: q.Rows, Choices: choices, message: err.Error()}
}
