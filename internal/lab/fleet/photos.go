package fleet

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"tabletrail/internal/lab/judge"
	"tabletrail/internal/lab/proc"
	"tabletrail/internal/lab/survey"
)

// Photos say which laptops have photos to send, besides their backlog.
type Photos struct {
	Every int   `json:"every"` // one laptop in this many; 0 is none
	Each  int   `json:"each"`
	Bytes int64 `json:"bytes"` // of one photo
}

// takesPhotos reports whether the backlog at a position of the plan has photos.
func (sc Scenario) takesPhotos(position int, b *survey.Backlog) bool {
	return sc.Photos.Every > 0 && b.Role == survey.Syncer && !sc.returns(position) && (position-sc.Shape.Earlier)%sc.Photos.Every == 0
}

// photo returns the bytes of a laptop's nth photo, which don't compress.
func (sc Scenario) photo(laptop string, n int) io.Reader {
	seed := sha256.Sum256(fmt.Append(nil, sc.Seed, " ", laptop, " ", n))
	return io.LimitReader(rand.NewChaCha8(seed), sc.Photos.Bytes)
}

func photoName(n int) string { return fmt.Sprintf("photo-%d.jpg", n) }

// commitPhotos attaches a laptop's photos, in a commit that comes before those of its backlog.
func (c crew) commitPhotos(ctx context.Context, laptop *proc.Laptop) error {
	camera, err := os.MkdirTemp(c.scratch, "camera-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(camera) }() // or else with the rest of the scratch
	var script strings.Builder
	for n := range c.Photos.Each {
		path := filepath.Join(camera, photoName(n))
		f, err := os.Create(path)
		if err != nil {
			return err
		}
		_, err = io.Copy(f, c.photo(laptop.Name, n))
		if err := errors.Join(err, f.Close()); err != nil {
			return err
		}
		fmt.Fprintf(&script, "INSERT INTO %s VALUES ('%s', %d, attach(%s));\n", survey.PhotosTable, laptop.Name, n, sqlText(path))
	}
	return laptop.Commit(ctx, script.String(), laptop.Name+", photos")
}

func sqlText(s string) string { return "'" + strings.ReplaceAll(s, "'", "''") + "'" }

// checkPhotos fetches into a fresh clone the photos of every laptop that said that they were saved.
func (r *run) checkPhotos(ctx context.Context, clone *proc.Laptop, t *trial) {
	saved := map[string]bool{}
	for _, c := range t.record.Calls {
		saved[c.Laptop] = saved[c.Laptop] || c.AllSaved > 0
	}
	graph := judge.NewGraph(&t.record)
	for i, b := range t.plan {
		if !r.takesPhotos(i, b) || !saved[b.Name] {
			continue
		}
		if err := r.comparePhotos(ctx, clone, b.Name, headWith(graph, t.record.Final, workName(b))); err != nil {
			t.wrong("the photos of %s: %v", b.Name, err)
		} else {
			t.PhotosChecked += r.Photos.Each
		}
	}
}

// headWith returns the head of the shared branch, unless only another has the work.
func headWith(graph *judge.Graph, branches map[string]string, work string) string {
	if !graph.HasWork(branches[judge.Main], work) {
		for _, head := range branches {
			if graph.HasWork(head, work) {
				return head
			}
		}
	}
	return branches[judge.Main]
}

// comparePhotos writes out one laptop's photos as a commit has them, and compares their hashes with the camera's.
func (r *run) comparePhotos(ctx context.Context, clone *proc.Laptop, laptop, commit string) error {
	album, err := os.MkdirTemp(r.scratch, "album-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(album) }() // or else with the rest of the scratch
	query := fmt.Sprintf("SELECT writefile(%s || (photo ->> 'name'), photo) FROM %s WHERE laptop = '%s'",
		sqlText(album+string(filepath.Separator)), survey.PhotosTable, laptop)
	if _, err := clone.Query(ctx, commit, query); err != nil {
		return err
	}
	for n := range r.Photos.Each {
		got, err := os.ReadFile(filepath.Join(album, photoName(n)))
		if err != nil {
			return err
		}
		want := sha256.New()
		_, _ = io.Copy(want, r.photo(laptop, n)) // neither end fails
		if sha256.Sum256(got) != [sha256.Size]byte(want.Sum(nil)) {
			return fmt.Errorf("%s has other bytes than were attached", photoName(n))
		}
	}
	return clone.Do(ctx, "files", "drop")
}
