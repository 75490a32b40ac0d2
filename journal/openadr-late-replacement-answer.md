# An accepted answer to a replacement did not prevent its decline

Found by a model that tested the [fix for unanswered replacements](openadr-unanswered-replacement.md), by reading, and reproduced in process. No release has the fault.

A replacement was sent as number 0 and repeated under higher numbers. The adapter restarted. A slow controller, which answers each event once, then accepted number 0 and got 200. The moved effect was still declined as unanswered.

After a restart only the log explains an earlier number, and only answers that matched the state file ended the request in `Confirmations`. Both kinds now end a moved effect's request.
The event is still repeated, because number 0 may precede a stand-down. The other doubts are unchanged.

Test: `EventUpdateTest.keepsAMovedEffectWhoseFirstNumberIsAnsweredAfterARestart`. The fix has no known cost.
