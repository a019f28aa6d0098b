package filestore

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"

	"tabletrail/internal/base/bitflip"
	"tabletrail/internal/base/disk"
	"tabletrail/internal/data/value"
)

// A held file may be the only copy, so its CRC is kept too. A hash says only that a bit has turned, and a CRC says which.

func (s *Store) crcPath(f value.File) string {
	return filepath.Join(s.dir, "crc", hex.EncodeToString(f.Sum[:]))
}

// keepCRC records that of a held file. It is not synced, since the file is whole without it.
func (s *Store) keepCRC(f value.File) error {
	held, err := s.fs.Open(s.path(Held, f))
	if err != nil {
		return err
	}
	crc, err := crcOf(io.NewSectionReader(held, 0, f.Size))
	path := s.crcPath(f)
	if err := errors.Join(err, held.Close(), s.makeFolder(filepath.Dir(path)), s.fs.RemoveAll(path)); err != nil {
		return err
	}
	record, err := s.fs.Create(path)
	if err != nil {
		return err
	}
	_, err = record.WriteAt(binary.BigEndian.AppendUint32(nil, crc), 0)
	return errors.Join(err, record.Close())
}

func (s *Store) dropCRC(f value.File) { _ = s.fs.RemoveAll(s.crcPath(f)) } // one that stays does no harm

func crcOf(r io.Reader) (uint32, error) {
	crc := crc32.NewIEEE()
	_, err := io.Copy(crc, r)
	return crc.Sum32(), err
}

// Mend puts a damaged held file right if just one of its bits has turned, and reports whether it did.
func (s *Store) Mend(ctx context.Context, f value.File) (bool, error) {
	record, err := disk.ReadFile(s.fs, s.crcPath(f))
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(record) != crc32.Size {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	file, err := s.fs.Edit(s.path(Held, f))
	if err != nil {
		return false, err
	}
	mended, err := mendBit(ctx, file, f, binary.BigEndian.Uint32(record))
	return mended, errors.Join(err, file.Close())
}

// mendBit writes nothing but a byte with which the file has its hash.
func mendBit(ctx context.Context, file disk.File, f value.File, sound uint32) (bool, error) {
	actual, err := crcOf(interruptible{ctx, io.NewSectionReader(file, 0, f.Size)})
	if err != nil {
		return false, err
	}
	for at, mask := range bitflip.Suspects(f.Size, actual^sound) {
		turned := []byte{0}
		if _, err := file.ReadAt(turned, at); err != nil {
			return false, err
		}
		turned[0] ^= mask
		whole := io.MultiReader(io.NewSectionReader(file, 0, at), bytes.NewReader(turned), io.NewSectionReader(file, at+1, f.Size))
		err := Match(f, interruptible{ctx, whole})
		if errors.Is(err, ErrDamaged) {
			continue
		}
		if err == nil {
			_, err = file.WriteAt(turned, at)
		}
		if err == nil {
			err = file.Sync()
		}
		return err == nil, err
	}
	return false, nil
}
