"""Works LibreOffice Calc's clipboard for a test, through its own Copy and Paste.

It takes a folder for Calc's settings. Each line of input is a JSON request, and gets one line of JSON in answer:
{"copy": rows} fills a sheet with cells, each a text to enter and a number format, and copies them.
{"paste": true} pastes into an empty sheet, and answers with each cell's kind and text.
"""
import json
import os
import subprocess
import sys
import time
from typing import Any

import uno
from com.sun.star.connection import NoConnectException
from com.sun.star.lang import Locale


def connect(pipe: str, office: subprocess.Popen) -> Any:
    local = uno.getComponentContext()
    resolver = local.ServiceManager.createInstanceWithContext("com.sun.star.bridge.UnoUrlResolver", local)
    while office.poll() is None:
        try:
            return resolver.resolve(f"uno:pipe,name={pipe};urp;StarOffice.ComponentContext")
        except NoConnectException:
            time.sleep(0.1)
    sys.exit("LibreOffice has ended")


def select_cells(document: Any, rows: list[list[list[str]]]) -> None:
    sheet = document.Sheets[0]
    formats = document.NumberFormats
    english = Locale("en", "US", "")
    for r, row in enumerate(rows):
        for c, (text, code) in enumerate(row):
            cell = sheet.getCellByPosition(c, r)
            known = formats.queryKey(code, english, False)
            cell.NumberFormat = known if known >= 0 else formats.addNew(code, english)
            if code == "@":
                cell.String = text
            else:
                cell.Formula = text
    document.CurrentController.select(sheet.getCellRangeByPosition(0, 0, len(rows[0]) - 1, len(rows) - 1))


def contents(document: Any) -> list[list[str]]:
    sheet = document.Sheets[0]
    cursor = sheet.createCursor()
    cursor.gotoEndOfUsedArea(False)
    end = cursor.RangeAddress
    rows = [[sheet.getCellByPosition(c, r) for c in range(end.EndColumn + 1)] for r in range(end.EndRow + 1)]
    return [[f"{cell.Type.value.lower()} {cell.String}".strip() for cell in row] for row in rows]


def main() -> None:
    pipe = f"calc{os.getpid()}"
    settings = f"-env:UserInstallation=file://{sys.argv[1]}"
    office = subprocess.Popen(["soffice", settings, "--norestore", "--nologo", "--nodefault", f"--accept=pipe,name={pipe};urp;"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    context = connect(pipe, office)
    desktop = context.ServiceManager.createInstanceWithContext("com.sun.star.frame.Desktop", context)
    dispatcher = context.ServiceManager.createInstanceWithContext("com.sun.star.frame.DispatchHelper", context)
    try:
        for line in sys.stdin:
            request = json.loads(line)
            document = desktop.loadComponentFromURL("private:factory/scalc", "_blank", 0, ())
            if "copy" in request:
                select_cells(document, request["copy"])
            else:  # Calc asks in which language to read the cells, and Return takes the usual one
                subprocess.Popen(["xdotool", "search", "--sync", "--onlyvisible", "--name", "Import Options", "windowfocus", "--sync", "sleep", "1", "key", "--window", "0", "Return"])
            dispatcher.executeDispatch(document.CurrentController.Frame, ".uno:Copy" if "copy" in request else ".uno:Paste", "", 0, ())
            print(json.dumps(contents(document)), flush=True)
    finally:
        for document in desktop.Components:
            document.setModified(False)
        desktop.terminate()
        office.wait()


main()
