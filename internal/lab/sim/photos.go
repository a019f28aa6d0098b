package sim

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"

	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/storage/chunk"
)

// addPhotos makes the seed one about the files of FILE cells. Most visits then have one, and cleanup is always about.
func (c *chaos) addPhotos() {
	r := c.Random("photos")
	c.photographing = pick(r, 0.5, 0.9)
	c.huge = 0
	c.giants = 0
	c.deeds = append(c.deeds, (*chaos).openPhoto, (*chaos).openPhoto, (*chaos).clean, (*chaos).collectDuringSync)
	if c.parts.stick {
		c.deeds = append(c.deeds, slices.Repeat([]deed{(*chaos).useStick}, 5)...)
	}
}

// drawPhoto gives a visit, now and then, a photo of several pieces, or one that others attach too.
func (c *chaos) drawPhoto(v *Visit, r *rand.Rand) {
	v.photoSeed = r.Uint64()
	v.PhotoBytes = 1 + r.IntN(3000)
	switch r.IntN(12) {
	case 0:
		v.PhotoBytes += pieceSize
	case 1:
		v.photoSeed = 0
		v.PhotoBytes = 100
	}
}

// attach returns the visit's FILE cell.
func (v Visit) attach(e *edit) value.Value {
	if v.PhotoBytes == 0 {
		return value.Value{}
	}
	f, err := e.work.Repo.Files.Add(e.ctx, "photo.jpg", bytes.NewReader(v.photo()))
	if err != nil {
		e.err = err
		return value.Value{}
	}
	return f.Value()
}

func (v Visit) photo() []byte {
	photo := make([]byte, v.PhotoBytes)
	_, _ = rand.NewChaCha8(chunk.Sum(fmt.Append(nil, v.photoSeed))).Read(photo) // it can't fail
	return photo
}

// notePhoto remembers what a visit has attached. The lock must be held.
func (w *World) notePhoto(key int64, v Visit) {
	if v.PhotoBytes > 0 {
		w.photos[key] = value.File{Name: "photo.jpg", Size: int64(v.PhotoBytes), Sum: sha256.Sum256(v.photo())}
	}
}

// A shipping holds one sync or push to what it says of files.
type shipping struct {
	*process
	// onStick is what the stick had as the command began, and brought what the laptop had taken from there.
	onStick, brought map[photoSum]bool
}

func (p *process) beginShipping() (s shipping) {
	s.process = p
	p.world.locked(func() {
		s.onStick = maps.Clone(p.world.stick.audit.photos)
		s.brought = maps.Clone(p.laptop.broughtPhotos)
	})
	return s
}

// send follows the rows of a tip, as the program does. If it ends well, the host must have the photo of each of the
// laptop's own visits in that tip, and the home those that the laptop has brought from the stick.
func (s shipping) send(ctx context.Context, h *remote.Client, tip chunk.Hash) error {
	w := s.world
	if !w.Photos {
		return nil
	}
	if _, err := ship.Send(ctx, h, tip, nil); err != nil {
		return err
	}
	s.expect(func(a *auditor) bool {
		for key := range s.laptop.visits {
			photo, has := w.photos[key]
			if has && !a.photos[photo.Sum] && !w.home.audit.photos[photo.Sum] && s.hasVisit(tip, key) {
				return false
			}
		}
		return true
	}, "said saved, and the host lacks one of its photos")
	s.expect(func(a *auditor) bool {
		return a != w.home.audit || !slices.ContainsFunc(slices.Collect(maps.Keys(s.brought)), func(sum photoSum) bool { return !a.photos[sum] })
	}, "said saved, and the home lacks a photo that it had from the stick")
	return nil
}

// hasVisit reports whether a visit is in the history of one of the laptop's commits. The lock must be held.
func (s shipping) hasVisit(tip chunk.Hash, key int64) bool {
	c, err := s.repo.Graph.Load(tip)
	if err == nil {
		err = s.world.enter(s.repo.Graph, c, nil)
	}
	return err == nil && s.world.ledger.IsWritten(tip.String(), placeOf(visitsTable, key, ""))
}

// carry ends a sync that has caught up, as the program does.
func (s shipping) carry(ctx context.Context, h *remote.Client) error {
	if !s.world.Photos || s.host != s.world.stick {
		return nil
	}
	notes, err := s.repo.Metadata()
	if err != nil {
		return err
	}
	taken, err := ship.Carry(ctx, h, notes)
	s.world.locked(func() {
		s.world.result.Counts["photos: taken from the stick"] += taken.Files
		if err == nil && !s.fs.Crashed() {
			s.laptop.broughtPhotos = s.onStick
		}
	})
	return err
}

// OpenPhoto reads a visit's photo, from wherever it is. The laptop must be told that it hasn't been sent only if that
// was so, and must never be given other bytes.
func (l *Laptop) OpenPhoto(photo value.File) error {
	return l.online("open", func(ctx context.Context, p *process, h *remote.Client, _ moment) error {
		var wasSaved bool
		l.world.locked(func() { wasSaved = l.world.home.audit.photos[photo.Sum] })
		fetcher := ship.Fetcher{Repo: p.repo, Dial: func(_ context.Context, name string) (*remote.Client, error) {
			if name != origin {
				return nil, remote.ErrUnreachable
			}
			return h, nil
		}}
		r, err := fetcher.Open(ctx, photo)
		if errors.Is(err, ship.ErrNotSent) {
			p.expect(func(*auditor) bool { return !wasSaved }, "said that a photo has not been sent, and the home had it")
			return nil
		}
		if err != nil {
			return err
		}
		data, err := io.ReadAll(r)
		p.expect(func(*auditor) bool {
			l.world.result.Counts["photos: opened"]++
			return err != nil || sha256.Sum256(data) == photo.Sum
		}, "was given other bytes than its photo's")
		return errors.Join(err, r.Close())
	})
}

// openPhoto opens that of anybody's visit.
func (c *chaos) openPhoto(l *Laptop, r *rand.Rand) {
	var photo value.File
	d := r.Uint64()
	c.locked(func() {
		if keys := slices.Sorted(maps.Keys(c.photos)); len(keys) > 0 {
			photo = c.photos[keys[d%uint64(len(keys))]]
		}
	})
	if photo.Size > 0 {
		_ = l.OpenPhoto(photo)
	}
}

// collectDuringSync has the laptop empty its cache of all that it may, beside a sync.
func (c *chaos) collectDuringSync(l *Laptop, r *rand.Rand) {
	c.meanwhile(r, func(*rand.Rand) { _ = l.DropPhotos() })
	c.workAndSync(l, r)
}

// DropPhotos is `gc` and then `files drop`.
func (l *Laptop) DropPhotos() error {
	return l.run("files drop", func(ctx context.Context, p *process) error {
		if err := p.repo.ReleaseFiles(ctx); err != nil {
			return err
		}
		_, err := ship.Drop(p.repo, p.repo.Files.All(filestore.Cached))
		return err
	})
}

// checkPhotos checks that the home has the photo of every visit that a laptop has stored, once all have synced.
func (c *chaos) checkPhotos() {
	c.locked(func() {
		for _, l := range c.laptops {
			for _, key := range slices.Sorted(maps.Keys(l.visits)) {
				if photo, has := c.photos[key]; has && !c.home.audit.photos[photo.Sum] {
					c.failf("everybody has synced, and the home lacks the photo of visit %d of %s", key, l.Name)
				}
			}
		}
	})
}
