# The clients returned fields that no receipt proved

**Found by** models that tested the audit and the clients. Java returned 90 MW with a receipt for 40 MW, and `getPledge`
returned another organization's pledge. Both clients returned a repeated open's outcome unverified.

**Cause.** Java compared a receipt only with the request, and did not know its own organization. Neither client expected
an outcome from an open.

**Fix.** `ReceiptChecker` also compares the response's id, round and terms, and an open is verified. `OrganizationTrust`
finds the client's organization in the federation file by its CA or URLs. If neither identifies one, that comparison is
skipped. The response of `respondToEffect` is not verified.

**Test.** `ResponseValidationTest`, `test_results.py`.

**Cost.** An open whose outcome cannot be verified is an unknown result.

## The remaining answers

A later model went through every method of both clients.

| Answer | Before | Now |
| --- | --- | --- |
| An acknowledgement's pledge | Unverified in Java; the server sends no receipt with it | Java reads the receipt, and checks the returned terms against it. Python returns no pledge. Both check the id |
| A decline's pledge | Unverified | As an acknowledgement's. A decline must get through even if the home's keys are wrong, so a failed check only removes the terms |
| A withdrawn pledge | Verified in Python only | Verified in Java too, also on a stream |
| A refusal with a receipt | Unverified in both | The receipt must refuse this pledge; Java also compares the code |
| Pending pledges, open rounds, listings, feeds, resources, tokens | No receipt exists | Unchanged |

A receipt in the server's response would save the read, but earlier releases would still need it. The tests are in
`ResponseValidationTest` and `test_results.py`. An acknowledgement costs the Java SDK one more linearizable read.

A model that tested these fixes made Java also require `effect_response=DECLINED` in a decline's pledge, which needs no keys.
`rejectsADeclineWhosePledgeIsNotDeclined` fails without that. The terms were still returned unverified, also for a home that the federation
file lacks. They are now verified or absent: `returnsOnlyVerifiedTermsOfADeclinedPledge` fails without that. A decline costs one more read, after its write. The
OpenADR adapter uses no terms, and skips that read.
