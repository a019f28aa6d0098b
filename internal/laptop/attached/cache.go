package attached

import (
	"cmp"
	"context"
	"fmt"
	"iter"

	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/value"
	"tabletrail/internal/laptop"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
)

// Drop removes the selected files from the cache, and with the zero selection empties it.
func Drop(ctx context.Context, l *laptop.Laptop, selection Selection) (dropped ship.Tally, err error) {
	drop := func(files iter.Seq2[value.File, error]) error {
		tally, err := ship.Drop(l.Repo, files)
		dropped = ship.Tally(tally)
		return err
	}
	if home, err := emptiedHome(l); home != "" || err != nil {
		return dropped, cmp.Or(err, fmt.Errorf("the home's folder %s is empty, so this laptop may have the only copy of some files: plug its drive in, or recover it", home))
	}
	if err := ship.Claim(ctx, l.Repo, repo.WholeHistory); err != nil {
		return dropped, err
	}
	if err := l.Repo.ReleaseFiles(ctx); err != nil {
		return dropped, err
	}
	if selection == (Selection{}) {
		err = drop(l.Repo.Files.All(filestore.Cached))
	} else {
		err = With(ctx, l, selection, drop)
	}
	return dropped, err
}

// MayEvict reports whether a full cache may drop files. It may not while it may have the only copy of some.
func MayEvict(l *laptop.Laptop) bool {
	if home, err := emptiedHome(l); home != "" || err != nil {
		return false
	}
	notes, err := l.Repo.Metadata()
	return err == nil && notes.RemoteWithLosses() == ""
}

// emptiedHome returns the home's folder if that is empty. Other calls take it for an unplugged drive, and note no loss.
func emptiedHome(l *laptop.Laptop) (string, error) {
	notes, err := l.Repo.Metadata()
	if err != nil {
		return "", err
	}
	if home := notes.Remotes[notes.HomeRemote()]; dial.LooksEmptied(home) {
		return home.URL, nil
	}
	return "", nil
}
