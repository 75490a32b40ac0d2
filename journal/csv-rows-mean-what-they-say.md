# A complete CSV row means what it says

A typed row can omit its last cell and have an unquoted thousands separator, so `a,40,500` under three titles may have been meant as 40,500 kW.
Release 0.3.0 tried to tell from the other rows, from units and even from street names. It still misread three kinds of typed rows, because they
equal valid ones. And it refused valid files, such as one with `a,100,400` under `name,capacity_mw,energy_mwh`.

| Option | Objection |
| --- | --- |
| More rules | Each had added another refusal of valid files, and none can separate equal rows |
| Refuse every row with fewer cells than the header | Typed files that omit an empty last cell worked before |
| **Read complete rows as written. Refuse a short row that has a comma between two digits** | A typed row that equals a valid one is read as that one |

A sum row is still refused by its name, because importing it would create a resource with the whole fleet's capacity, which cannot be deleted.

**Residue.** Public plant lists have `1.2000000000000002` MW. Rounding to 15 digits would miss the sum `99.9999999999986` and the 32-bit value
`1200.0999755859375`. A capacity is therefore rounded if it has at least 7 decimals of a kW, and is within a 32-bit float's precision of a whole kW.

**The quota.** A dry run checked each row alone, and passed an import that then stopped after 116,261 of 150,000 rows. The check now returns the memory that a
put adds and what is free, and the command adds them up. Computing that in the command would miss the replica's heap, and resources that its token cannot list.
Another writer can still take the memory between the check and the puts.
