package tabletrail

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/remedy"
)

// A Remedy is what would help with an error. Some have a subject, which is named here.
type Remedy string

// The remedies.
const (
	RemedyCommitOrRestore = Remedy(remedy.CommitOrRestore) // uncommitted changes are in the way
	RemedyFinishMerge     = Remedy(remedy.FinishMerge)     // an open merge is in the way: Commit or AbortMerge
	RemedyResolveOrAbort  = Remedy(remedy.ResolveOrAbort)  // Restore was called during a merge
	RemedyResolve         = Remedy(remedy.Resolve)         // conflict rows remain
	RemedyForceDelete     = Remedy(remedy.ForceDelete)     // a branch has commits that nothing else has
	RemedyAddBranch       = Remedy(remedy.AddBranch)       // there is no such branch to switch to
	RemedyChooseParent    = Remedy(remedy.ChooseParent)    // Revert was given a merge; the subject is its number of parents
	RemedyAddRemote       = Remedy(remedy.AddRemote)       // the subject is the missing remote
	RemedyRemoveRemote    = Remedy(remedy.RemoveRemote)    // the subject is the remote whose name is taken
	RemedySetEndpoint     = Remedy(remedy.SetEndpoint)     // a remote's URL is a server's address
	RemedyMoveToEndpoint  = Remedy(remedy.MoveToEndpoint)  // a remote's URL has an address or credentials for its bucket's name
	RemedySyncFirst       = Remedy(remedy.SyncFirst)       // the host's branch has commits that this one lacks
	RemedyListReviews     = Remedy(remedy.ListReviews)     // a branch is not among those that are Waiting
	RemedyReview          = Remedy(remedy.Review)          // a branch can't be deleted while it waits for review
	RemedyRecoverRewound  = Remedy(remedy.RecoverRewound)  // the subject is a remote that has lost changes
	RemedyRecoverReplaced = Remedy(remedy.RecoverReplaced) // the subject is a remote that holds another database than it did
	RemedyRecoverLog      = Remedy(remedy.RecoverLog)      // the subject is a remote whose log can't be read
	RemedyRevert          = Remedy(remedy.Revert)          // the subject is a commit that Undo refused, since others may have it
	RemedyNewKey          = Remedy(remedy.NewKey)          // this user lacks the key that the copy was joined with
	RemedyGiveName        = Remedy(remedy.GiveName)        // a commit would be signed with a login that is nobody's
	RemedyCloneOrPull     = Remedy(remedy.CloneOrPull)     // the first sync found another database on the host
	RemedyCarryFirst      = Remedy(remedy.CarryFirst)      // a Sync with the home must take a carrier's work along, or DiscardRemote drop it
	RemedyNameHome        = Remedy(remedy.NameHome)        // SetHome must say which remote is the survey's home
	RemedyReachHome       = Remedy(remedy.ReachHome)       // the subject is a remote that can't become the home until the old one is reached, or gone
	RemedyFollowHome      = Remedy(remedy.FollowHome)      // the subject is a remote whose host is a former home
	RemedyLeaveCopy       = Remedy(remedy.LeaveCopy)       // the subject is a remote whose host is a copy of the home
	RemedyRetry           = Remedy(remedy.Retry)           // something changed meanwhile, and the same call may now succeed
	RemedyClean           = Remedy(remedy.Clean)           // SQL's VACUUM was used
	RemedyImport          = Remedy(remedy.Import)          // SQL's ATTACH was used
)

// Advise is for programs that tell people what to do in their own terms. An error that has a remedy ends with a hint in
// plain words. Advise returns that error with the hint replaced by what advice returns, which starts with its own
// punctuation. Other errors stay as they are, as do those for which advice returns nothing.
func Advise(err error, advice func(r Remedy, subject string) string) error {
	err = sayIfFull(err)
	found, ok := errors.AsType[*remedy.Error](err)
	if !ok {
		return err
	}
	text := advice(Remedy(found.Code), found.Subject)
	if text == "" {
		return err
	}
	return &advisedError{text: strings.Replace(err.Error(), found.Error(), found.Problem.Error()+text, 1), cause: err}
}

// sayIfFull puts plain words in place of a write that failed in a database's folder for want of space.
func sayIfFull(err error) error {
	write, ok := errors.AsType[*fs.PathError](err)
	if !ok || !disk.IsFull(write) {
		return err
	}
	dir, _, inside := strings.Cut(write.Path, Folder)
	if !inside {
		return err
	}
	plain := fmt.Sprintf("the disk with %s is full. Nothing was lost: free some space, and try again", filepath.Clean(dir))
	return &advisedError{text: strings.ReplaceAll(err.Error(), write.Error(), plain), cause: err}
}

type advisedError struct {
	text  string
	cause error
}

func (e *advisedError) Error() string { return e.text }
func (e *advisedError) Unwrap() error { return e.cause }
