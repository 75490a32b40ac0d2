# A second header changed no unit

A model that tested the clients found it. Two sites' tables in one file had `Capacity (MW)` and then `Capacity (kW)`, and a 500 kW site was registered
as 500 MW. The import skipped any row that looked like a header, without comparing it with the first.

A later header must now have the same known columns at the same indexes, or the file is refused. Switching to the new header
would read this file correctly, but a pasted second table is as likely a mistake, and splitting a file is easy.

`ResourceSheetTest.refusesTheWholeFileForOneInvalidRow` has another unit and another order. There is no cost.

That fix covered only headers with known titles. A model that tested it used `organization,name,kW` as the second header. The row was
skipped as one of an organization named `organization`, and 500 kW became 500 MW again. A row whose capacity cell names a unit of power
and has no digit is now refused too (`refusesAFileThatHasAnotherReading`). Validating the capacity of every skipped row would be
stricter, but one organization's `n/a` would then block the imports of all others.
