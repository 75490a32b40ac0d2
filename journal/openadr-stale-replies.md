# The adapter answered from an old time and an old cache

A model that tested the OpenADR adapter found all three.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An event was `active` 4 s after its end | The time was read before a wait for a quorum | It is read again after the snapshot | `VenSessionTest.omitsAnEventThatEndsDuringTheRead` |
| Three polls took 8, 16 and 24 s with a timeout of 8 s | The timeout covered one API call, and requests queue | `VenQueue` times a request from its arrival | `OpenAdrTest.timesARequestFromItsArrival` |
| An `optIn` got 200 after a decline | The cache still said `ACKNOWLEDGED` | Each answer reads a snapshot first | `OpenAdrTest.refusesARepeatedOptInAfterADeclineThroughTheApi` |

Writing every `optIn` again would also fix the third, but OpenLEADR repeats its answers with each distribution, so each would have
become a block every 15 s. An answer now costs the reads of a poll.
