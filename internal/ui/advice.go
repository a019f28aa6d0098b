package ui

import (
	"context"
	"slices"
	"strings"

	"tabletrail"
)

// goWords are those of Go's own errors, which mean nothing to a person.
var goWords = strings.NewReplacer(context.Canceled.Error(), "it was stopped", context.DeadlineExceeded.Error(), "it took too long")

// needsRecovery reports whether recovering the host would help. It wouldn't with the address of another survey.
func needsRecovery(err error) bool {
	return hasRemedy(err, tabletrail.RemedyRecoverRewound, tabletrail.RemedyRecoverReplaced, tabletrail.RemedyRecoverLog)
}

// hasRemedy reports whether an error names one of some remedies.
func hasRemedy(err error, among ...tabletrail.Remedy) (has bool) {
	_ = tabletrail.Advise(err, func(remedy tabletrail.Remedy, _ string) string {
		has = slices.Contains(among, remedy)
		return ""
	})
	return has
}

// explain returns an error's text, with the page's own advice where the plain hint is not enough.
func explain(err error) string {
	advised := tabletrail.Advise(err, func(remedy tabletrail.Remedy, _ string) string {
		switch remedy {
		case tabletrail.RemedyCommitOrRestore:
			return ": commit them first, or discard them under Changes"
		case tabletrail.RemedyRestore:
			return ": discard any changes under Changes, and then sync"
		case tabletrail.RemedyFinishMerge:
			return "; finish it or abort it under Review"
		case tabletrail.RemedyResolveOrAbort:
			return ": settle its clashes or abort it under Review"
		case tabletrail.RemedyResolve:
			return ": settle them under Review, and then commit"
		case tabletrail.RemedyRecoverRewound, tabletrail.RemedyRecoverReplaced, tabletrail.RemedyRecoverLog:
			return ". If it was restored from a backup or files were deleted, press Recover; each laptop's next sync then puts back what it has"
		case tabletrail.RemedyCloneOrPull:
			return `. Give this survey a place of its own under "Address and key"`
		case tabletrail.RemedySendPlain:
			return ". Press Sync to decide whether to send them as they are"
		case tabletrail.RemedyNewKey:
			return `: choose your invitation under "Address and key"`
		case tabletrail.RemedySetEndpoint, tabletrail.RemedyMoveToEndpoint:
			return `; a server's own address goes in "Bucket server"`
		default:
			return ""
		}
	})
	return plainReason(goWords.Replace(advised.Error()))
}
