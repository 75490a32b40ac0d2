# A repeat of `token create --expires +90d` never prints the secret

**Found by** a model that tested the control room's commands on real processes.

**Symptom.** The first run created the token and could not print it. The repeat got `ID_CONFLICT`, and a valid token remained that nobody had seen.

**Cause.** The pending file held only the secret, so the repeat resolved `+90d` to a later time, which made it another request.

**Fix.** The file also holds each text of `--expires` with the time that it meant. A repeat with the same relative text sends the same time, unless that has passed.
Copying the existing token's expiry after a conflict would need no file, but a repeat with `+1d` would then silently get 90 days. A file of an earlier release has only its first line, and still opens.

**Cost.** If the first request never arrived, the token's lifetime counts from that first run.

**Test.** `ControlRoomCommandTest.repeatsATokenCreationWithARelativeExpiry` failed without the fix.
