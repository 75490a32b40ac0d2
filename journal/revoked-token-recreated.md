# Creating a revoked token again returned its secret

**Found by** a model that tested the clients. The call succeeded, and the secret got 401.

**Cause.** Both clients ignored `revoked` in the response.

**Fix.** They fail with `ID_CONFLICT`.

**Test.** `ResponseValidationTest`, `test_refuses_secret_of_revoked_token`.

**Cost.** None.
