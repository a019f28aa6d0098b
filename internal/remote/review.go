package remote

import (
	"path"
	"slices"
	"strings"
	"unicode"

	"tabletrail/internal/chunk"
	"tabletrail/internal/history"
	"tabletrail/internal/merge"
	"tabletrail/internal/repo"
)

// ReviewPrefix starts the name of every branch that sync saved for review.
const ReviewPrefix = merge.ReviewPrefix

// reviewFolder is where clashes with a shared branch are saved.
func reviewFolder(shared string) string {
	if shared == repo.MainBranch {
		return ReviewPrefix
	}
	return ReviewPrefix + shared + "/"
}

// Reviews returns, in order, the names of those branches that wait to be merged into a shared branch.
func Reviews(branches history.Refs, shared string) []string {
	return slices.DeleteFunc(branches.Names(), func(name string) bool {
		folder, _ := path.Split(name)
		return folder != reviewFolder(shared)
	})
}

// reviewBranch returns the branch on which to save commits that clash with a shared branch, given oldest first:
// the review branch that they descend from if there is one, else a new one named for their author.
func reviewBranch(refs history.Refs, shared string, commits []*history.Commit) string {
	for _, name := range Reviews(refs, shared) {
		if among(commits, refs[name]) {
			return name
		}
	}
	tip := commits[len(commits)-1]
	author, _, _ := strings.Cut(tip.Author, "<")
	words := strings.FieldsFunc(strings.ToLower(author), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	slug := []rune(strings.Join(words, "-"))
	name := reviewFolder(shared) + strings.TrimPrefix(string(slug[:min(len(slug), 24)])+"-"+tip.Hash.Short(), "-")
	if history.CheckName(name) != nil { // the shared branch's name leaves no room
		return ReviewPrefix + "other/" + tip.Hash.Short()
	}
	return name
}

// closeReviews returns the moves that remove the review branches whose heads are among the commits that a shared
// branch gains.
func closeReviews(refs history.Refs, shared string, gained []*history.Commit) (moves []move) {
	for _, name := range Reviews(refs, shared) {
		if among(gained, refs[name]) {
			moves = append(moves, move{ref: name})
		}
	}
	return moves
}

// among reports whether one of the commits has this hash.
func among(commits []*history.Commit, h chunk.Hash) bool {
	return slices.ContainsFunc(commits, func(c *history.Commit) bool { return c.Hash == h })
}
