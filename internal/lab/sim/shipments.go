package sim

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"

	"tabletrail/internal/bucket"
	"tabletrail/internal/storage/wire"
)

const (
	shipmentsFolder = "shipments/"
	piecesFolder    = "files/"
	pieceSize       = 512 << 10
)

// A photoSum is the SHA-256 of a FILE's bytes.
type photoSum = [sha256.Size]byte

// A shipment is what a record says of some files. A receipt has no keys.
type shipment struct {
	id   id
	list extent
	keys []byte
}

// name is what the names of its list and its pieces share.
func (s shipment) name() string { return strings.TrimPrefix(s.list.name, shipmentsFolder) }

func readShipments(field []byte) (shipments []shipment, err error) {
	r := wire.NewReader(field)
	for r.More() && r.OK() {
		epoch, id := r.Uint(), readID(r)
		list := extent{name: fmt.Sprintf("%s%d-%x", shipmentsFolder, epoch, id), offset: int64(r.Uint()), size: int64(r.Uint())}
		copy(list.sum[:], r.Raw(len(list.sum)))
		r.Uint() // the bytes of all its files
		isLoss := r.Uint() == 2
		keys := r.Raw(8 * r.Count())
		if !isLoss {
			shipments = append(shipments, shipment{id, list, keys})
		}
	}
	return shipments, r.End("a record's shipments")
}

// enterShipments checks that the host has every file that a new record names.
func (a *auditor) enterShipments(by *process, rec record) error {
	shipments, err := readShipments(rec.shipments)
	for _, s := range shipments {
		switch {
		case err != nil:
		case len(s.keys) == 0:
			a.world.result.Counts["photos: receipts"]++
			err = a.checkReceipt(s)
		default:
			a.world.result.Counts["photos: shipments named"]++
			if a.world.drawers[s.id].laptop != by.laptop {
				a.world.result.Counts["photos: shipments named by a lander"]++
			}
			a.shipments[s.name()] = s
			err = a.checkShipment(s)
		}
	}
	return err
}

// checkShipment reads a shipment that the log names, and notes its files as saved.
func (a *auditor) checkShipment(s shipment) error {
	list, err := a.read(s.list)
	if err != nil {
		return err
	}
	var rest []byte
	for n := 0; n == 0 || len(rest) == n*pieceSize; n++ {
		piece, _ := a.host.readRange(fmt.Sprint(piecesFolder, s.name(), "/", n), bucket.GetOptions{}) // then a file is cut short
		rest = append(rest, piece...)
	}
	r := wire.NewReader(list[headerSize:])
	var keys []byte
	for range r.Count() {
		sum, size := photoSum(r.Hash()), r.Uint()
		if uint64(len(rest)) < size || sha256.Sum256(rest[:size]) != sum {
			return fmt.Errorf("the manifest names the file %.6x, which the host lacks in %s", sum, s.name())
		}
		rest = rest[size:]
		keys = append(keys, sum[:8]...)
		a.photos[sum] = true
	}
	if !bytes.Equal(keys, s.keys) {
		return fmt.Errorf("the log names other files than %s has", s.list.name)
	}
	return r.End("a shipment's list")
}

// checkReceipt checks that the home has all the files of a shipment for which a carrier's log has a receipt.
func (a *auditor) checkReceipt(receipt shipment) error {
	keys := a.shipments[receipt.name()].keys
	for sum := range a.photos {
		for at := 0; at < len(keys); at += 8 {
			if bytes.Equal(keys[at:at+8], sum[:8]) && !a.world.home.audit.photos[sum] {
				return fmt.Errorf("a receipt says that the home has the file %.6x", sum)
			}
		}
	}
	return nil
}

// shipmentChanged checks a shipment that the log names, if a file that was stored or deleted is one of its own.
func (a *auditor) shipmentChanged(file string) error {
	name, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(file, shipmentsFolder), piecesFolder), "/")
	if s, named := a.shipments[name]; named {
		return a.checkShipment(s)
	}
	return nil
}
