# The import stored wrong resources and exited with 0

**Found by** a model that tested the clients.

| Input | Was read as | Cause | Now |
| --- | --- | --- | --- |
| `Capacity (万kW)` in GBK, `Capacity ($/kW)`, `# Agents` | kW, agents | Normalizing deleted U+FFFD, `?` and symbols | An unknown title |
| `80,000` in an ignored column after the capacity | Zone or organization `000` | The check ended at the capacity | Refused if it changes a known cell |
| `40,000 kW peak`, `1,5 MWp` | 40 kW, 1 MW | The check listed suffixes | Refused with any suffix |
| `org-01:a,40,000` with the organization omitted | 40 kW | Two functions resolved the owner differently | Refused |
| `a,40, 000` | 40 kW | The space hid the split | Refused if the previous comma has no space |
| A bare `"` in one column of two rows | One row | It is valid RFC 4180 | Refused if two of its lines have a name and a capacity |
| `Summa`, `Totalt`, `Somme` | Resources | Not among the names of sums | Refused; `Somme`, also a site's name, only if it equals the sum of adjacent rows |

**Rejected.** Keeping `/` in titles would refuse `Capacity / kW`. Refusing every pair of cells that could be a number would refuse most exports with two
numeric columns or a street address, so `SheetSplits` consults the other rows. `250,500 kWh` imports again.

**Cost.** An ambiguous pair that the other rows do not explain needs quotes, another separator or `--decimal-mark '.'`. A typed row that equals a valid
row of its file, such as `a,400,1,5` under `name,capacity_kw,hours,zone`, is still read as that row, with a note.

**Tests** in `ResourceSheetTest`: `refusesACapacityTitleWithAReplacedCharacter`, `ignoresColumnsOfPricesSharesAndCounts`,
`refusesASplitNumberWithAnySuffixInAnyColumn`, `refusesLiteralQuotesThatJoinRows`, `refusesTheWholeFileForOneInvalidRow` and
`readsValidFilesThatResembleAmbiguousOnes`.
