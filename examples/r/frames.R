# Get a tabletrail query into a data frame, and edits back in. Copy this file into your project. It needs jsonlite.

# Runs tabletrail in the folder db, and returns its JSON. Any exit code but 0 stops, after its message.
trail_run <- function(db, ..., input = character()) {
  stdin <- tempfile()
  stdout <- tempfile()
  on.exit(unlink(c(stdin, stdout)))
  writeLines(enc2utf8(input), stdin, useBytes = TRUE)
  code <- system2("tabletrail", shQuote(c("-C", db, "--json", ...)), stdin = stdin, stdout = stdout)
  if (code != 0) stop("tabletrail exited with ", code)
  jsonlite::read_json(stdout, bigint_as_char = TRUE)
}

# Returns the newest commit. Read at it and write against it, so that your edits undo nobody's.
trail_head <- function(db) trail_run(db, "log", "-n", "1")$commits[[1]]$commit

# Returns a query's rows at a commit. NULL is NA, and text stays text even if it is "NA" or "007".
trail_read <- function(db, sql, at) {
  rows <- trail_run(db, "sql", "--at", at, input = sql)$rows
  if (length(rows) == 0) return(data.frame())
  column <- function(name) {
    cells <- lapply(rows, function(row) if (is.null(row[[name]])) NA else row[[name]])
    # An integer that R would round arrives as text, and the rest of its column follows with every digit.
    if (any(vapply(cells, is.character, NA))) cells <- lapply(cells, function(x) if (is.numeric(x)) sprintf("%.17g", x) else x)
    unlist(cells)
  }
  data.frame(sapply(names(rows[[1]]), column, simplify = FALSE), check.names = FALSE)
}

# Applies the cells in which a frame differs from the commit base, and adds its new rows. It needs the key's columns.
trail_write <- function(db, table, frame, base) {
  lines <- rawConnection(raw(), "wb")
  on.exit(close(lines))
  rownames(frame) <- NULL
  # jsonlite keeps 15 digits, which would pass for an edit of every real that has more.
  exact <- function(x) ifelse(as.numeric(sprintf("%.15g", x)) == x, sprintf("%.15g", x), sprintf("%.17g", x))
  frame[] <- lapply(frame, function(x) if (is.numeric(x) && is.double(x)) replace(rep(NA, length(x)), !is.na(x), exact(x[!is.na(x)])) else x)
  jsonlite::stream_out(frame, lines, na = "null", verbose = FALSE)
  text <- rawToChar(rawConnectionValue(lines))
  Encoding(text) <- "UTF-8"
  trail_run(db, "import", table, "-", "--format", "jsonl", "--update", "--base", base, input = text)
}
