# A single runner that lost its acknowledgement's response delivered nothing, and stayed assured

**Found by** a model that tested the clients.

**How it showed.** The agent's link failed after the acknowledgement was logged and before its response arrived, and returned after the window. The device never started.
A dependent plant ran the whole window without a warning, and the effect stayed `ACKNOWLEDGED`. Java and Python were the same.

**Cause.** [An acknowledgement with an unknown result starts nothing](runner-stored-schedule.md), but it counted at the home for good. At the window's end, the entry looked like a delivered one.

**Fix.** It has two parts, because a decline comes too late for the dependents.

- An entry whose pledge has no response is stored as `ACKNOWLEDGING` before the request. If its window ends in that phase, the runner declines the effect. A restart in an outage omits it from `onResume`.
- From rules version 5, that first acknowledgement [expires](acknowledgement-expiry.md) at the start, or after 5 s if that is later. The runner stores `SCHEDULED`, and [later](runner-dies-before-start.md) repeats it without `valid_for`.
  If the first response is lost, the home warns at the start. If the second is lost, the device starts.

| Rejected option | Reason |
| --- | --- |
| Start without the response | If the request did not arrive, `acknowledge_within` may have declined the effect and called standby |
| Decline each entry that ends as `PENDING` | A runner without its file finds an effect that an earlier run is delivering as `PENDING` too |

**Tests.** The scenarios `lost-acknowledgement-response` and `lost-acknowledgement-response-and-restart`, in both languages. Both fail with the earlier Python runner.

**Cost.** Argued: one more write of the file and one more logged command for each effect. Under rules version 4, a status read takes the command's place, and the dependents learn only after the window.
A link that fails between the two requests warns the dependents although the device runs. A file that kept `ACKNOWLEDGING` made a restart [decline a delivered effect](runner-declines-delivered-effect.md#a-single-runner).

**The same fault without a file.** A model that tested this fix found that a runner without its file acknowledged an already acknowledged effect for good, although a lost response starts nothing there either.
Each acknowledgement of an effect that is not `SCHEDULED` now expires. The scenario is `lost-acknowledgement-response-without-file`.
