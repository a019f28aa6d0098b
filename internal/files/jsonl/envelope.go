package jsonl

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/setting"
)

// An envelope is a file of one object, which has the rows in one of its members. Servers and GIS programs answer so.
type envelope struct {
	// lists are where the members that are arrays of objects lie, and others the other members.
	lists  map[string]*io.SectionReader
	others map[string]json.RawMessage
}

// readEnvelope returns nil unless the file is one object with an array of objects in it. A name that says JSON Lines
// makes such an object a row.
func readEnvelope(in grid.Input) *envelope {
	if ext := strings.ToLower(filepath.Ext(in.Path)); ext == ".jsonl" || ext == ".ndjson" {
		return nil
	}
	leash := &grid.Leash{Reader: bufio.NewReaderSize(io.NewSectionReader(in.Data, 0, in.Data.Size()), 64<<10)}
	w := walker{Decoder: json.NewDecoder(leash), leash: leash, data: in.Data}
	if first, _ := w.Token(); first != json.Delim('{') {
		return nil
	}
	e := &envelope{lists: map[string]*io.SectionReader{}, others: map[string]json.RawMessage{}}
	for w.More() {
		if w.member(e) != nil {
			return nil // reading it as rows says what is wrong
		}
	}
	_, _ = w.Token()
	if _, err := w.Token(); !errors.Is(err, io.EOF) || len(e.lists) == 0 {
		return nil
	}
	return e
}

// A walker goes through an object without holding its lists in memory.
type walker struct {
	*json.Decoder
	leash *grid.Leash
	data  *io.SectionReader
}

// member adds the next member to an envelope.
func (w walker) member(e *envelope) error {
	token, err := w.Token()
	name, _ := token.(string)
	if err != nil {
		return err
	}
	start := w.InputOffset()
	head := make([]byte, 256)
	n, _ := w.data.ReadAt(head, start)
	value := bytes.TrimLeft(head[:n], ": \t\r\n")
	inside, isArray := bytes.CutPrefix(value, []byte("["))
	inside = bytes.TrimSpace(inside)
	var raw json.RawMessage
	if !isArray || !bytes.HasPrefix(inside, []byte("{")) && (!bytes.HasPrefix(inside, []byte("]")) || !slices.Contains(usualLists, name)) {
		err = w.Decode(&raw)
		e.others[name] = raw
		return err
	}
	start += int64(n - len(value))
	for _, err = w.Token(); err == nil && w.More(); w.leash.Slacken() {
		err = w.Decode(&raw)
	}
	if err == nil {
		_, err = w.Token()
	}
	e.lists[name] = io.NewSectionReader(w.data, start, w.InputOffset()-start)
	return err
}

// The members in which OData, KoboToolbox and GeoJSON have their rows.
const (
	odataList    = "value"
	koboList     = "results"
	featuresList = "features"
)

var usualLists = []string{odataList, koboList, featuresList}

// choose returns the name of the list that has the rows.
func (e *envelope) choose(in grid.Input) (string, error) {
	names := slices.Sorted(maps.Keys(e.lists))
	switch {
	case e.lists[in.Sheet] != nil:
		return in.Sheet, nil
	case in.Sheet != "":
		return "", in.WhichSheet("lists", names)
	case len(names) == 1 && slices.Contains(usualLists, names[0]):
		return names[0], nil
	}
	return "", setting.Errorf("the file is one object, with arrays of objects in %q: read one as the rows with %v, or the object as one row by naming the file .jsonl",
		names, setting.Sheet.To(names[0]))
}

// hasMorePages reports whether the server has said that more rows follow.
func (e *envelope) hasMorePages() bool {
	var properties struct{ ExceededTransferLimit bool } // where ArcGIS says it in GeoJSON
	_ = json.Unmarshal(e.others["properties"], &properties)
	if properties.ExceededTransferLimit || string(e.others["exceededTransferLimit"]) == "true" {
		return true
	}
	return slices.ContainsFunc([]string{"@odata.nextLink", "next"}, func(name string) bool { return bytes.HasPrefix(e.others[name], []byte(`"`)) })
}

// isInDegrees reports whether a GeoJSON file's places are longitudes and latitudes. Only older ones name another system.
func (e *envelope) isInDegrees() bool {
	system := e.others["crs"]
	return system == nil || string(system) == "null" || bytes.Contains(system, []byte("CRS84")) || bytes.Contains(system, []byte(`:4326"`))
}
