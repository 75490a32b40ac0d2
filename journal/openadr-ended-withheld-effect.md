# An event whose withheld first effect had ended was never cancelled

A model that tested the clients found it.

The state file was lost, and the federation file lacked the home of a chain's first effect. Once that effect had ended, the rest was sent
under a new id, and the old id was only omitted. A VEN that keeps omitted events dispatched 20 MW for 10. Declining a blocking effect
cured this only for a VEN that polls before that effect ends.

The replay left out every withheld effect. It now also covers those that have ended, and is repeated when an acknowledged one ends.
`VenSessionTest.cancelsAnEventWhoseWithheldFirstEffectHasEndedAfterFileIsLost` fails without the fix.
