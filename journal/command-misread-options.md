# The command read options as something else

A model that tested the clients found these.

| Input | Was read as | Cause | Now |
| --- | --- | --- | --- |
| `--window 2027-01-10T23:00Z/23:30` in Paris | 23.5 hours | The end took the zone's offset, where ISO 8601 gives it the start's | Refused if the two differ |
| `--min-power 0MW` | All of the pledge | The API reads 0 as absent | Refused |
| Two `--if-zone-total` of one zone, or two `--step` of one window | Only the last | The options were maps | All are sent |
| `40.000kW` | 40 kW | A decimal point | Refused: kW have no fraction, so the point may separate thousands |

Following ISO 8601 for the first would have silently changed the windows of scripts that relied on the zone.

`ArgumentParsingTest` and `CommandTest.sendsEveryRepeatedOptionAndRefusesAMinimumOfZero` show them. There is no other cost.

The first check of a window compared offsets as text. A model that tested it found that `2027-02-01T14:00+00:00/14:30` was refused with
`--time-zone UTC`, because Java prints that offset as `Z`. The offsets are now parsed and compared
(`ArgumentParsingTest.acceptsEveryNotationOfTheZoneOffsetInAWindowStart`).
