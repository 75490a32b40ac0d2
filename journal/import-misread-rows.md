# The import misread rows without a word

Two models that tested the clients found these.

| Input | Was read as | Cause |
| --- | --- | --- |
| `a,40,000,` under three titles | 40 kW | One extra cell was tolerated if it was empty |
| `Capacity (万kW)` | kW, a factor of 10,000 too small | Normalizing a title deleted every letter outside ASCII |
| Rows sorted above the header | Nothing | All of them counted as titles |
| `Subtotal`, `Sum` | Resources | Only `Total` was recognized |
| `org-02:a` with the organization `org-01` | A resource of org-02 | The id won |

Each is now refused with its row and cause. I considered keeping the extra empty cell when every row has one, but a file of one row,
or one whose capacities are all in the thousands, passes that test too.

`ResourceSheetTest.refusesAFileThatHasAnotherReading` shows them. The cost: a file whose rows end with a separator needs one after
its header too.

A model that tested the fix found one more. A row may omit its trailing empty cells, so `a,40,000` under `name,capacity_kw,notes`
has as many cells as the header, and was read as 40 kW.

The import now joins two unquoted cells up to the capacity wherever they form a number, and refuses the row if it is then valid too. That
also covers `1,5` in MW, and a split number in an earlier column. Refusing only a group with a leading zero would miss `40,500`. Taking the
other rows as evidence that a column is numeric would misread one typed row in an exported file. The cost: 40 kW in zone `101` needs quotes,
another separator or another order of columns. The tests are `refusesAnUnquotedNumberInARowThatOmitsItsLastCell` and
`readsAdjacentNumbersThatHaveOneReading`.

Another model that tested the clients found that a row above the header was still dropped if its capacity had a Swiss separator, as in
`1’500`, and that `Summe` became a resource. That check had its own pattern for numbers, and now uses `SheetNumbers`. The names of sums now
include German, French, Italian and Dutch ones.

A model that tested the check for split numbers found that it refuses common exports: `a,40,1` under `name,capacity_mw,zone`, and
`a,250,500` under `name,capacity_kw,energy_kwh`. `--decimal-mark '.'` resolves the first, and the error now says so:
`suggestsTheDecimalMarkOnlyIfItRemovesTheSecondReading`.

The second row alone has two readings, so the rest of the file must decide. It is read as two cells if the file is as a spreadsheet saves it without
thousands separators: every row fills the last column, both columns hold only plain numbers, no later column mixes numbers and text, and one number in the
first of the two has four or more digits. `000` is no plain number, so `40,000` is always refused. A long number in the second column is no evidence, because nobody
groups the digits of a zone. `readsCompleteRowsWithANumberAfterTheCapacity` fails without the fix, and `refusesAnUnquotedNumberInARowThatOmitsItsLastCell` has a file for
each condition. The cost: `c,40,500`, typed into such a file without its last cell, equals a valid row and is read as one. The import prints a note when it uses this rule.

A model that tested the clients found that an unquoted `1,200.5`, `40,000 kW` or `1,50,000` was still imported as its first group. The check asked whether the
joined cells are a valid capacity, and these are not. It now also refuses what has the form of a grouped number, or ends with a unit of power. The cost: `a,40,12,500`
needs quotes unless the file shows that it has no thousands separators. Four cases of `refusesAnUnquotedNumberInARowThatOmitsItsLastCell` fail without the fix.

A model that tested the operator's tools found that `40,000 kWp`, `40,000kVA`, `40,000*` and `40,000 (est.)` were still read as 40 kW. It also found that `a,1,200,000,org-01`
was skipped as a row of organization `200`. The check now covers those units and notes, and a row that would be skipped although a later cell names this organization.
Such rows need quotes. Five more cases of that test fail without the fix.

## Behavior in release 0.4.0

Save the sheet as CSV (RFC 4180) in UTF-8. Case, spaces and punctuation in titles do not matter, so `Capacity (kW)` works. Cells may
be separated by commas, semicolons, tabs or bars. Titles above the header, empty rows and repeats of the header are skipped.
A resource above the header, a different second header, a sum row and a row with more cells than the header are refused. Other
columns are ignored and reported. A number may have thousands separators and a decimal point or comma. One that has two
readings, such as `1,234` or MW with three decimals, needs `--decimal-mark '.'` or `--decimal-mark ','`. Scientific notation is refused, because
spreadsheets round it when they save. Names follow the API's rule, `[A-Za-z0-9._-]{1,64}`.

A row with all of the header's cells means what it says: `a,40,101` under `name,capacity_kw,zone` is 40 kW in zone 101. Quote a number that contains
the separator. A row may omit its last cells, but is then refused if a comma between two digits may have shifted a known column. Floating-point residue,
as in `1.2000000000000002` MW, is rounded away. To import a resource with the name of a sum, such as `Total`, write `org-02:Total`.
