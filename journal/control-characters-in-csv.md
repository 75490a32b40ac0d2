# Another organization's text drives the auditor's terminal

**Found by** a model that tested the audit commands on real processes.

**Symptom.** A home ended a round with a reason that held `ESC[2K ESC[1A`. Every member's `troth history` and `explain --format timeline_csv` wrote those bytes, which erased rows of the report on a terminal.
JSON passed U+009B and U+202E. A reason such as `x;=HYPERLINK(A1)` became a formula in a spreadsheet whose separator is the semicolon.

**Cause.** Only the text format replaced control characters, and the CSV guard looked only at a cell's first character.

**Fix.** `ControlCharacters.escape` writes every control and format character as `\uXXXX`, apart from tabs and line breaks. `SpreadsheetCsv` and `Json.print` both call it, so JSON keeps its exact value.
The formula guard also applies after a semicolon, a tab or a line break, and skips quotes: such a spreadsheet reads `""=1` as `=1`.

| Option | Why not |
| --- | --- |
| Escape only if standard output is a terminal | A saved report is printed with `cat` later |
| Refuse such reasons in the API | Stored logs have them, and a faulty peer does not use the API |
| Replace them with `?`, as the text format does | An auditor could not tell what was sent |

**Cost.** A CSV cell can differ from the logged text by escapes and apostrophes; `explain --format json` has the exact text. The zero-width joiners of some scripts are escaped too. The API's responses are unchanged.

**Tests.** `SpreadsheetCsvTest` failed in 14 of 16 cases without the fix. `JsonTest.escapesWhatATerminalWouldInterpret` covers JSON. No spreadsheet program was run.
