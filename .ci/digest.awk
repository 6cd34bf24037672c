# Prints each failure in the log of a step, with the first lines of its cause. A log that names none gives its last lines.

function show(line) {
  print substr(line, 1, 240)
  found = 1
}

function begin(kind, title, lines) {
  show(title)
  tool = kind
  left = lines
}

function cause(line) {
  sub(/^ +/, "", line)
  show("    " line)
  left--
}

{ last[NR % 10] = $0 }

# A test of pytest, then the statement that failed and its error.
/^_+ .*[^_ ].* _+$/ { gsub(/^_+ | _+$/, ""); begin("pytest", $0, 3); next }
tool == "pytest" { if (left && /^[>E] /) cause($0); next }

# A trial of the checker, then its findings. Of a traceback, only the last line is not indented.
/^FAIL / { begin("checker", $0, 3); next }
tool == "checker" && /^ +again: / { left = 0 }
tool == "checker" && left && /^(       )?[^ ]/ { cause($0); next }

# A panic of a Rust test, or an error of a compiler or linter.
/^thread .* panicked at / || /^error(\[E[0-9]+\])?: / || /: error: / { begin("rust", $0, 3); next }
tool == "rust" && /^(stack backtrace:|note: |$)/ { left = 0 }
tool == "rust" && left { cause($0) }

END {
  for (line = NR - 9; !found && line <= NR; line++) if (line > 0) print substr(last[line % 10], 1, 240)
}
