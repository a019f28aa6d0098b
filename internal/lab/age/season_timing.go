package age

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tabletrail/internal/lab/proc"
	"tabletrail/internal/remote/format"
)

// The names of a season's figures.
const (
	Cloning     = "clone"
	MorningSync = "morning"
	HourlySync  = "hour"

	coldQuery  = "first query, cold"
	indexQuery = "20 species by index"
	smallEdit  = "edit"
	wholeScan  = "scan of the counts"
	indexScan  = "scan of their index"
)

// A SeasonFigure is what a command cost after so many mornings.
type SeasonFigure struct {
	Figure
	Morning int
	Wall    time.Duration
	// Folder is the laptop's size afterwards, in bytes.
	Folder int64
}

// A Follower is a laptop that goes through a season, with a copy of the host to itself.
type Follower struct {
	laptop  *proc.Laptop
	show    func(ctx context.Context, manifest []byte) error
	note    func(SeasonFigure)
	morning int
}

// Follow clones a season's first day in dir, which it makes. note gets each figure.
func Follow(ctx context.Context, f Folder, dir, program string, cores int, note func(SeasonFigure)) (*Follower, error) {
	w := newFollower(dir, program, note)
	host := filepath.Join(dir, "host")
	w.show = func(_ context.Context, manifest []byte) error {
		path := filepath.Join(host, format.ManifestName)
		if err := os.Remove(path); err != nil { // at first it is a link to the season's own
			return err
		}
		return os.WriteFile(path, manifest, 0o666)
	}
	// A copy of the home is not the home. So the laptop first meets the real one, at the address where the copy will be.
	if err := errors.Join(os.Mkdir(dir, 0o777), os.Symlink(f.Host(), host)); err != nil {
		return nil, err
	}
	if err := w.clone(ctx, host, cores); err != nil {
		return nil, err
	}
	if err := os.Remove(host); err != nil {
		return nil, err
	}
	return w, eachFile(f.Host(), func(name string, _ fs.FileInfo) error {
		target := filepath.Join(host, name)
		return errors.Join(os.MkdirAll(filepath.Dir(target), 0o777), os.Link(filepath.Join(f.Host(), name), target))
	})
}

// A Server has a copy of a season's host in a bucket.
type Server interface {
	// Connect tells a laptop how to reach the bucket, and returns the survey's address.
	Connect(*proc.Laptop) string
	// Show replaces the manifest.
	Show(ctx context.Context, manifest []byte) error
}

// FollowServer is Follow with a bucket as the host.
func FollowServer(ctx context.Context, s Server, dir, program string, cores int, note func(SeasonFigure)) (*Follower, error) {
	w := newFollower(dir, program, note)
	w.show = s.Show
	if err := os.Mkdir(dir, 0o777); err != nil {
		return nil, err
	}
	return w, w.clone(ctx, s.Connect(w.laptop), cores)
}

func newFollower(dir, program string, note func(SeasonFigure)) *Follower {
	return &Follower{laptop: &proc.Laptop{Name: "laptop", Program: program, Dir: filepath.Join(dir, "laptop")}, note: note}
}

func (w *Follower) clone(ctx context.Context, address string, cores int) error {
	w.laptop.Cores = max(cores, 4)
	_, err := w.time(ctx, Cloning, proc.Command{Args: []string{"clone", address, w.laptop.Dir}, Outside: true})
	w.laptop.Cores = cores
	w.laptop.NameAddress(ctx, w.laptop.Endpoint)
	return err
}

func eachFile(dir string, visit func(name string, info fs.FileInfo) error) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		return visit(name, info)
	})
}

func (w *Follower) time(ctx context.Context, name string, c proc.Command) (string, error) {
	w.laptop.TakeUsage()
	began := time.Now()
	out, err := w.laptop.Must(ctx, c)
	if err != nil {
		return "", err
	}
	figure := SeasonFigure{Figure: Figure{name, w.laptop.TakeUsage()}, Morning: w.morning, Wall: time.Since(began)}
	err = eachFile(w.laptop.Dir, func(_ string, info fs.FileInfo) error {
		figure.Folder += info.Size()
		return nil
	})
	w.note(figure)
	return out, err
}

