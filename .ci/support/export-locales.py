"""Passes seeded exports through LibreOffice in three locales, and through pandas, all with their defaults.

Nobody edits a cell, so each import must change nothing or stop. The program's path is the only argument.
"""
import os
import random
import subprocess
import sys

import pandas

TABLES = [f't{n}' for n in range(8)]
LOCALES = {'american': 1033, 'german': 1031, 'french': 1036}
WINDOWS_1252, UTF_8 = 1, 76


def trail(*args, check=True):
    return subprocess.run([sys.argv[1], '-C', 'locales', *args], check=check, capture_output=True, text=True)


def row(dice, key):
    mass = dice.randrange(9000) / 10 ** dice.choice([0, 3, 3])
    day = f'2026-{dice.randint(1, 12):02}-{dice.randint(1, 28):02}'
    clock = f'{dice.randint(10, 23)}:{dice.randrange(60):02}'
    site = dice.choices(['weir', 'P-12', 'Éphémère', 'Берёзовка'], [9, 9, 9, 1])[0]
    return f"({key}, {mass}, '{day}', '{day} {clock}:30', '{clock}', {1772620245 + dice.randrange(9999)}, '{site}')"


def export(table):
    dice = random.Random(table)
    rows = ', '.join(row(dice, key) for key in range(dice.randint(1, 12)))
    trail('sql', f'CREATE TABLE {table} (id INTEGER PRIMARY KEY, mass REAL, day DATE, seen TIMESTAMP, start_time TEXT, logged_at INTEGER, site TEXT);'
          f'INSERT INTO {table} VALUES {rows}')
    trail('commit', '-m', table)
    for ending in 'csv', 'jsonl':
        trail('export', table, os.path.abspath(f'{table}.{ending}'))


def through_calc(folder, locale, encoding):
    subprocess.run(['soffice', f'-env:UserInstallation=file://{os.getcwd()}/profile', '--headless', f'--infilter=CSV:44,34,{UTF_8},1,,{locale}',
                    '--convert-to', f'csv:Text - txt - csv (StarCalc):44,34,{encoding}', '--outdir', folder, *(f'{table}.csv' for table in TABLES)],
                   check=True, capture_output=True)
    return [(table, f'{folder}/{table}.csv') for table in TABLES]


def through_pandas(table):
    pandas.read_json(f'{table}.jsonl', lines=True).to_json(f'{table}.jsonl', orient='records', lines=True)
    return table, f'{table}.jsonl'


subprocess.run([sys.argv[1], 'init', 'locales'], check=True, capture_output=True)
for name in TABLES:
    export(name)
saved = [through_pandas(name) for name in TABLES] + through_calc('windows', LOCALES['american'], WINDOWS_1252)
for name, number in LOCALES.items():
    saved += through_calc(name, number, UTF_8)

failures = 0
for name, path in saved:
    done = trail('import', name, os.path.abspath(path), '--update', check=False)
    if '--respelled keep' in done.stderr:
        done = trail('import', name, os.path.abspath(path), '--update', '--respelled', 'keep', check=False)
    changes = trail('diff').stdout
    says_how = done.returncode == 1 and ' --' in done.stderr and not path.startswith('american')
    if changes or done.returncode != 0 and not says_how:
        print(f'FAILED: {path}\n{done.stderr}{changes}')
        trail('restore')
        failures += 1
sys.exit(1 if failures else 0)
