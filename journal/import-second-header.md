# A second header changed no unit

A model that tested the clients found it. Two sites' tables in one file had `Capacity (MW)` and then `Capacity (kW)`, and a 500 kW site was registered
as 500 MW. The import skipped any row that looked like a header, without comparing it with the first.

A later header must now have the same known columns at the same indexes, or the file is refused. Switching to the new header
would read this file correctly, but a pasted second table is as likely a mistake, and splitting a file is easy.

`ResourceSheetTest.refusesTheWholeFileForOneInvalidRow` has another unit and another order. There is no cost.
