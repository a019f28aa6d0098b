package attached

import (
	"context"

	"tabletrail/internal/data/filestore"
	"tabletrail/internal/data/value"
	"tabletrail/internal/laptop"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/storage/chunk"
)

// A Stock says where the bytes of FILE cells are.
type Stock struct {
	Held        ship.Tally
	Cached      ship.Tally
	CacheLimit  int64
	OnHost      map[string]ship.Tally
	Unsent      ship.Tally
	FirstUnsent []value.File
	Lost        int
}

// mostUnsentListed bounds FirstUnsent.
const mostUnsentListed = 1000

// TakeStock returns where files are.
func TakeStock(ctx context.Context, l *laptop.Laptop) (*Stock, error) {
	w, err := l.Repo.View()
	if err != nil {
		return nil, err
	}
	found := &Stock{CacheLimit: l.Repo.Files.Limit(), OnHost: map[string]ship.Tally{}}
	for place, count := range map[filestore.Place]*ship.Tally{filestore.Held: &found.Held, filestore.Cached: &found.Cached} {
		for f, err := range l.Repo.Files.All(place) {
			if err != nil {
				return nil, err
			}
			count.Add(f)
		}
	}
	for name := range w.Metadata.Remotes {
		tally, err := ship.OnHost(l.Repo, w.Metadata, name)
		if err != nil {
			return nil, err
		}
		found.OnHost[name] = ship.Tally(tally)
	}
	err = ship.NotAtHome(l.Repo, w.Metadata, w.Head.Hash, func(f value.File) {
		found.Unsent.Add(f)
		if len(found.FirstUnsent) < mostUnsentListed {
			found.FirstUnsent = append(found.FirstUnsent, f)
		}
	})
	if err == nil {
		found.Lost, err = ship.CountLost(l.Repo, w.Metadata, w.Metadata.LatestHome())
	}
	if err != nil {
		return nil, err
	}
	return found, nameFiles(ctx, l, found.FirstUnsent)
}

// nameFiles names those that the copy carries for others, or sends again. A host knows a file by its hash alone, so the
// name comes from a cell. If the working set has none, it is the start of the hash.
func nameFiles(ctx context.Context, l *laptop.Laptop, files []value.File) error {
	nameless := map[chunk.Hash]*value.File{}
	for i, f := range files {
		if f.Name == "" {
			files[i].Name = chunk.Hash(f.Sum).Short()
			nameless[f.Sum] = &files[i]
		}
	}
	if len(nameless) == 0 {
		return nil
	}
	return each(ctx, l, []Selection{{}}, func(cell value.File) {
		if f := nameless[cell.Sum]; f != nil {
			f.Name = cell.Name
		}
	})
}
