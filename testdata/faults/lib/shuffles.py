"""Pairs each way in which Ben can shuffle sites under 0.4.0 with each edit that Ana can make to the weir, in tables of their own.

    shuffles.py schema | ana | ben STEP           prints SQL
    shuffles.py sound FILE                        checks that no value is on the wrong site, in an exported survey
    shuffles.py whole FILE BENS SEEN [TABLE...]   also checks that both have all their work there, but in those tables.
                                               BENS has his, and SEEN is what she had before her edits
"""
import os
import sqlite3
import sys

COLUMNS = "id INTEGER PRIMARY KEY, name TEXT, note TEXT, n COUNTER"
COUNTS = {"weir": 100, "marsh": 200, "ford": 300, "pond": 400}
# Ana adds 5 to the weir's count, and in one case Caz does too.
WEIRS_COUNTS = "100, 105, 110" if "TWICE" in os.environ else "100, 105"


def move(old, new):
    return f"UPDATE sites SET id = {new} WHERE id = {old}"


def enter(**keys):
    return "INSERT INTO sites (id, name, n) VALUES " + ", ".join(f"({key}, '{name}', {COUNTS[name]})" for name, key in keys.items())


def rebuild(key, columns=COLUMNS):
    return f"CREATE TABLE sites_new ({columns}); INSERT INTO sites_new (id, name, note, n) SELECT {key}, name, note, n FROM sites; " \
        "DROP TABLE sites; ALTER TABLE sites_new RENAME TO sites"


STAGE = "CREATE TABLE sites_staged AS SELECT * FROM sites"
UNSTAGE = "INSERT INTO sites SELECT 4 - id, name, note, n FROM sites_staged; DROP TABLE sites_staged"
DELETE = "DELETE FROM sites WHERE id = 1"

# A bar ends a commit.
BENS = {
    "move": move(1, 7),
    "swap": f"{move(1, 9)}; {move(2, 1)}; {move(9, 2)}",
    "slowswap": f"{move(1, 9)} | {move(2, 1)} | {move(9, 2)}",
    "shift": f"{move(3, 4)}; {move(2, 3)}; {move(1, 2)}",
    "andback": f"{move(1, 7)} | {move(7, 1)}",
    "reuse": f"{move(1, 7)}; {enter(pond=1)}",
    "slowreuse": f"{move(1, 7)} | {enter(pond=1)}",
    "retype": f"{DELETE} | {enter(pond=1)}",
    "retypeatonce": f"{DELETE}; {enter(pond=1)}",
    "oust": f"{DELETE}; {move(2, 1)}",
    "slowoust": f"{DELETE} | {move(2, 1)}",
    "moveanddelete": f"{move(1, 7)} | DELETE FROM sites WHERE id = 7 | {move(2, 1)}",
    "typeagain": f"DELETE FROM sites | {enter(pond=1, marsh=2, ford=3)}",
    "refill": f"{STAGE}; DELETE FROM sites; {UNSTAGE}",
    "slowrefill": f"{STAGE} | DELETE FROM sites | {UNSTAGE}",
    "remake": f"{STAGE}; DROP TABLE sites; CREATE TABLE sites ({COLUMNS}); {UNSTAGE}",
    "rebuild": rebuild("id"),
    "renumber": rebuild("4 - id"),
    "widen": rebuild("4 - id", COLUMNS + ", river TEXT"),
    "swapandrebuild": f"{move(1, 9)}; {move(2, 1)}; {move(9, 2)} | {rebuild('id')}",
}
if "MERGED_BEFORE_UPGRADE" in os.environ:
    del BENS["retypeatonce"]  # by the rules of 0.4.0, that is an edit

# Each has a query that finds it done.
ANAS = {
    "note": ("UPDATE sites SET note = 'weir' WHERE name = 'weir'", "SELECT 1 FROM sites WHERE note = 'weir'"),
    "count": ("UPDATE sites SET n = n + 5 WHERE name = 'weir'", "SELECT 1 FROM sites WHERE n IN (105, 110)"),
    "child": ("INSERT INTO samples SELECT name, id FROM sites WHERE name = 'weir'", "SELECT 1 FROM samples"),
    "delete": ("DELETE FROM sites WHERE name = 'weir'", "SELECT 1 WHERE 'weir' NOT IN (SELECT name FROM sites)"),
    "move": ("UPDATE sites SET id = 8 WHERE name = 'weir'", "SELECT 1 FROM sites WHERE name = 'weir' AND id = 8"),
}

FAULTS = {
    "a note is on another site": "SELECT 1 FROM sites WHERE note <> name",
    "a count is wrong": f"SELECT 1 FROM sites WHERE n IS NULL OR iif(name = 'weir', n NOT IN ({WEIRS_COUNTS}), name || n NOT IN ('marsh200', 'ford300', 'pond400'))",
    "a sample has another site": "SELECT 1 FROM samples LEFT JOIN sites ON site = id WHERE name IS NOT origin",
    "a site is there twice": "SELECT 1 FROM sites GROUP BY name HAVING count(*) > 1",
    "a site that nobody deleted is gone": "SELECT 1 WHERE (SELECT count(DISTINCT name) FROM sites WHERE name IN ('marsh', 'ford')) < 2",
}

CASES = [(bens, anas) for bens in BENS for anas in ANAS]


def own(sql, case):
    return sql.replace("sites", "sites_%s_%s" % case).replace("samples", "samples_%s_%s" % case)


def script(statements):
    print("".join(own(statements(*case), case) + ";\n" for case in CASES if statements(*case)) or "SELECT 1")


def faults_of(case, rows, bens_rows, seen_rows, is_whole):
    yield from (fault for fault, query in FAULTS.items() if rows(query))
    if not is_whole:
        return
    if seen_rows("SELECT 1 FROM sites WHERE name = 'weir'") and not rows(ANAS[case[1]][1]):
        yield "Ana's edit is lost"
    others = "SELECT id, name FROM sites WHERE name <> 'weir' ORDER BY id"
    if rows(others) != bens_rows(others):
        yield "Ben's work is lost"


def check(path, bens_path=None, seen_path=None, *clashing):
    def reader(file, case):
        return lambda query: sqlite3.connect(file).execute(own(query, case)).fetchall()

    code = 0
    for case in CASES:
        is_whole = bens_path and not {own("sites", case), own("samples", case)} & set(clashing)
        rows = reader(path, case)
        for fault in faults_of(case, rows, reader(bens_path, case), reader(seen_path, case), is_whole):
            print("wrong: %s, %s:" % case, fault, rows("SELECT * FROM sites"), rows("SELECT * FROM samples"))
            code = 1
    sys.exit(code)


command, *args = sys.argv[1:]
if command == "schema":
    script(lambda *_: f"CREATE TABLE sites ({COLUMNS}); {enter(weir=1, marsh=2, ford=3)}; "
           "CREATE TABLE samples (origin TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON UPDATE CASCADE)")
elif command == "ana":
    script(lambda _, anas: ANAS[anas][0])
elif command == "ben":
    script(lambda bens, _: (BENS[bens].split("|") + ["", ""])[int(args[0]) - 1])
else:
    check(*args)
