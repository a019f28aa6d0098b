package format

import "tabletrail/internal/storage/wire"

const packMagic = "TTPK"

// PackHeader returns the start of a pack. Package pack writes the rest.
func PackHeader() wire.Writer { return header(packMagic) }

// PackBody returns what follows a pack's header.
func PackBody(pack []byte, what string) ([]byte, error) {
	_, body, err := afterHeader(pack, packMagic, what)
	return body, err
}

// IsEarlierPack reports whether data starts as a pack from before format 4 does, which brought in the checksum.
func IsEarlierPack(data []byte) bool {
	version, _, err := afterHeader(data, packMagic, "a pack")
	return version < 4 && err == nil
}
