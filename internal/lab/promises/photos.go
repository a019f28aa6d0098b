package promises

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"tabletrail/internal/lab/judge"
)

// drawPhoto now and then attaches a file to one of the work's samples. Some are of several pieces.
func (l *laptop) drawPhoto(d *draft) {
	if !l.chance(0.3) {
		return
	}
	photo := make([]byte, 1+l.rng.IntN(5000))
	if l.chance(0.15) {
		photo = make([]byte, 1+l.rng.IntN(2<<20))
	}
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(d.Name))).Read(photo) // it can't fail
	path := l.photoPath()
	l.must(os.WriteFile(path, photo, 0o666))
	d.add("UPDATE samples SET file = attach('%s') WHERE id = (SELECT min(id) FROM samples WHERE work = '%s')", path, d.Name)
	l.note(func(r *judge.Record) {
		r.Photos = append(r.Photos, judge.Photo{Work: d.Name, Laptop: l.machine.Name, Size: len(photo), Sum: fmt.Sprintf("%x", sha256.Sum256(photo))})
	})
}

// photoPath is where the laptop's user keeps the one photo that they are busy with.
func (l *laptop) photoPath() string { return filepath.Join(l.Dir, l.machine.Name+".jpg") }

// lookAtPhotos opens one of the latest that anybody has taken, and at times empties the cache first.
func (l *laptop) lookAtPhotos() {
	if l.chance(0.3) {
		l.call(l.risky("files", "drop"))
	}
	var photos []judge.Photo
	l.note(func(r *judge.Record) { photos = r.Photos[max(0, len(r.Photos)-20):] })
	if len(photos) > 0 {
		l.open(photos[l.rng.IntN(len(photos))])
	}
}

// open writes a photo out, whether or not the laptop has its row, and records what came of that.
func (l *laptop) open(photo judge.Photo) *judge.Call {
	path := l.photoPath()
	l.must(os.RemoveAll(path))
	cell := fmt.Sprintf(`{"name":"photo.jpg","size":%d,"sha256":"%s"}`, photo.Size, photo.Sum)
	p := l.online("sql", fmt.Sprintf("SELECT writefile('%s', '%s')", path, cell))
	l.execute(p)
	opening := judge.Opening{Call: p.Call, Work: photo.Work, NotSent: strings.Contains(p.Stderr, "has not been sent yet")}
	if data, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
		l.must(err)
		opening.Sum = fmt.Sprintf("%x", sha256.Sum256(data))
	}
	l.note(func(r *judge.Record) { r.Openings = append(r.Openings, opening) })
	return p.Call
}

// openAll opens every photo of the run, once nobody is at work.
func (l *laptop) openAll() {
	for _, photo := range l.record.Photos {
		l.eventually("opening a photo", func() bool { return l.open(photo).Exit != judge.Unreachable })
	}
}
