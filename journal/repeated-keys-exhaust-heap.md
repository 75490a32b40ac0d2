# Repeats of one request crashed every replica at every start

## Found

A model that ran stress tests repeated the `OpenRound` of a settled round 5,000 times. All replicas ran out of 8 GiB, and did so again at each start,
because the block was committed. With 210 conditions that each named one refused pledge 1,023 times, the organization took no write for 34 s.

## Cause

The prepare stage listed a key for each mention and read all values at once. The round's row had 4.8 MB of conditions, and only its existence was needed.

## Fix

Keys are distinct. Existence is tested one row at a time, and names are read 256 at a time. A prepared block does not retain a refused pledge's
condition (`RefusedTerms`), which also covers many different large refusals. A start scans 32 rows at a time instead of 4,096. No result of the fold changes.

**The first fix was not enough.** Nothing crashed, but 291 of the 5,000 repeats had no answer after 240 s. The result of each repeat peeked at the
participation, and so read the row again on the fold. It now stays resident, and a table keeps the last actor that a query loaded.

## Test

`LargeRowTest` counts the reads, and fails with either fix disabled. With real processes all 5,000 repeats get 200, and the repeated references cause no outage.
A directory that crashed three replicas of 0.2.0 at each of two starts, with heaps of 512 MiB, opened with those heaps and took writes.

## Cost

One hash set of names for each block. It was not measured.
