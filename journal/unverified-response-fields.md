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
