# Webhooks: one message for a page

**Problem.** An aggregator's dispatch system takes signed HTTP requests. It must see a notice after its effect, and lose neither.

| Question | Option | Result |
| --- | --- | --- |
| Unit | One request for each entry | Order allows one request in flight. At a round trip of 40 ms, 100,000 effects would take 67 minutes |
| | **One for each page** | 100 requests. The body is the API's page, so a receiver needs one parser |
| A body that is too large | Read smaller pages | The page size does not limit notices and warnings, of which a page can have 10,000 each |
| | **Split the page after a 413** | Down to one entry. The cursor is stored after the last part |
| Failures | Back off for hours, then drop, as webhooks usually do | A later notice would overtake its effect, or be lost |
| | **Repeat within 2 s, forever** | One refused message stops the feed. The relay logs that |
| A site recovery | Exit | Devices would run on without notices until an operator acts |
| | **Post `effects.reset`, and start again** | Only after a read without the cursor has succeeded, because other mistakes get the same error code |
| Signature | **Standard Webhooks, through its Java library** | Receivers have verifiers in most languages. The test verifies with plain HMAC |
