"""A seeded week, in which Quinn edits in QGIS, Rae in R and Pat through the page's server. The step linked runs this.

Each value is larger than all before it, and people settle a clash for the larger. So a cell must end with the last value that
anyone wrote in it. Each other value must have been seen by whoever wrote over it, or have been in a conflict row.
"""
import collections
import json
import random
import re
import sqlite3
import subprocess
import sys
import urllib.error
import urllib.request

from qgis.core import QgsApplication, QgsGeometry, QgsProject, QgsVectorLayer, QgsVectorLayerUtils

SURVEY = """
CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, longitude REAL, latitude REAL);
CREATE TABLE visits (id INTEGER PRIMARY KEY, tag INTEGER, site INTEGER REFERENCES sites ON UPDATE CASCADE, a INTEGER, b INTEGER);
INSERT INTO sites VALUES (1, 'weir', 1, 2), (2, 'marsh', 3, 4);
INSERT INTO visits SELECT value, value, 1, 0, 0 FROM generate_series(1, 5)"""
VISITS = "SELECT tag, name, a, b FROM visits LEFT JOIN sites ON sites.id = site ORDER BY tag"
CLASH = 3

dice = random.Random(int(sys.argv[1]))
tally = collections.Counter()
# story is printed if the week fails.
story = []


def trail(who, *args, allowed=(0,)):
    done = subprocess.run(["tabletrail", "-C", who, *args], capture_output=True, text=True, check=False)
    assert done.returncode in allowed, f"{who}: {args}: {done.stdout}{done.stderr}"
    return done


def ask(who, sql):
    return [tuple(row.values()) for row in json.loads(trail(who, "sql", "--json", sql).stdout)["rows"]]


class Ledger:
    """What the survey must end with."""

    def __init__(self):
        self.last = 100
        self.sites = {tag: "weir" for tag in range(1, 6)}
        self.written = collections.defaultdict(lambda: [0])
        self.seen = {0}
        self.weir = (1, 2)

    def next(self):
        self.last += 1
        return self.last

    def write(self, tag, column, saw):
        self.seen.add(saw)
        self.written[tag, column].append(self.next())
        story.append(f"{column} of visit {tag} goes from {saw} to {self.last}")
        return self.last

    def new_visit(self):
        tag = self.next()
        self.sites[tag] = dice.choice(["weir", "marsh"])
        return tag, self.sites[tag]

    def visits(self):
        return [(tag, site, self.written[tag, "a"][-1], self.written[tag, "b"][-1]) for tag, site in sorted(self.sites.items())]

    def unseen(self):
        return [(cell, value) for cell, values in self.written.items() for value in values[:-1] if value not in self.seen]


ledger = Ledger()


