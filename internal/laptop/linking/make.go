package linking

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/files"
	"tabletrail/internal/files/linked"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/part"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/files/sqlitefile"
	"tabletrail/internal/repo"
)

// Options say what a new file holds, or how one that is there is refreshed.
type Options struct {
	files.LinkLayout
	Part part.Spec
	linked.RefreshOptions
	Spell setting.Speller
}

// Link makes a linked file. If there is one already, it lists that, and refreshes it.
func (ls Links) Link(ctx context.Context, name string, o Options) (report Report, err error) {
	path := origin.FullPath(name)
	if _, err = os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		report, err = ls.create(ctx, path, o)
	} else if err = ls.adopt(ctx, path, o); err == nil {
		report = ls.refresh(ctx, path, o.RefreshOptions)
		if o.Discard || o.Reloaded || !errors.Is(report.Behind, linked.ErrEdited) {
			err = report.Behind
		}
	}
	if err != nil {
		return Report{}, o.Spell.Reword(fmt.Errorf("%s: %w", name, err))
	}
	return report, nil
}

func (ls Links) create(ctx context.Context, path string, o Options) (report Report, err error) {
	w, err := ls.Repo.View()
	if err = cmp.Or(err, ls.Repo.Writable(), ls.refuseWidening(path, o.Part)); err != nil {
		return report, err
	}
	report = Report{Path: path, IsCurrent: true, Header: linked.Header{Branch: w.Branch, Part: o.Part}}
	if report.Options, err = o.For(path); err != nil {
		return report, err
	}
	data, err := ls.Repo.Graph.Snapshot(ctx, w.Head)
	if err != nil {
		return report, err
	}
	if len(linked.Tables(data)) == 0 {
		return report, errors.New("a linked file shows the last commit, which has no tables: commit some first")
	}
	var notes []setting.Message
	if w.Dirty() {
		notes = append(notes, setting.Messagef("the file shows the last commit, and gets the other changes once they are committed"))
	}
	describe := files.DescribeLinks(ls.Repo, ls.RunAt, func(m setting.Message) { notes = append(notes, m) })
	if err := writeNew(path, func(draft string) error { return linked.Create(ctx, draft, &report.Header, w.Head, data, describe) }); err != nil {
		return report, err
	}
	report.Notes = o.Spell.Texts(notes)
	defer ls.noteIfSettled(ctx, path)
	return report, ls.remember(path, report.Header)
}

// refuseWidening keeps the command that refreshes a part from writing the whole survey in its place, once the file is gone.
func (ls Links) refuseWidening(path string, wanted part.Spec) error {
	known, isLinked, err := ls.recall(path)
	if isLinked && !known.IsWhole && wanted.IsWhole() {
		return errors.New("it is not there, and may have been a part: say again what it holds, or remove the link first to make it with the whole survey")
	}
	return err
}

// writeNew has a file written under another name, and gives it its own once it is whole.
func writeNew(path string, fill func(draft string) error) error {
	if err := sqlitefile.RefuseInUse(path); err != nil {
		return err
	}
	draft, err := os.OpenFile(filepath.Join(filepath.Dir(path), ".tabletrail-"+origin.NewID()+".tmp"), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o666)
	if err != nil {
		return fmt.Errorf("can't write the file in %s: %w", filepath.Dir(path), errors.Unwrap(err))
	}
	defer os.Remove(draft.Name())
	if err := cmp.Or(fill(draft.Name()), draft.Close()); err != nil {
		return err
	}
	if _, err := os.Lstat(path); err == nil {
		return errors.New("there is a file of that name already")
	}
	return disk.PutInPlace(disk.OS, draft.Name(), path)
}

// adopt lists a file that is there, if it is a linked one of this survey.
func (ls Links) adopt(ctx context.Context, path string, o Options) error {
	f, err := linked.Open(ctx, path)
	if errors.Is(err, linked.ErrLocked) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: move that file away, or choose another name", err)
	}
	defer f.Close()
	layout, _ := o.For(path) // if there is none, it differs
	isOtherPart := len(o.Part.Only)+len(o.Part.With)+len(o.Part.Without) > 0 && !reflect.DeepEqual(o.Part, f.Part)
	if isOtherPart || len(o.Points) > 0 && string(layout) != string(f.Options) {
		return errors.New("it was made with other rows or points: move it away, or choose another name")
	}
	if known, _, err := ls.recall(path); known.Link == f.Link && known.Folder == ls.folderFor(path) || err != nil {
		return err
	}
	w, err := ls.Repo.View()
	if err == nil {
		_, err = f.Edits(ctx, w) // which also builds the base
	}
	if err != nil {
		return err
	}
	f.Generation = "" // so that all its rows are compared
	return ls.remember(path, f.Header)
}

// Copy writes a linked file under another name, with all the edits that are saved in it, even while a program has it open.
func (ls Links) Copy(ctx context.Context, name, to string) error {
	path, err := ls.find(name)
	if err != nil {
		return err
	}
	if err = ls.catchUp(ctx, path); err == nil {
		err = ls.with(ctx, path, func(f *linked.File) error {
			if err := ls.keepBase(f.Header); err != nil {
				return err
			}
			return writeNew(to, func(draft string) error { return f.CopyTo(ctx, draft) })
		})
	}
	if err != nil {
		return fmt.Errorf("can't copy %s to %s: %w", name, to, err)
	}
	return nil
}

// catchUp refreshes a file that is behind. A part must not be handed out like that, since rows may have left it.
func (ls Links) catchUp(ctx context.Context, path string) error {
	w, err := ls.Repo.View()
	if err != nil {
		return err
	}
	var h linked.Header
	err = ls.with(ctx, path, func(f *linked.File) error {
		h = f.Header
		return nil
	})
	if err != nil || h.Commit == w.Head.Hash {
		return err
	}
	behind := errors.New("a merge is open")
	if w.Merge.IsZero() {
		behind = ls.refresh(ctx, path, linked.RefreshOptions{}).Behind
	}
	if behind != nil && !h.Part.IsWhole() {
		return fmt.Errorf("it is behind, and may have rows that have left the part: %w", behind)
	}
	if behind != nil {
		ls.Tell(Report{Path: path, Header: h, Behind: behind})
	}
	return nil
}

// copyPrefix and a commit name the record that keeps it from cleanup. A copy may come back after its commit was undone.
const copyPrefix = "copy-of-link:"

func (ls Links) keepBase(h linked.Header) error {
	return ls.Repo.ChangeMetadata(func(notes *repo.Metadata) error {
		return notes.Remember(copyPrefix+h.Commit.String(), struct{}{}, h.Commit)
	})
}
