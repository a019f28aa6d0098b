package value

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// MaxFileSize is the most bytes of one file in a FILE cell.
	MaxFileSize = 16 << 30
	maxFileName = 255
)

// A File is what a FILE cell holds. The cell is text, as in {"name":"weir.jpg","size":3012877,"sha256":"9f86…"}.
type File struct {
	// Name is text from whoever attached the file. Only SafeName may become part of a path.
	Name string
	Size int64
	Sum  [sha256.Size]byte
}

// Value returns the cell.
func (f File) Value() Value {
	text := appendString([]byte(`{"name":`), []byte(f.Name))
	return TextBytes(fmt.Appendf(text, `,"size":%d,"sha256":"%x"}`, f.Size, f.Sum))
}

// String names the file in a message.
func (f File) String() string {
	if f.Name == "" {
		return fmt.Sprintf("the file %x", f.Sum[:6])
	}
	return fmt.Sprintf("%q (%x)", f.Name, f.Sum[:6])
}

// FileOf reads a FILE cell, and reports whether v is one.
func FileOf(v Value) (f File, ok bool) {
	var cell struct {
		Name   *string `json:"name"`
		Size   *int64  `json:"size"`
		SHA256 string  `json:"sha256"`
	}
	if v.class != ClassText || !strings.HasPrefix(strings.TrimSpace(v.b), "{") {
		return f, false
	}
	decoder := json.NewDecoder(bytes.NewReader(v.Bytes()))
	decoder.DisallowUnknownFields()
	if decoder.Decode(&cell) != nil || strings.TrimSpace(v.b[decoder.InputOffset():]) != "" {
		return f, false
	}
	sum, err := hex.DecodeString(cell.SHA256)
	if err != nil || len(sum) != len(f.Sum) || cell.Name == nil || cell.Size == nil || *cell.Size < 0 || *cell.Size > MaxFileSize {
		return f, false
	}
	return File{Name: *cell.Name, Size: *cell.Size, Sum: [sha256.Size]byte(sum)}, true
}

// SumOfCell is a quick way to the hash in a cell of a FILE column.
func SumOfCell(v Value) (sum [sha256.Size]byte) {
	if end := len(v.b) - len(`"}`); end > 2*len(sum) {
		_, _ = hex.Decode(sum[:], v.Bytes()[end-2*len(sum):end]) // what is no cell gives a hash that no file has
	}
	return sum
}

// gap matches the white space that JSON allows between two tokens, also where that is quoted.
const gap = `(?:\s|\\+[nrt])*`

// cellEnd matches the end of a FILE cell, also where that is quoted in JSON or laid out anew.
var cellEnd = regexp.MustCompile(`"size\\*"` + gap + `:` + gap + `\d+` + gap + `,` + gap + `\\*"sha256\\*"` + gap + `:` + gap + `\\*"([0-9a-f]{64})`)

// FilesIn returns the files whose cells are anywhere in some text. They have only their hashes.
func FilesIn(text []byte) (files []File) {
	if len(text) < 2*sha256.Size || !bytes.Contains(text, []byte(`"sha256`)) {
		return nil
	}
	for _, match := range cellEnd.FindAllSubmatch(text, -1) {
		var f File
		_, _ = hex.Decode(f.Sum[:], match[1]) // the pattern takes only digits
		files = append(files, f)
	}
	return files
}

func toFile(v Value) (Value, string) {
	f, ok := FileOf(v)
	switch {
	case v.class == ClassBlob:
		return v, "it is a blob"
	case !ok:
		return v, "attach a file, as with attach('weir.jpg')"
	case f.Name != CleanFileName(f.Name):
		return v, fmt.Sprintf("a file's name has 1 to %d bytes, is more than dots, and has no slash or control character", maxFileName)
	default:
		return f.Value(), ""
	}
}

// CleanFileName returns the nearest name that a FILE cell takes.
func CleanFileName(name string) string {
	name = strings.Map(func(r rune) rune {
		if r == '/' || r == '\\' || r == utf8.RuneError || unicode.In(r, unicode.Cc, unicode.Bidi_Control) {
			return '_'
		}
		return r
	}, name)
	if strings.Trim(name, ". ") == "" {
		return "file"
	}
	return shortened(name, maxFileName)
}

// shortened cuts a name down to so many bytes, and keeps its extension.
func shortened(name string, most int) string {
	const longestExtension = 16
	if len(name) <= most {
		return name
	}
	extension := name[max(strings.LastIndexByte(name, '.'), 0):]
	if len(extension) > longestExtension {
		extension = ""
	}
	return strings.ToValidUTF8(name[:most-len(extension)], "") + extension
}

// SafeName returns a name for the file that is one ordinary, visible entry of a folder on every system, and that no
// spreadsheet takes for a formula.
func (f File) SafeName() string {
	const longest = 120
	name := strings.Map(func(r rune) rune {
		if strings.ContainsRune(`<>:"|?*`, r) {
			return '_'
		}
		return r
	}, CleanFileName(f.Name))
	name = strings.TrimRight(shortened(name, longest), ". ")
	if name == "" || strings.ContainsAny(name[:1], ".-=+@~ ") || isDeviceName(name) {
		return "_" + name
	}
	return name
}

// isDeviceName reports whether Windows takes a name for a device, as it does "con.txt" and "COM1".
func isDeviceName(name string) bool {
	stem, _, _ := strings.Cut(strings.ToUpper(name), ".")
	switch strings.TrimRight(stem, "0123456789¹²³ ") {
	case "CON", "PRN", "AUX", "NUL", "COM", "LPT", "CONIN$", "CONOUT$":
		return true
	}
	return false
}
