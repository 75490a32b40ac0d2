# A pair's runner declined an effect that it had delivered

A model that tested the stored schedule found this by reading, and showed it in Java and Python, on replicas of 0.4.0 and 0.5.0, by putting back the cursor file from before the claim.
A file system that is remounted read-only has the same result, because the runner can then neither write nor delete the file.

- **Symptom.** The runner claimed and delivered the whole window. At its next start it declined the effect, which is final, with "the window ended before an instance had claimed the effect".
- **Cause.** The file still said `UNCLAIMED`, so the entry became `MISSED`. A claim under the runner's own name counted as one whose response was lost, and so as undelivered.
- **Fix.** The runner's own claim counts as undelivered only if the same run had seen the effect unclaimed. An effect with no claim is declined as before.
- **Test.** The scenario `pair-with-outdated-file`, in both languages.
- **Cost.** If a claim's response is lost, the link stays down until the window ends, and the runner also restarts, the undelivered effect stays acknowledged. That equals a claimant that has died.

## A single runner

The [fix for a lost response](runner-lost-acknowledgement-response.md) brought the fault back, as its author noted. If the file became read-only while it said `ACKNOWLEDGING`, the runner delivered, and declined at its next start after the window.

- **Fix.** The same rule: only a run that has seen the effect undelivered declines it. A stored `ACKNOWLEDGING` whose window ends within 15 s of the start, before `onResume` is certain to have stopped the device, counts as `PENDING`. A stored `MISSED` is still trusted.
- **Rejected by reasoning.** Requiring `acknowledgement_expired` declines a delivery whose link failed before its second acknowledgement. Not starting until the file is writable turns a disk fault into a missed delivery.
- **Test.** The scenario `read-only-file`, in both languages.
- **Cost.** A runner that loses the response and is then down until the window's end declines nothing. From rules version 5 the acknowledgement has expired, unless it was sent in the last 5 s. Under version 4 it stays, like that of a runner that dies after the response.
