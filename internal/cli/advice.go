package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tabletrail"

	"github.com/spf13/cobra"
)

// remedyAdvice is the command line's wording of each remedy. SUBJECT stands for the remedy's subject.
var remedyAdvice = map[tabletrail.Remedy]string{
	tabletrail.RemedyRestore:         ": drop any changes with restore, and then sync",
	tabletrail.RemedyCommitOrRestore: ": commit them first, or drop them with restore",
	tabletrail.RemedyFinishMerge:     "; finish it with commit, or drop it with merge --abort",
	tabletrail.RemedyResolveOrAbort:  ": take a side with resolve, or drop the merge with merge --abort",
	tabletrail.RemedyResolve:         ": see them with conflicts, settle them with resolve or in trail_conflicts, and then commit",
	tabletrail.RemedyForceDelete:     ": merge or push it first, or use -D to drop them",
	tabletrail.RemedyAddBranch:       "; switch -c makes one",
	tabletrail.RemedyChooseParent:    ": say with --mainline which of its SUBJECT parents to go back to",
	tabletrail.RemedyAddRemote:       ": add it with 'tabletrail remote add SUBJECT URL'",
	tabletrail.RemedyRemoveRemote:    ": to change its address, run 'tabletrail remote set SUBJECT URL'",
	tabletrail.RemedySetEndpoint:     "; a host's own address goes in --endpoint",
	tabletrail.RemedyMoveToEndpoint:  "; the address goes in --endpoint, and credentials in the environment",
	tabletrail.RemedySyncFirst:       "; run sync, or pull first",
	tabletrail.RemedyListReviews:     ": review --list shows those that do",
	tabletrail.RemedyReview:          "; it goes by itself once 'tabletrail review' has merged it",
	tabletrail.RemedyRecoverRewound: ". If it was restored from a backup or files were deleted, run 'tabletrail remote recover SUBJECT' on one laptop; " +
		"each laptop's next sync then puts back what it has",
	tabletrail.RemedyRecoverReplaced: ". If it was restored from an old backup, run 'tabletrail remote recover SUBJECT'",
	tabletrail.RemedyRecoverLog:      "'tabletrail remote recover SUBJECT' starts a new log, and each laptop's next sync then puts back what it has",
	tabletrail.RemedyRevert:          ". 'tabletrail revert SUBJECT' undoes it with a new commit, but it stays in the history",
	tabletrail.RemedyNewKey:          ": run 'tabletrail join INVITATION FOLDER' for this folder",
	tabletrail.RemedyGiveName:        ": first run 'tabletrail config user.name \"Your Name\"', or set TABLETRAIL_AUTHOR",
	tabletrail.RemedyCarryFirst:      ": sync with the survey's home first, or add --force to leave that work on the carrier",
	tabletrail.RemedyNameHome:        ". Name the one that everybody syncs with, with 'tabletrail remote home NAME'. 'tabletrail remote' lists them",
	tabletrail.RemedyReachHome:       ": add that as a remote first. If it is gone for good, or SUBJECT is that very host, add --force",
	tabletrail.RemedyFollowHome:      ". Point this laptop at the home with 'tabletrail remote set SUBJECT URL', or ask a curator for a new invitation",
	tabletrail.RemedyNameAddress:     ". If it is the home itself, run 'tabletrail remote home SUBJECT --also'",
	tabletrail.RemedyLeaveCopy: ". If it is the home itself, run 'tabletrail remote home SUBJECT --also'. " +
		"Otherwise sync with the home, or fill an empty stick. If the home has been restored or moved, ask a curator to run " +
		"'tabletrail remote recover' or 'tabletrail remote home'",
	tabletrail.RemedySealBySync: ". Run sync on a branch that has this work, which seals them",
	tabletrail.RemedySendPlain:  ". If they may stay readable in the history, run sync with --send-plain",
	tabletrail.RemedyRetry:      ": run the command again",
	tabletrail.RemedyClean:      ": tabletrail gc gives space back",
	tabletrail.RemedyImport:     ": tabletrail import loads other data",
}

