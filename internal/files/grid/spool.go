package grid

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"io"
	"os"
)

// Spool copies r to a file in dir, so that it can be read more than once. The file goes when done is called.
// It may hold private values, so it is encrypted with a key that only this process has.
func Spool(dir string, r io.Reader) (data *io.SectionReader, done func(), err error) {
	key := make([]byte, 16)
	_, _ = rand.Read(key) // it never fails
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, nil, err
	}
	file, err := os.CreateTemp(dir, "import-*.tmp")
	if err != nil {
		return nil, nil, err
	}
	done = func() {
		_ = file.Close()
		_ = os.Remove(file.Name())
	}
	s := spool{file, block}
	size, err := io.Copy(file, cipher.StreamReader{S: s.streamAt(0), R: r})
	if err != nil {
		done()
		return nil, nil, err
	}
	return io.NewSectionReader(s, 0, size), done, nil
}

// A spool is a file that was written once in AES-CTR.
type spool struct {
	file  *os.File
	block cipher.Block
}

func (s spool) streamAt(offset int64) cipher.Stream {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(s.block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	return stream
}

func (s spool) ReadAt(p []byte, offset int64) (int, error) {
	n, err := s.file.ReadAt(p, offset)
	if n > 0 {
		s.streamAt(offset).XORKeyStream(p[:n], p[:n])
	}
	return n, err
}
