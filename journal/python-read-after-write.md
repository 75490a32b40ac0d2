# Python reported a withdrawal as having no effect

**Found by** a model that tested the clients.

**Symptom.** `withdraw_pledge` raised a plain `ApiError` although the pledge was withdrawn, if the link failed just after the response and the federation file lacked the home.

**Cause.** Verifying the response read the keys of the home, and `_report_failure_as_unknown` did not catch the error of that read. `cancel_round` and `end_round` had the same fault.

**Fix.** It catches `ApiError` too, for every write. Fetching the keys first would have refused a withdrawal that can succeed.

**Tests.** `test_reports_unknown_result_if_keys_cannot_be_read_after_write`.

**Cost.** None.
