package store

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestReadAheadGivesTheFilesBytesWithFewReads(t *testing.T) {
	file := make([]byte, 100*blockSize+77)
	random := rand.New(rand.NewPCG(1, 2))
	for i := range file {
		file[i] = byte(random.Uint32())
	}
	for _, backwards := range []bool{false, true} {
		var ahead readAhead
		alone, records := 0, 0
		for off := 0; off < len(file); records++ {
			at := extent{off: int64(off), size: uint32(min(1+random.IntN(300), len(file)-off))}
			off += int(at.size)
			if backwards {
				at.off = int64(len(file) - off)
			}
			end := min(int64(len(file)), at.off+3*blockSize) // a draft's file grows
			record := ahead.find(bytes.NewReader(file[:end]), at, end, new([]byte))
			if record == nil {
				alone++
			} else if !bytes.Equal(record, file[at.off:][:at.size]) {
				t.Fatalf("the record at %d is wrong", at.off)
			}
		}
		if alone > records/10 {
			t.Errorf("%d of %d records were read by themselves", alone, records)
		}
	}
}
