package single

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io"

	"tabletrail/internal/host"
	"tabletrail/internal/host/folder"
)

// An object's file ends in its description. Numbers are little-endian.
//
//	body | host.Object as JSON | the JSON's length (4) | the JSON's CRC-32 (4)
const (
	footerSize = 8
	maxTrailer = 64 << 10
)

var errDamaged = errors.New("the file is damaged: restore it, or remove it and lose its object")

func writeTrailer(w io.Writer, o host.Object) error {
	text, err := json.Marshal(o)
	if err != nil {
		return err
	}
	trailer := binary.LittleEndian.AppendUint32(text, uint32(len(text)))
	_, err = w.Write(binary.LittleEndian.AppendUint32(trailer, crc32.ChecksumIEEE(text)))
	return err
}

func readTrailer(f *folder.Folder, name string) (o host.Object, err error) {
	file, err := f.Open(name)
	if err != nil {
		return o, err
	}
	defer file.Close()
	end, err := file.Seek(-footerSize, io.SeekEnd)
	if err != nil {
		return o, errDamaged
	}
	var footer [footerSize]byte
	if _, err := io.ReadFull(file, footer[:]); err != nil {
		return o, err
	}
	length := int64(binary.LittleEndian.Uint32(footer[:]))
	if length > min(end, maxTrailer) {
		return o, errDamaged
	}
	text := make([]byte, length)
	if _, err := file.ReadAt(text, end-length); err != nil {
		return o, err
	}
	if crc32.ChecksumIEEE(text) != binary.LittleEndian.Uint32(footer[4:]) || json.Unmarshal(text, &o) != nil || o.Size != end-length {
		return o, errDamaged
	}
	return o, nil
}