class Person:
    def __init__(self, name):
        self.name = name
        trail(".", "clone", "host", name)

    def sync(self):
        story.append(f"{self.name} syncs")
        self.until_settled("commit", "-m", "Work")
        self.until_settled("pull")
        if dice.random() < 0.5:
            self.kill_sync()
        self.send()

    def send(self):
        trail(self.name, "sync")

    def kill_sync(self):
        self.kill("sync")

    def kill(self, *args):
        """Kills a command once it has printed some lines. It may get further meanwhile, and any moment must do."""
        with subprocess.Popen(["tabletrail", "-C", self.name, *args], stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as doomed:
            for _ in range(dice.randint(1, 2)):
                doomed.stdout.readline()
            doomed.kill()
        tally["killed commands"] += doomed.returncode < 0

    def until_settled(self, *args):
        if dice.random() < 0.25:
            self.kill(*args)
        for _ in range(5):
            if ask(self.name, "SELECT 1 FROM trail_conflicts"):
                self.settle()
                trail(self.name, "commit", "-m", "Settle", allowed=(0, CLASH))
                continue
            done = trail(self.name, *args, allowed=(0, 1, CLASH))
            assert done.returncode != 1 or "nothing to commit" in done.stderr, done.stderr
            if done.returncode != CLASH:
                return
        raise AssertionError("the clashes don't end")

    def settle(self):
        tally["merges with conflict rows"] += 1
        story.append(ask(self.name, "SELECT kind, row_key, column_name, ours, theirs FROM trail_conflicts"))
        values = "WHERE kind = 'cell' AND column_name IN ('a', 'b')"
        ledger.seen.update(lost for lost, in ask(self.name, f"SELECT min(ours, theirs) FROM trail_conflicts {values}"))
        tangled = ask(self.name, "SELECT v.value ->> 'tag', v.value ->> 'a', v.value ->> 'b' "
                                 "FROM trail_conflicts, json_each(theirs, '$.visits') v WHERE kind = 'tangle'")
        trail(self.name, "sql", f"UPDATE trail_conflicts SET value = max(ours, theirs) {values}; UPDATE trail_conflicts SET take = 'ours'")
        for tag, a, b in tangled:
            for own in ask(self.name, f"SELECT a, b FROM visits WHERE tag = {tag}"):
                ledger.seen.update(min(pair) for pair in zip(own, (a, b)) if pair[0] != pair[1])
            trail(self.name, "sql", f"UPDATE visits SET a = max(a, {a}), b = max(b, {b}) WHERE tag = {tag}")


class Quinn(Person):
    """Her layers stay open until a sync asks her to close them, and her edits may stay unsaved through several syncs."""

    def __init__(self):
        super().__init__("quinn")
        trail("quinn", "link", "survey.gpkg")
        self.is_asked_to_close = False
        self.open()

    def open(self):
        self.sites, self.visits = (QgsProject.instance().addMapLayer(QgsVectorLayer(f"survey.gpkg|layername={name}", name, "ogr"))
                                   for name in ("sites", "visits"))
        self.unsaved = []

    def send(self):
        done = trail(self.name, "sync")
        self.is_asked_to_close = "save and close it there" in done.stdout + done.stderr

    def catch_up(self):
        """A refresh that deletes rows waits for her to close the file."""
        if not self.is_asked_to_close:
            return
        tally["closings of QGIS"] += 1
        self.save()
        QgsProject.instance().clear()
        self.sync()
        assert not self.is_asked_to_close
        self.open()

    def site(self, name):
        [found] = [site for site in self.sites.getFeatures() if site["name"] == name]
        return found

    def edit(self):
        visit = dice.choice(sorted((v for v in self.visits.getFeatures() if v["tag"] > 0), key=lambda v: v["tag"]))
        self.write(visit, dice.choice("ab"))

    def write(self, visit, column):
        self.visits.startEditing()
        value = ledger.write(visit["tag"], column, visit[column])
        assert self.visits.changeAttributeValue(visit.id(), self.visits.fields().indexOf(column), value)
        self.unsaved.append((visit.id(), visit["tag"], column, value))

    def add(self):
        self.visits.startEditing()
        tag, site = ledger.new_visit()
        cells = {"tag": tag, "site": self.site(site)["id"], "a": 0, "b": 0}
        values = {self.visits.fields().indexOf(name): value for name, value in cells.items()}
        assert self.visits.addFeature(QgsVectorLayerUtils.createFeature(self.visits, QgsGeometry(), values))

    def correct_sites(self):
        self.save()
        self.sites.startEditing()
        ledger.weir = (dice.randint(1, 80), dice.randint(1, 80))
        assert self.sites.changeGeometry(self.site("weir").id(), QgsGeometry.fromWkt("POINT (%d %d)" % ledger.weir))
        assert self.sites.changeAttributeValue(self.site("marsh").id(), self.sites.fields().indexOf("id"), ledger.next())
        self.save()

    def save(self):
        """A row that R has replaced is another feature. QGIS must say that it can't save to the old one, and she types again."""
        provider = self.visits.dataProvider()
        present = {visit["tag"]: visit.id() for visit in provider.getFeatures()}
        strays = [(tag, column, value) for fid, tag, column, value in self.unsaved if fid > 0 and fid != present[tag]]
        self.unsaved.clear()
        provider.clearErrors()
        for layer in self.sites, self.visits:
            assert not layer.isEditable() or layer.commitChanges(), layer.commitErrors()
        if not strays:
            return
        assert provider.errors(), f"QGIS has dropped {strays} in silence"
        for tag, column, value in strays:
            tally["edits that QGIS gave back"] += 1
            ledger.seen.add(value)
            self.write(self.visits.getFeature(present[tag]), column)
        self.save()


class Rae(Person):
    """She reads the visits into a frame, and writes it back on some later occasion."""

    def __init__(self):
        super().__init__("rae")
        trail("rae", "link", "survey.sqlite")
        self.start()

    def start(self):
        loop = 'input <- file("stdin", "r"); while (length(line <- readLines(input, 1))) { cat(eval(parse(text = line)), fill = 1e5); flush(stdout()) }'
        self.session = subprocess.Popen(["Rscript", "-e", loop], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.run('library(DBI); db <- dbConnect(RSQLite::SQLite(), "survey.sqlite", synchronous = NULL); dbGetQuery(db, "PRAGMA busy_timeout = 60000"); 0')
        self.tags = None

    def run(self, line):
        story.append(f"R runs {line}")
        print(line, file=self.session.stdin, flush=True)
        answer = self.session.stdout.readline()
        assert answer, f"R has stopped at: {line}"
        return answer.split()

    def work(self):
        if not self.tags:
            self.tags = self.run('frame <- dbReadTable(db, "visits"); sort(frame$tag[frame$tag > 0])')
            return
        tag, column = int(dice.choice(self.tags)), dice.choice("ab")
        [saw] = self.run(f"at <- frame$tag == {tag}; frame${column}[at]")
        self.run(f"frame${column}[at] <- {ledger.write(tag, column, int(saw))}")
        self.run(dice.choice([
            f'dbExecute(db, "UPDATE visits SET {column} = ? WHERE id = ?", list(frame${column}[at], frame$id[at]))',
            'dbExecute(db, "DELETE FROM visits"); dbAppendTable(db, "visits", frame)',
            'dbWriteTable(db, "visits", frame, overwrite = TRUE)',
        ]))
        self.tags = None

    def add(self):
        if self.tags:
            self.work()
        tag, site = ledger.new_visit()
        self.run(f"""site <- dbGetQuery(db, "SELECT id FROM sites WHERE name = '{site}'")$id; 0""")
        self.run(f'dbAppendTable(db, "visits", data.frame(tag = {tag}L, site = site, a = 0L, b = 0L))')
        self.sync()

    def crash(self):
        self.run('dbBegin(db); dbExecute(db, "UPDATE visits SET a = 1e6, b = 1e6")')
        self.stop()
        tally["killed sessions of R"] += 1
        self.sync()
        self.start()

    def stop(self):
        self.session.kill()
        self.session.wait()


class Pat(Person):
    """He makes the calls that the page makes."""

    def __init__(self):
        super().__init__("pat")
        self.start()

    def start(self):
        self.server = subprocess.Popen(["tabletrail", "-C", "pat", "ui", "--no-browser"], stdout=subprocess.PIPE, text=True)
        found = re.search(r"http://127\.0\.0\.1:\S+/", self.server.stdout.readline())
        assert found, "the page's server printed no address"
        self.address = found[0]

    def stop(self):
        self.server.kill()
        self.server.wait()

    def call(self, name, **request):
        post = urllib.request.Request(f"{self.address}api/{name}", json.dumps(request).encode(), {"Content-Type": "application/json"})
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(post) as reply:
                return json.load(reply)
        except urllib.error.HTTPError as refusal:
            raise AssertionError(f"{name}: {refusal.read()}") from refusal

    def update(self, **row):
        [outcome] = self.call("update", table="visits", rows=[row])
        assert not outcome["problem"], outcome

    def edit(self):
        rows = [row for row in self.call("rows", table="visits", limit=100)["rows"] if int(row["cells"][1]) > 0]
        row = dice.choice(sorted(rows, key=lambda row: int(row["cells"][1])))
        cells = dict(zip(["id", "tag", "site", "a", "b"], row["cells"]))
        column = dice.choice("ab")
        value = ledger.write(int(cells["tag"]), column, int(cells[column]))
        self.update(key=row["key"], sighting=row["sighting"], cells=[{"column": column, "was": cells[column], "value": str(value)}])

    def add(self):
        self.type_in(*ledger.new_visit())

    def type_in(self, tag, site):
        cells = {"tag": tag, "site": site, "a": 0, "b": 0}
        self.update(cells=[{"column": column, "value": str(value)} for column, value in cells.items()])

    def slip(self):
        """Deletes the visit that he last added by mistake, and adds another. Their tags are below zero."""
        sql = "DELETE FROM visits WHERE tag < 0"
        for tag in [tag for tag in ledger.sites if tag < 0]:
            self.call("sql", sql=sql, seen=self.call("sql", sql=sql)["effects"]["seen"])
            del ledger.sites[tag]
        ledger.sites[-ledger.next()] = "weir"
        self.type_in(-ledger.last, "weir")

    def send(self):
        result = self.call("sync")
        assert not result["held"] and not result["behind"], result

    def kill_sync(self):
        self.stop()
        tally["killed servers"] += 1
        super().kill_sync()
        self.start()


def same(got, want):
    assert got == want, f"got {got!r}, want {want!r}"


def week(quinn, rae, pat):
    team = [quinn, rae, pat]
    weights = {quinn.edit: 6, quinn.add: 1, quinn.correct_sites: 1, quinn.save: 3, rae.work: 8, rae.add: 1, rae.crash: 1,
               pat.edit: 4, pat.add: 1, pat.slip: 1, quinn.sync: 1, rae.sync: 1, pat.sync: 1}
    for _ in range(7):
        for act in dice.choices(list(weights), weights.values(), k=10):
            story.append(act.__qualname__)
            act()
        for person in dice.sample(team, 3):
            person.sync()
        quinn.catch_up()
    quinn.save()
    for person in team + team:
        person.sync()
    quinn.catch_up()

    same(ledger.unseen(), [])
    for person in team:
        same(ask(person.name, VISITS), ledger.visits())
        same(ask(person.name, "SELECT longitude, latitude FROM sites WHERE name = 'weir'"), [ledger.weir])
    same(sqlite3.connect("survey.sqlite").execute(VISITS).fetchall(), ledger.visits())
    names = {site["id"]: site["name"] for site in quinn.sites.getFeatures()}
    same(sorted((v["tag"], names[v["site"]], v["a"], v["b"]) for v in quinn.visits.getFeatures()), ledger.visits())
    print(f"ok: week {sys.argv[1]}, with {ledger.last - 100} values,", ", ".join(f"{n} {what}" for what, n in sorted(tally.items())))


def main():
    trail(".", "init", "office")
    trail("office", "sql", SURVEY)
    trail("office", "remote", "add", "origin", "host")
    trail("office", "sync", "-m", "Start")
    quinn, rae, pat = Quinn(), Rae(), Pat()
    try:
        week(quinn, rae, pat)
    except AssertionError:
        print(*story, sep="\n", flush=True)
        raise
    finally:
        rae.stop()
        pat.stop()


application = QgsApplication([], False)
application.initQgis()
main()
application.exitQgis()
