package erasing

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"tabletrail/internal/data/erasure"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/laptop"
	"tabletrail/internal/members/audit"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// Heed has a laptop take on the final requests of its home's main, as last fetched. That is quick, and from then on it sends
// none of their files. It returns how many were new. A laptop with warnings takes on none.
func Heed(ctx context.Context, r *repo.Repo) (int, error) {
	w, err := r.View()
	if err != nil {
		return 0, err
	}
	home, errHome := homeRules(ctx, w)
	obeyed, errObeyed := w.Metadata.Obeyed()
	if err := errors.Join(errHome, errObeyed); err != nil {
		return 0, err
	}
	maps.DeleteFunc(home.Rows, func(name, _ string) bool { return obeyed.Rows[name] != "" })
	due := erasure.In(home.Rows).Final()
	if len(due) == 0 {
		return 0, nil
	}
	if err := audit.CatchUp(ctx, r, nil); err != nil {
		return 0, err
	}
	rows := map[string]string{}
	for _, q := range due {
		name, _ := q.Row()
		rows[name] = home.Rows[name]
	}
	err = r.ChangeMetadata(func(n *repo.Metadata) error {
		if warnings, err := audit.Findings(n); len(warnings) > 0 || err != nil {
			return errors.Join(errWarned, err)
		}
		return n.Obey(rows)
	})
	if err != nil {
		return 0, err
	}
	return len(due), nil
}

// Obey is Heed, and then destroys all that the laptop has taken on, in its copies of the regions too. It may be cut short.
func Obey(ctx context.Context, r *repo.Repo) (news int, err error) {
	news, refusal := Heed(ctx, r)
	notes, err := r.Metadata()
	if err != nil || !notes.HasObeyed() {
		return 0, errors.Join(refusal, err)
	}
	return news, errors.Join(refusal, r.Destroy(ctx), destroyInRegions(ctx, r, notes))
}

// destroyInRegions leaves an empty file in each copy that it has dealt with, which spares opening that again.
func destroyInRegions(ctx context.Context, whole *repo.Repo, notes *repo.Metadata) error {
	folder := whole.Path(dial.RegionsFolder)
	copies, err := whole.FS.ReadDir(folder)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	obeyed, errObeyed := notes.Obeyed()
	if err := errors.Join(err, errObeyed); err != nil {
		return err
	}
	done := "erased-" + erasure.In(obeyed.Rows).Names().Digest()
	for _, name := range copies {
		if _, _, missing := whole.FS.Stat(filepath.Join(folder, name, done)); missing != nil {
			err = errors.Join(err, destroyInCopy(ctx, whole, filepath.Join(folder, name), obeyed.Rows, done))
		}
	}
	return err
}

func destroyInCopy(ctx context.Context, whole *repo.Repo, dir string, rows map[string]string, done string) error {
	copied, err := repo.Open(dir, repo.Options{FS: whole.FS})
	if err != nil { // it is only a cache, and may be half made
		return whole.FS.RemoveAll(dir)
	}
	if err := errors.Join(takeOn(ctx, copied, rows), copied.Close()); err != nil {
		return err
	}
	f, err := whole.FS.Create(filepath.Join(dir, done))
	if err != nil {
		return err
	}
	return f.Close()
}

func takeOn(ctx context.Context, r *repo.Repo, rows map[string]string) error {
	if err := r.ChangeMetadata(func(n *repo.Metadata) error { return n.Obey(rows) }); err != nil {
		return err
	}
	return r.Destroy(ctx)
}

// Follow has the copy of a region fetch, and destroy all that the full copy has. It fails if the region has not heard of that,
// since its laptops would then take a blank for damage.
func Follow(ctx context.Context, whole *repo.Repo, region *laptop.Laptop) error {
	notes, err := whole.Metadata()
	if err != nil || !notes.HasObeyed() {
		return err
	}
	obeyed, errObeyed := notes.Obeyed()
	refs, errRefs := region.Fetch(ctx, repo.Origin)
	heard, errHeard := region.Repo.RulesRowsAt(ctx, refs[repo.MainBranch])
	if err := errors.Join(errObeyed, errRefs, errHeard, takeOn(ctx, region.Repo, obeyed.Rows)); err != nil {
		return err
	}
	if len(lacking(heard, obeyed.Rows)) > 0 {
		return errors.New("it has not heard of every erasure: run an exchange")
	}
	return nil
}

// lacking returns those of some final requests' rows that some rules don't have as final.
func lacking(rows, final map[string]string) map[string]string {
	final = maps.Clone(final)
	maps.DeleteFunc(final, func(name, text string) bool {
		return rows[name] == text || len(erasure.In(map[string]string{name: rows[name]}).Final()) > 0
	})
	return final
}

// Hear fetches from a host that has been cleaned, or that has blanks, and obeys. So a check of it takes nothing for damage
// that was erased, and a repair puts none of that back.
func Hear(ctx context.Context, l *laptop.Laptop, client *remote.Client, hasBlanks bool) {
	if cleanings, _ := client.Bucket.List(ctx, format.CleanedFolder); hasBlanks || len(cleanings.Files) > 0 {
		_, _ = l.Fetch(ctx, client.Name) // the check tells what is wrong with the host
		_, _ = Obey(ctx, l.Repo)         // and the next sync tries again
	}
}

// Report tells a host which requests the laptop has carried out, unless it has been told.
func Report(ctx context.Context, client *remote.Client) error {
	r, note := client.Repo, "told of erasures/"+client.Name
	notes, err := r.Metadata()
	if err != nil || !notes.HasObeyed() {
		return err
	}
	obeyed, errObeyed := notes.Obeyed()
	key, errKey := r.OwnKey()
	var told string
	_, errTold := notes.Recall(note, &told)
	if err := errors.Join(errObeyed, errKey, errTold); err != nil || !obeyed.Destroyed {
		return err
	}
	now := fmt.Sprint(client.Mirror.Identity, len(obeyed.Rows), key.Short()) // a recovered host may have lost its file
	if told == now {
		return nil
	}
	ids := strings.ReplaceAll(strings.Join(slices.Sorted(maps.Keys(obeyed.Rows)), "\n"), rules.ErasedPrefix, "")
	if err := client.Bucket.Put(ctx, format.ReportName(key.Short(), len(obeyed.Rows)), []byte(ids)); err != nil {
		return err
	}
	return r.ChangeMetadata(func(n *repo.Metadata) error { return n.Remember(note, now) })
}

// HasDestroyed is Obey, and reports whether the laptop has then carried out a request.
func HasDestroyed(ctx context.Context, r *repo.Repo, id string) (bool, error) {
	if _, err := Obey(ctx, r); err != nil {
		return false, err
	}
	notes, err := r.Metadata()
	if err != nil {
		return false, err
	}
	obeyed, err := notes.Obeyed()
	return obeyed.Rows[rules.ErasedPrefix+id] != "", err
}
