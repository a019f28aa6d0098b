package format

import (
	"tabletrail/internal/bucket"
	"tabletrail/internal/storage/wire"
)

// An Inventory lists files of a lost log that a recovery has searched for work.
type Inventory struct {
	// Below is an epoch above all of that log's. It is 0 for a record with no inventory.
	Below uint64
	Files []Searched
}

// A Searched file has the size that it had then, which tells one that was still being copied.
type Searched struct {
	Epoch uint64
	ID    ID
	Size  int64
}

func (v Inventory) write(w *wire.Writer) {
	w.Uint(v.Below)
	w.Count(len(v.Files))
	for _, f := range v.Files {
		w.Uint(f.Epoch)
		w.Raw(f.ID[:])
		w.Int(f.Size)
	}
}

func readInventory(r *wire.Reader) Inventory {
	v := Inventory{Below: r.Uint()}
	for range r.Items(len(ID{})) {
		v.Files = append(v.Files, Searched{Epoch: r.Uint(), ID: ReadID(r), Size: r.Int()})
	}
	return v
}

// SearchedOf returns the entry for a listed file, if that is a pack or an index file.
func SearchedOf(f bucket.File) (Searched, bool) {
	name, ok := ParseFileName(f.Name)
	return Searched{Epoch: name.Epoch, ID: name.ID, Size: f.Size}, ok
}
