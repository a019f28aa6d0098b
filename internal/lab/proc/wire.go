package proc

import (
	"io"
	"net"
	"time"
)

// Wires says what becomes of the traffic between two nodes while either is cut off. Nothing is ever refused.
type Wires int

// The kinds of wire.
const (
	Direct  Wires = iota // the nodes reach each other's own ports, and can't be cut off
	Holding              // bytes wait, and arrive after the cut
	Losing               // bytes are lost, and their connection breaks after the cut
)

// wire carries one node's connections to another, and returns the address to dial.
func (h *Host) wire(from, to *Node) (string, error) {
	if h.spec.Wires == Direct || from == to {
		return to.peerAddr, nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	h.listeners = append(h.listeners, listener)
	isCut := func() bool { return (from.cut.Load() || to.cut.Load()) && !h.stopped.Load() }
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", to.peerAddr)
			if err != nil {
				_ = near.Close()
				continue
			}
			go h.spec.Wires.carry(near, far, isCut)
			go h.spec.Wires.carry(far, near, isCut)
		}
	}()
	return listener.Addr().String(), nil
}

// carry copies one direction of a connection, until either end fails or closes.
func (w Wires) carry(dst, src net.Conn, isCut func() bool) {
	defer dst.Close()
	if w == Losing {
		defer src.Close()
		_, _ = io.Copy(&losingWriter{to: dst, isCut: isCut}, src)
		return
	}
	holding := holdingWriter{to: dst, isCut: isCut}
	_, _ = io.Copy(holding, src)
	holding.wait() // the news of the close is held too
}

type holdingWriter struct {
	to    io.Writer
	isCut func() bool
}

func (w holdingWriter) wait() {
	for w.isCut() {
		time.Sleep(10 * time.Millisecond)
	}
}

func (w holdingWriter) Write(p []byte) (int, error) {
	w.wait()
	return w.to.Write(p)
}

// A losingWriter that has lost something is broken for good, as a stream with a gap must be.
type losingWriter struct {
	to     io.Writer
	isCut  func() bool
	broken bool
}

func (w *losingWriter) Write(p []byte) (int, error) {
	if w.isCut() {
		w.broken = true
		return len(p), nil
	}
	if w.broken {
		return 0, io.ErrClosedPipe
	}
	return w.to.Write(p)
}
