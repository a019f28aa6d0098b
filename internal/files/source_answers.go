package files

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// For a source, SameAs lists answers. Each question has its own, so that none settles another. SameAsNone says only that
// the download is the newest.
const (
	answerBeginAgain = "begin-again"
	answerGone       = "gone"
	answerNewKeys    = "new-keys"
	answerSameKeys   = "same-keys"
	answerNotSecret  = "not-secret"
	answerRefilled   = "refilled"
	answerReturned   = "returned"
	answerSameSheets = "same-sheets"
	emptiedPrefix    = "emptied:"
	renamedPrefix    = "renamed:"
	retiredPrefix    = "retired:"
	repeatPrefix     = "repeat:"
)

// answerEmptied says that one member's cells were emptied on the server. It has no comma, and needs no quotes in a shell.
func answerEmptied(member string) string { return emptiedPrefix + url.QueryEscape(member) }

// answerRenamed says that a heading is a question's new name, under which old submissions have no answer.
func answerRenamed(heading string) string { return renamedPrefix + url.QueryEscape(heading) }

// answerRetired says that a repeat is no longer downloaded.
func answerRetired(repeat string) string { return retiredPrefix + url.QueryEscape(repeat) }

// answerRepeatIs says which repeat one of a zip's files is.
func answerRepeatIs(file, repeat string) string {
	return repeatPrefix + url.QueryEscape(file) + "=" + url.QueryEscape(repeat)
}

func (j *sourceImport) hasAnswer(answer string) bool {
	return slices.Contains(splitSaves(j.SameAs), answer)
}

// choice returns one that adds some answers to those that were given.
func (j *sourceImport) choice(text string, answers ...string) Choice {
	return Choice{Text: text, Answer: Answer{SameAs: strings.Join(append(splitSaves(j.SameAs), answers...), ",")}}
}

func (j *sourceImport) refuseUnknownAnswers() error {
	for _, answer := range splitSaves(j.SameAs) {
		isAboutOne := slices.ContainsFunc([]string{emptiedPrefix, renamedPrefix, retiredPrefix, repeatPrefix}, func(prefix string) bool { return strings.HasPrefix(answer, prefix) })
		known := []string{SameAsNone, answerBeginAgain, answerGone, answerNewKeys, answerSameKeys, answerNotSecret, answerRefilled, answerReturned, answerSameSheets}
		if !slices.Contains(known, answer) && !isAboutOne {
			return fmt.Errorf("%q answers no question that a source asks", answer)
		}
	}
	return nil
}
