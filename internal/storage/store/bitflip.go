package store

import (
	"bytes"
	mathbits "math/bits"

	"tabletrail/internal/base/bitflip"
)

// mendBit makes a frame match the CRC at its end, if flipping one bit will. sum gives the CRC of the bytes before that.
func mendBit(frame []byte, sum func([]byte) uint32) bool {
	if len(frame) < crcSize {
		return false
	}
	body, stored := frame[:len(frame)-crcSize], frame[len(frame)-crcSize:]
	actual := sum(body)
	difference := actual ^ order.Uint32(stored)
	if mathbits.OnesCount32(difference) <= 1 {
		order.PutUint32(stored, actual)
		return true
	}
	for at, mask := range bitflip.Suspects(int64(len(body)), difference) {
		body[at] ^= mask
		return true
	}
	return false
}

// mendFrame is mendBit for the frame at the start of data, whose size follows from the number at lengthAt. The bad bit
// may be in that number. It returns a mended copy of the frame, or nil.
func mendFrame(data []byte, lengthAt int, size func(length int64) int64, sum func([]byte) uint32) []byte {
	if len(data) < lengthAt+4 {
		return nil
	}
	stated := order.Uint32(data[lengthAt:])
	if n := size(int64(stated)); n <= int64(len(data)) {
		if frame := bytes.Clone(data[:n]); mendBit(frame, sum) {
			return frame
		}
	}
	for bit := range 32 {
		length := stated ^ 1<<bit
		n := size(int64(length))
		if n > int64(len(data)) {
			continue
		}
		frame := bytes.Clone(data[:n])
		order.PutUint32(frame[lengthAt:], length)
		if sum(frame[:n-crcSize]) == order.Uint32(frame[n-crcSize:]) {
			return frame
		}
	}
	return nil
}

// mendRecord returns a mended copy of a chunk's record, or nil.
func mendRecord(e entry, record []byte) []byte {
	record = bytes.Clone(record)
	if !mendBit(record, func(body []byte) uint32 { return checksum(e.hash[:], body) }) {
		return nil
	}
	return record
}
