package crashfs

import (
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// file is an open file.
type file struct {
	fs               *FS
	node             *node
	name             string
	writable, closed bool
}

func (f *file) do(op string, valid bool, call func() error) error {
	return f.fs.do(op, f.name, func() error {
		if f.closed {
			return fs.ErrClosed
		}
		if !valid {
			return fs.ErrInvalid
		}
		return call()
	})
}

func (f *file) ReadAt(p []byte, off int64) (n int, err error) {
	err = f.do("read", off >= 0, func() error {
		n = copy(p, f.node.data[min(off, int64(len(f.node.data))):])
		if slices.ContainsFunc(f.node.spoilt, func(bad int) bool { return n > 0 && bad < int(off)+n && int(off) < bad+sector }) {
			n = 0
			clear(p)
			return syscall.EIO
		}
		return nil
	})
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

func (f *file) WriteAt(p []byte, off int64) (n int, err error) {
	err = f.do("write", f.writable && off >= 0, func() error {
		err := f.fs.point()
		n = len(p)
		if err != nil {
			n /= 2
		}
		if f.fs.capacity >= 0 {
			room := max(0, f.fs.capacity-f.fs.root.used()) + int64(len(f.node.data)) - off
			if int64(n) > room {
				n = int(max(0, room))
				err = ErrFull
			}
		}
		f.node.write(p[:n], int(off))
		return err
	})
	return n, err
}

func (f *file) Size() (size int64, err error) {
	err = f.do("stat", true, func() error {
		size = int64(len(f.node.data))
		return nil
	})
	return size, err
}

func (f *file) Truncate(size int64) error {
	return f.do("truncate", f.writable && size >= 0, func() error {
		err := f.fs.point()
		if err == nil && size < int64(len(f.node.data)) {
			f.node.remember(int(size), len(f.node.data))
			f.node.data = f.node.data[:size]
		}
		return err
	})
}

func (f *file) Sync() error {
	return f.do("sync", true, func() error { return f.fs.sync(f.node) })
}

func (f *file) Map(off int64, n int) (data []byte, unmap func(), err error) {
	err = f.do("map", off >= 0 && n > 0, func() error {
		if off+int64(n) > int64(len(f.node.data)) {
			return io.ErrUnexpectedEOF
		}
		data = f.node.data[off:][:n:n]
		return nil
	})
	return data, func() {}, err
}

func (f *file) Close() error {
	return f.do("close", true, func() error {
		f.closed = true
		return nil
	})
}
