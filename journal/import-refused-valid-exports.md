# The import refused valid exports that 0.2.0 accepts

**Found by** a model that tested the [check for split numbers](import-titles-and-shifted-cells.md). Of its 33 valid files, chosen to be hard, 14 were refused.

**Cause.** `SheetSplits` took nearly any text after a number for the suffix of a split number, as in `500,110 kV` and `40,4 March 2021`, and a year for
the integer part of one. The message also suggested `--decimal-mark '.'` for `40,500 kW`, `1,5 MW` and `1,50,000`, which are refused with any mark.

**Fix.** A voltage, a duration or a street address is no part of a capacity, and a year under a title such as `year` has no decimals. Another row's decimal
point decides a pair that ends in a word. The message suggests the mark only if it resolves the pair.

**Rejected.** Each of these would restore a misread:

| Rule | Would accept | Would misread |
| --- | --- | --- |
| Any ungrouped capacity is evidence | Any text after three digits | `40,500 approx` beside `4000,checked` |
| An ungrouped number in another column is evidence | `4000,2,101` under `capacity_kw,units,zone` | `4000,80,500` under `capacity_kw,energy_kwh,zone` |
| A sum needs two summands | A site `soma` with its neighbor's capacity | `Somme` below one row |

**Cost.** The last two files stay refused, and import after the changes that their messages name. A typed `1,5 approx` beside `2.5,2 units` has the form of
a valid row, and is read as two cells, with a note.

**Tests** in `ResourceSheetTest`: `readsTwoCellsIfTheFileExcludesASplitNumber` and `suggestsOnlyRemediesThatResolveTheAmbiguity`.
