package bodies

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
)

// A copy's file is the body, then a CRC-32 of each block of it. So any range
// can be checked, and damage on one disk never reaches a client.
const (
	blockSize = 32 << 10
	sumSize   = 4
)

func fileSize(bodySize int64) int64 { return bodySize + (bodySize+blockSize-1)/blockSize*sumSize }

// appendSums finishes a file that holds a body of the given size.
func appendSums(file *os.File, size int64) error {
	var sums []byte
	block := make([]byte, min(size, blockSize))
	for at := int64(0); at < size; at += blockSize {
		block = block[:min(size-at, blockSize)]
		if _, err := file.ReadAt(block, at); err != nil {
			return err
		}
		sums = binary.LittleEndian.AppendUint32(sums, crc32.ChecksumIEEE(block))
	}
	_, err := file.WriteAt(sums, size)
	return err
}

// A blockReader reads a span of a copy, and gives out no byte that it has not checked.
type blockReader struct {
	span    // what is left
	file    *os.File
	damaged func()
	buffer  []byte
	checked []byte // the part of buffer that is next
}

func (r *blockReader) Read(p []byte) (int, error) {
	if r.length == 0 {
		return 0, io.EOF
	}
	if len(r.checked) == 0 {
		if err := r.fill(); err != nil {
			r.damaged()
			return 0, err
		}
	}
	n := copy(p, r.checked[:min(int64(len(r.checked)), r.length)])
	r.checked = r.checked[n:]
	r.skip(n)
	return n, nil
}

func (r *blockReader) fill() error {
	if r.buffer == nil {
		r.buffer = make([]byte, sumSize+min(r.size, blockSize))
	}
	index := r.offset / blockSize
	start := index * blockSize
	sum, block := r.buffer[:sumSize], r.buffer[sumSize:][:min(r.size-start, blockSize)]
	_, blockErr := r.file.ReadAt(block, start)
	_, sumErr := r.file.ReadAt(sum, r.size+index*sumSize)
	if blockErr != nil || sumErr != nil || crc32.ChecksumIEEE(block) != binary.LittleEndian.Uint32(sum) {
		return errors.Join(errDamaged, blockErr, sumErr)
	}
	r.checked = block[r.offset-start:]
	return nil
}

func (r *blockReader) Close() error { return r.file.Close() }