// ErrWrongAnswer means that a laptop's tables are not those of the season.
var ErrWrongAnswer = errors.New("a wrong answer")

// ask runs a query whose answer is one row. It notes the figure unless the name is empty.
func (w *Follower) ask(ctx context.Context, name, query, want string) (err error) {
	var out string
	c := proc.Command{Args: []string{"sql", "--format", "csv"}, Stdin: query}
	if name == "" {
		out, err = w.laptop.Must(ctx, c)
	} else {
		out, err = w.time(ctx, name, c)
	}
	if _, row, _ := strings.Cut(strings.TrimSpace(out), "\n"); err == nil && row != want {
		return fmt.Errorf("%w after morning %d: %s gives %q, and not %q", ErrWrongAnswer, w.morning, query, row, want)
	}
	return err
}

const tallyQuery = "SELECT count(*), coalesce(sum(individuals), 0), coalesce(sum(species_id), 0) FROM " + countsTable

func (t Tally) answer() string { return fmt.Sprintf("%d,%d,%d", t.Rows, t.Individuals, t.SpeciesIDs) }

// Reach syncs up to a stop, and checks the outcome. After a morning it also times queries and an edit.
func (w *Follower) Reach(ctx context.Context, stop Stop) error {
	if err := w.show(ctx, stop.Manifest); err != nil {
		return err
	}
	sync, query := HourlySync, ""
	if stop.Morning > 0 {
		sync, query = MorningSync, indexQuery
		w.morning = stop.Morning
	}
	if _, err := w.time(ctx, sync, proc.Command{Args: []string{"sync"}}); err != nil {
		return err
	}
	if stop.Morning > 0 {
		if err := w.startWork(ctx, stop); err != nil {
			return err
		}
	}
	var watched Tally
	for _, t := range stop.Species {
		watched = watched.plus(t)
	}
	return w.ask(ctx, query, fmt.Sprint(tallyQuery, " WHERE species_id BETWEEN 1 AND ", watchedSpecies), watched.answer())
}

// startWork times a query with none of the laptop's files in memory, and an edit, which it takes back.
func (w *Follower) startWork(ctx context.Context, stop Stop) error {
	err := eachFile(w.laptop.Dir, func(name string, _ fs.FileInfo) error { return proc.Evict(filepath.Join(w.laptop.Dir, name)) })
	if err != nil {
		return err
	}
	if err := w.ask(ctx, coldQuery, tallyQuery+" WHERE species_id = 1", stop.Species[1].answer()); err != nil {
		return err
	}
	const edit = `
		INSERT INTO samples (sample_id, visit_id) SELECT 'a new sample', min(visit_id) FROM visits;
		INSERT INTO species_counts (sample_id, species_id, individuals) VALUES ('a new sample', 1, 3), ('a new sample', 77, 1)`
	if _, err := w.time(ctx, smallEdit, proc.Command{Args: []string{"sql"}, Stdin: edit}); err != nil {
		return err
	}
	return w.laptop.Do(ctx, "restore")
}

// Audit reads all of the counts and of their index, and checks the size of each table, at the last stop that was reached.
func (w *Follower) Audit(ctx context.Context, stop Stop) error {
	err := cmp.Or(
		w.ask(ctx, wholeScan, tallyQuery, stop.All.answer()),
		w.ask(ctx, indexScan, "SELECT sum(n), sum(n * species_id) FROM (SELECT species_id, count(*) n FROM species_counts GROUP BY species_id)",
			fmt.Sprintf("%d,%d", stop.All.Rows, stop.All.SpeciesIDs)),
	)
	for name, rows := range stop.Rows {
		err = cmp.Or(err, w.ask(ctx, "", "SELECT count(*) FROM "+name, fmt.Sprint(rows)))
	}
	return err
}
