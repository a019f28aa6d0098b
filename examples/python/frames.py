"""Get a tabletrail query into a pandas data frame, and edits back in. Copy this file into your project."""

import json
import subprocess

import pandas as pd


def run(db, *args, stdin=""):
    """Run tabletrail in the folder db, and return its JSON. Any exit code but 0 raises, with its message."""
    done = subprocess.run(["tabletrail", "-C", str(db), "--json", *args], input=stdin, capture_output=True, encoding="utf-8")
    if done.returncode != 0:
        raise RuntimeError(f"exit {done.returncode}: {done.stderr.strip()}")
    return json.loads(done.stdout)


def head(db):
    """Return the newest commit. Read at it and write against it, so that your edits undo nobody's."""
    return run(db, "log", "-n", "1")["commits"][0]["commit"]


def read(db, sql, at):
    """Return a query's rows at a commit. NULL is NA, and text stays text even if it looks like a number."""
    frame = pd.DataFrame(run(db, "sql", "--at", at, stdin=sql)["rows"], dtype=object)
    for name in frame:
        frame[name] = pd.array(frame[name].tolist())
    return frame


def write(db, table, frame, base, *answers):
    """Apply the cells in which a frame differs from the commit base, and add its new rows. It needs the key's columns.

    If the write stops with a question, give the answer that it names, as in write(..., "--same-as", "none").
    """
    rows = frame.astype(object).where(frame.notna(), None).to_dict("records")
    lines = "".join(json.dumps(row, default=str) + "\n" for row in rows)
    return run(db, "import", table, "-", "--format", "jsonl", "--update", "--base", base, *answers, stdin=lines)