// explain returns an error's text, with its remedy in terms of commands and flags.
func explain(err error) string {
	return tabletrail.Advise(err, func(remedy tabletrail.Remedy, subject string) string {
		return strings.ReplaceAll(remedyAdvice[remedy], "SUBJECT", subject)
	}).Error()
}

// advice returns what a person can do about the error that ended a command, or nothing.
func (a *app) advice(cmd *cobra.Command, err error) string {
	switch {
	case err == nil:
		return ""
	case exitCode(err) == exitUsage:
		return fmt.Sprintf("Run '%s --help' for examples.", cmd.CommandPath())
	case errors.Is(err, tabletrail.ErrAmbiguousRevision):
		return "Give the commit's hash, REMOTE/TAG or HEAD@DATE. If a tag or branch of this laptop is in the way, make it again under another name, and delete it."
	case errors.Is(err, tabletrail.ErrFileDamaged):
		return "Run 'tabletrail verify --remote --repair' on a laptop that has the file."
	case errors.Is(err, tabletrail.ErrHostDamaged):
		return "Run 'tabletrail remote recover' on one laptop that has a copy. It mends what it can, and says what was lost."
	case errors.Is(err, tabletrail.ErrUnknownRevision) && cmd.Flags().Lookup("table") != nil:
		return "'tabletrail branch', 'tag' and 'log' list revisions. A table's name goes after --table."
	case errors.Is(err, tabletrail.ErrUnknownRevision):
		return "'tabletrail branch', 'tag' and 'log' list revisions."
	case strings.Contains(err.Error(), tabletrail.ErrNoTable.Error()): // SQLite says it in the same words
		return "'tabletrail tables' lists the tables."
	case errors.Is(err, tabletrail.ErrDamagedChanges):
		return "Try 'tabletrail verify --repair'. If that can't mend them, 'tabletrail restore' drops the changes and keeps every commit."
	case errors.Is(err, tabletrail.ErrJournal):
		return "'tabletrail verify --repair' mends the database from its own files."
	case errors.Is(err, tabletrail.ErrNotFound) && cmd.Name() != "clone" && cmd.Name() != "join":
		return "Go to the database's folder, or name it with -C. 'tabletrail init' and 'clone' make one."
	default:
		return a.pathAdvice(err)
	}
}

// pathAdvice is for a file that was not found, but that is in the folder of -C.
func (a *app) pathAdvice(err error) string {
	missing, ok := errors.AsType[*fs.PathError](err)
	if !ok || !errors.Is(err, fs.ErrNotExist) || filepath.IsAbs(missing.Path) {
		return ""
	}
	if _, err := os.Stat(a.path(missing.Path)); err != nil {
		return ""
	}
	return fmt.Sprintf("File names are relative to the current folder, not to -C: did you mean %s?", a.path(missing.Path))
}

// asFlag words a setting that a message of import or export names.
func asFlag(s tabletrail.Setting) string { return strings.TrimSpace("--" + s.Name + " " + s.Value) }

// explainArguments has a command, and those under it, show how it is called when it gets too few arguments or too many.
func explainArguments(cmd *cobra.Command) {
	for _, sub := range cmd.Commands() {
		explainArguments(sub)
	}
	accepts := cmd.Args
	if accepts == nil || cmd.HasSubCommands() {
		return
	}
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if accepts(cmd, args) == nil {
			return nil
		}
		problem := "an argument is missing"
		for n := range args {
			if accepts(cmd, args[:n]) == nil {
				problem = fmt.Sprintf("%q is one argument too many (text with spaces goes in quotes)", args[n])
			}
		}
		return fmt.Errorf("%s\nUsage: %s %s", problem, cmd.Parent().CommandPath(), cmd.Use)
	}
}
