# Files to import, and how an import is judged.

# imports WORDS NAME ARGS...: imports a file that can be read in two ways. It returns if the import was made, with or without conflict rows.
# A refusal is right, and ends the case, if it changes nothing and names the doubt (WORDS) or a flag that settles one.
# A control's file is ordinary, and must not be refused, unless the case sets control_may_ask.
# A case that sets respelled gives that answer when it is asked about a respelled text, and goes on.
imports() {
  local words=$1 name=$2 before; shift 2
  before=$(on "$name" hash) || broke hash
  run on "$name" import "$@"
  if [ -n "${respelled:-}" ] && refused '--respelled take'; then run on "$name" import "$@" --respelled "$respelled"; fi
  ((code == 0)) && return
  ((code == 3)) && [ "$(ask "$name" "SELECT count(*) > 0 FROM trail_conflicts")" = 1 ] && return
  control && [ -z "${control_may_ask:-}" ] && wrong "exit $code, for an ordinary file"
  refused "$words|--(base|same-as|removed|verbatim|exact-keys|null)" || wrong "exit $code, which is no refusal that names the doubt"
  [ "$(on "$name" hash)" = "$before" ] || wrong "a refusal that changed the tables"
  echo "a clear refusal, which is right"; exit 0
}
# doubtful WORDS NAME ARGS...: the same, where conflict rows are right too, and end the case.
doubtful() { imports "$@"; ((code == 0)) || { echo "conflict rows, which is right"; exit 0; }; }
imported() { on "$1" import "${@:2}"; }
# later_save NAME ARGS...: imports a file that changes an edit of its earlier import, and answers that it is that file again.
later_save() {
  run imported "$@"
  refused 'later save' || wrong "no question whether it is a later save"
  works imported "$@" --same-as "$(sed -n 's/^ *--same-as \([a-z0-9]\{10\}\) .*/\1/p' <<<"$said")"
}
# imports_or_asks WORDS NAME ARGS...: the import that is judged. It returns if that went through with no conflict row.
# Conflict rows, or a refusal that changes nothing and has these words, are right and end the case. A control must go through.
imports_or_asks() {
  local words=$1 name=$2 before; shift 2
  before=$(on "$name" hash) || broke "no hash"
  run on "$name" import "$@"
  ((code == 0)) && return
  triggered || wrong "exit $code, for an ordinary file"
  ((code == 3)) && right "conflict rows"
  refused "$words" || wrong "exit $code, which is no refusal that names the doubt"
  [ "$(on "$name" hash)" = "$before" ] || wrong "a refusal that changed the tables"
  right "a clear refusal"
}
# load ARGS...: the office imports a file and commits it, as a step of the set-up.
load() { must on office import "$@"; must on office commit -m import; }
# nightly FILE ARGS...: the office imports a download and commits it, as a step of the set-up.
nightly() { must on office import --source h "$W/$1" "${@:2}"; must on office commit -m download; }
# judged WORDS FILE ARGS...: the download that is judged. Conflict rows, or a refusal with these words, are right unless it is a control's.
judged() {
  run on office import --source h "$W/$2" "${@:3}"
  ((code == 0)) && return
  triggered || wrong "exit $code, for an ordinary download"
  ((code == 3)) && right "conflict rows"
  refused "$1" && right "a clear refusal"
  wrong "exit $code, which is no refusal that names the doubt"
}

# lines FILE LINE...: writes a file.
lines() { printf '%s\n' "${@:2}" >"$1"; }
# members HEADINGS ROW...: writes h.zip as ODK Central would, with one household, these rows in its repeat, and media/ if that is there.
members() {
  local n=0 row
  lines h.csv village,KEY Oak,uuid:a
  lines h-member.csv "$1,PARENT_KEY,KEY"
  for row in "${@:2}"; do echo "$row,uuid:a,uuid:a/member[$((++n))]" >>h-member.csv; done
  rm -f h.zip; python3 -m zipfile -c h.zip h.csv h-member.csv $(ls -d media 2>/dev/null) || broke "no zip"
}
zipped() { rm -f "$1"; python3 -m zipfile -c "$@" || broke "no zip"; }
# book FILE: writes a workbook from standard input. A line "= NAME" starts a sheet, and the others are its rows, in CSV.
book() {
  python3 -c '
import csv, openpyxl, sys
book = openpyxl.Workbook(); book.remove(book.active)
for row in csv.reader(sys.stdin):
    if row[0].startswith("= "): sheet = book.create_sheet(row[0][2:])
    else: sheet.append([int(cell) if cell.isdigit() else cell or None for cell in row])
book.save(sys.argv[1])' "$1" || broke "it needs openpyxl"
}
# xl IN OUT OLD NEW [PART]: replaces text in a workbook's sheet, or in another part, and keeps the rest.
xl() {
  python3 - "$@" <<'END'
import sys, zipfile
source, target, old, new, part = (sys.argv[1:] + ["xl/worksheets/sheet"])[:5]
with zipfile.ZipFile(source) as a, zipfile.ZipFile(target, "w") as b:
    for name in a.namelist():
        data = a.read(name)
        if name.startswith(part):
            assert old.encode() in data
            data = data.replace(old.encode(), new.encode())
        b.writestr(name, data)
END
}
# sheet IN OUT ROW...: saves a workbook with these rows under its headings, and keeps its label. A row is written as in CSV.
sheet() {
  python3 - "$@" <<'END' || broke "can't write $2"
import re, sys, zipfile
source, target, *rows = sys.argv[1:]
def cell(place, text):
    if re.fullmatch(r"-?[1-9]\d*(\.\d+)?", text):
        return f'<c r="{place}"><v>{text}</v></c>'
    return f'<c r="{place}" t="inlineStr"><is><t>{text}</t></is></c>' if text else ""
body = "".join(f'<row r="{r}">' + "".join(cell(f"{chr(65 + c)}{r}", t) for c, t in enumerate(row.split(","))) + "</row>" for r, row in enumerate(rows, 2))
with zipfile.ZipFile(source) as book:
    parts = {name: book.read(name) for name in book.namelist()}
xml = re.sub(r"<dimension[^>]*>(</dimension>)?", "", parts["xl/worksheets/sheet1.xml"].decode())
parts["xl/worksheets/sheet1.xml"] = xml[:xml.index("</row>") + 6] + body + xml[xml.index("</sheetData>"):]
with zipfile.ZipFile(target, "w") as book:
    for name, data in parts.items():
        book.writestr(name, data)
END
}
# saves FILE [ROW...]: saves standard input over an export, as a program that keeps the column trail_row would.
# Each row gets the label of the exported row in its place, or of the one that a ROW numbers. A ROW of - is new.
saves() {
  python3 -c '
import json, re, sys
path, *numbers = sys.argv[1:]
old = re.findall(r"(?:,|:\")([vw][b-t]{20}[b-z]+)\"?}?$", open(path, encoding="utf-8").read(), re.M)
assert old, "the export has no labels"
labels = iter([None if n == "-" else old[int(n) - 1] for n in numbers] or old)
text = sys.stdin.buffer.read().decode()
if path.endswith(".jsonl"):
    text = re.sub("}", lambda _: ",\"trail_row\":%s}" % json.dumps(next(labels, None)), text)
else:
    head, *rows = text.splitlines()
    mark = ";" if ";" in head else ","
    text = "".join(line + "\n" for line in [head + mark + "trail_row"] + [row + mark + (next(labels, None) or "") for row in rows])
open(path, "wb").write(text.encode())' "$@" || exit 2
}
