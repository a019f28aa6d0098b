#!/usr/bin/env python3
"""Times SQL in tabletrail and in the sqlite3 shell, in turns, on the survey at scale 1.

    bench/sql.py TABLETRAIL SURVEY_DIR WORK_DIR CPUS...      for instance 0,1 0-7

Both databases are loaded into WORK_DIR the first time (5 GB). Each run is a new process with a warm page cache,
pinned by taskset. The table has the median wall time, and our peak memory. Answers must agree.
"""
import csv
import os
import statistics
import subprocess
import sys
import time
from pathlib import Path

program, survey, work = (Path(arg).resolve() for arg in sys.argv[1:4])
ours, theirs = [program, "-C", work / "big"], ["sqlite3", "-csv", "-header", work / "ref.db"]


def load():
    schema, tables = (survey / "schema.sql").read_text(), (survey / "load-order.txt").read_text().split()
    subprocess.run([program, "init", work / "big"], check=True)
    subprocess.run([*ours, "sql", schema], check=True)
    for table in tables:
        subprocess.run([*ours, "import", table, survey / f"{table}.csv"], check=True)
    subprocess.run([*ours, "commit", "-m", "Load the survey"], check=True)
    imports = "".join(f".import --csv --skip 1 '{survey / table}.csv' {table}\n" for table in tables)
    indexes = "".join(line for line in schema.splitlines(True) if line.startswith("CREATE INDEX"))
    subprocess.run(theirs, input="PRAGMA cache_size = -1000000;\n" + schema.replace(indexes, "") + imports + indexes, text=True, check=True)


def run(cpus, command):
    start = time.perf_counter()
    child = subprocess.Popen(["taskset", "-c", cpus, *command], stdout=subprocess.PIPE)
    lines = sum(block.count(b"\n") for block in iter(lambda: child.stdout.read1(), b"") if (last := block))
    _, status, usage = os.wait4(child.pid, 0)
    assert status == 0, command
    return time.perf_counter() - start, usage.ru_maxrss // 1024, (lines, last.splitlines()[-1] if lines else None)


if not (work / "ref.db").exists():
    load()
with open(survey / "species_counts.csv") as f:
    sample, species = next(row for i, row in enumerate(csv.reader(f)) if i == 1000)[:2]
QUERIES = [  # name, runs, SQL
    ("start-up", 21, "SELECT 1"),
    ("point lookup", 21, f"SELECT individuals FROM species_counts WHERE sample_id = '{sample}' AND species_id = {species}"),
    ("count(*), 18M rows", 3, "SELECT count(*) FROM species_counts"),
    ("filter, 18M rows", 3, "SELECT sample_id, species_id FROM species_counts WHERE life_stage = 'adult' AND certainty > 'z'"),
    ("GROUP BY, 18M rows into 7", 3, "SELECT life_stage, count(*), sum(individuals) FROM species_counts GROUP BY life_stage ORDER BY 1"),
    ("GROUP BY, 18M rows into 2.4M", 3, "SELECT sample_id, count(*), sum(individuals) FROM species_counts GROUP BY sample_id"),
    ("GROUP BY, left to SQLite", 1, "SELECT life_stage, count(*) FILTER (WHERE species_id > 9) FROM species_counts GROUP BY 1"),
    ("indexed join", 7, "SELECT s.gear, count(*), sum(c.individuals) FROM species_counts c JOIN samples s ON s.sample_id = c.sample_id"
                        " WHERE c.species_id = 9611 GROUP BY s.gear ORDER BY 1"),
    ("unindexed join", 3, "SELECT count(*) FROM visits v JOIN sites s ON s.opened_on = v.visited_on"),
    ("UPDATE 1M neighbours", 3, "UPDATE species_counts SET individuals = individuals + 1 WHERE sample_id < '0e38e'"),
    ("UPDATE 1M all over", 3, "UPDATE species_counts SET individuals = individuals + 1 WHERE species_id % 18 = 3"),
]
print("| | cores | tabletrail | sqlite3 | ratio | memory |\n| --- | --- | --- | --- | --- | --- |")
for name, runs, sql in QUERIES:
    for cpus in sys.argv[4:]:
        pairs = [(run(cpus, [*ours, "sql", "--format", "csv", sql]), run(cpus, [*theirs, "PRAGMA foreign_keys = ON; " + sql])) for _ in range(runs)]
        assert all(a[2] == b[2] or a[2][0] + b[2][0] == 1 for a, b in pairs), (name, pairs)  # sqlite3 has no header without rows
        a, b = (statistics.median(pair[side][0] for pair in pairs) for side in (0, 1))
        print(f"| {name} | {cpus} | {a:.3g} s | {b:.3g} s | {a / b:.2g} | {max(pair[0][1] for pair in pairs)} MB |", flush=True)
