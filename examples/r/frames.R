# Get a tabletrail query into a data frame, and edits back in. Copy this file into your project. It needs jsonlite.

# Runs tabletrail in the folder db, and returns its JSON. Any exit code but 0 stops, after its message.
trail_run <- function(db, ..., input = character()) {
  stdin <- tempfile()
  stdout <- tempfile()
  on.exit(unlink(c(stdin, stdout)))
  writeLines(enc2utf8(input), stdin, useBytes = TRUE)
  code <- system2("tabletrail", shQuote(c("-C", db, "--json", ...)), stdin = stdin, stdout = stdout)
  if (code != 0) stop("tabletrail exited with ", code)
  has_nul <- grepl("\\u0000", gsub("\\\\[^u]", "", readLines(stdout, warn = FALSE), useBytes = TRUE), fixed = TRUE, useBytes = TRUE)
  if (any(has_nul)) stop("a text has a NUL character, which R can't hold: select hex() of that column, or leave it out")
  jsonlite::read_json(stdout, bigint_as_char = TRUE)
}

# Returns the newest commit. Read at it and write against it, so that your edits undo nobody's.
trail_head <- function(db) trail_run(db, "log", "-n", "1")$commits[[1]]$commit

# Writes every digit of some numbers. jsonlite reads the integer -2^63 as a real, which an exponent would spoil.
long_digits <- function(x) sprintf(ifelse(x %in% -2^63, "%.0f", "%.17g"), x)

# Returns a query's rows at a commit. NULL is NA, and text stays text even if it is "NA" or "007".
trail_read <- function(db, sql, at) {
  rows <- trail_run(db, "sql", "--at", at, input = sql)$rows
  if (length(rows) == 0) return(data.frame())
  column <- function(name) {
    cells <- lapply(rows, function(row) if (is.null(row[[name]])) NA else row[[name]])
    # An integer that R would round arrives as text, and the rest of its column follows with every digit.
    if (any(vapply(cells, is.character, NA))) cells <- lapply(cells, function(x) if (is.numeric(x)) long_digits(x) else x)
    unlist(cells)
  }
  data.frame(sapply(names(rows[[1]]), column, simplify = FALSE), check.names = FALSE)
}

# Writes reals with 15 digits where those are exact, and otherwise 17. jsonlite reads them back, since as.numeric may be a bit off.
all_digits <- function(x) {
  text <- ifelse(is.na(x), NA, long_digits(x))
  finite <- which(is.finite(x))
  short <- sprintf("%.15g", x[finite])
  is_exact <- unlist(jsonlite::parse_json(paste0("[", paste(short, collapse = ","), "]"))) == x[finite]
  replace(text, finite[is_exact], short[is_exact])
}

# Writes times in UTC, to the microsecond.
in_utc <- function(x) {
  micros <- round(as.numeric(as.POSIXct(x)) * 1e6)
  seconds <- format(as.POSIXct(micros %/% 1e6, origin = "1970-01-01", tz = "UTC"), "%Y-%m-%dT%H:%M:%S")
  ifelse(is.na(micros), NA, sprintf("%s.%06.0fZ", seconds, micros %% 1e6))
}

# Applies the cells in which a frame differs from the commit base, and adds its new rows. It needs the key's columns.
# If the write stops with a question, give the answer that it names, as in trail_write(..., "--same-as", "none").
trail_write <- function(db, table, frame, base, ...) {
  if (any(rowSums(!is.na(frame)) == 0)) stop("a row has only NA, as frame[condition, ] gives where the condition is NA: use subset() or which()")
  lines <- rawConnection(raw(), "wb")
  on.exit(close(lines))
  rownames(frame) <- NULL
  # jsonlite keeps 15 digits of a real, and writes a time as the local clock shows it.
  exact <- function(x) {
    if (inherits(x, "POSIXt")) return(in_utc(x))
    if (is.numeric(x) && is.double(x)) all_digits(x) else x
  }
  frame[] <- lapply(frame, exact)
  jsonlite::stream_out(frame, lines, na = "null", verbose = FALSE)
  text <- rawToChar(rawConnectionValue(lines))
  Encoding(text) <- "UTF-8"
  trail_run(db, "import", table, "-", "--format", "jsonl", "--update", "--base", base, ..., input = text)
}
