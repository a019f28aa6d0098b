package grid

import (
	"context"
	"fmt"
)

// A packed file may stand for far more than it weighs. These bound what it may unpack to: a floor for any file, or so
// many times its size if that is more.
const (
	// The first two are for what is in memory at once, and the others for all of a table's cells.
	leastHeld, heldRatio   = 256 << 20, 16
	leastCells, cellsRatio = 1 << 30, 1000
)

// CheckHeld refuses a part of a file that would take too many bytes of memory.
func (in Input) CheckHeld(what string, bytes int64) error {
	return in.checkUnpacked(what, bytes, leastHeld, heldRatio)
}

// CheckCells refuses a file whose cells come to too many bytes. Each counts for CellOverhead more than it holds.
func (in Input) CheckCells(bytes int64) error {
	return in.checkUnpacked("its cells", bytes, leastCells, cellsRatio)
}

// CellOverhead is what an empty cell counts for.
const CellOverhead = 4

func (in Input) checkUnpacked(what string, bytes, least, ratio int64) error {
	if bytes <= max(least, ratio*in.Data.Size()) {
		return nil
	}
	return fmt.Errorf("%s would unpack to more than the limit, which is %d MB or %d times the file's size: save it as CSV", what, least>>20, ratio)
}

// Bound makes the scans of a file end once they have passed the limit of CheckCells.
func (in Input) Bound(f *File) {
	scan := f.Scan
	most := max(leastCells, cellsRatio*in.Data.Size())
	f.Scan = func(ctx context.Context, start func() Visitor) error {
		return scan(ctx, func() Visitor {
			visit := start()
			var bytes int64
			return func(line int64, cells []Cell) error {
				for i := range cells {
					bytes += int64(len(cells[i].Bytes()) + CellOverhead)
				}
				if bytes > most {
					return in.CheckCells(bytes)
				}
				return visit(line, cells)
			}
		})
	}
}
