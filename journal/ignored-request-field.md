# A replica ignored the request fields that it did not know

Models that tested the SDKs and the upgrade found it. Between the first two steps of an upgrade, `troth token create --expires` at replicas of 0.3.0
succeeded and made a token that never expires, and `active=true` listed declined effects.

**Cause.** Protobuf keeps unknown fields silently. Only commands were checked for them, because only they are logged. The HTTP API has always refused them.

**Fix.** There are two halves, because the released replicas cannot change.

- A replica refuses an unknown field or enum value in every gRPC request, at any depth. That also ends the retryable `INTERNAL` for an unknown role.
- The Java client sends a field with `since_rules` only if the organization has activated that version, or every member reports a release that has it.

| Option for the client | Verdict |
| --- | --- |
| Check the response | A lost response leaves a live token |
| Check the answering replica's `release` | The request may reach another replica |
| Check only the rules version | Refuses `history`, and so the OpenADR adapter, in an organization that runs 0.4.0 and holds back its rules |
| **The rules version, or else all members' releases** | Only the first is cached, because a rollback can lower a release |

The client does not check commands: every release refuses their unknown fields, and a pledge should not pay for reflection. It cannot check a declaration,
which runs without a quorum. The signature covers those fields, so an older replica refuses them, although with a misleading 403. `include_warnings`
has no mark, because a release that ignores it has no warnings.

**What remains.** A generated gRPC client has no such check, so beside 0.4.0 it must read `rules_version` itself. Before an activation, a member that is
rolled back between the status and the request is not noticed.

**Tests.** `UnknownFieldTest`, `FieldSupportTest`, and `RequestFieldsTest`, which pins the requests of 0.4.0 and fails for a new field without a guard.

**Cost** (argued). One status request for each client that uses such a field, or one for each call before the activation. One pass by reflection over each unary gRPC request.

**In release 0.6.0** the clients need replicas of 0.5.0, which refuse every unknown field themselves. The client's check and its two tests were deleted.
