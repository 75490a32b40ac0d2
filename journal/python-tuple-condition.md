# A tuple of conditions always gave an unknown result

**Found by** a model that tested the clients. The home had accepted the pledge.

**Cause.** Only lists were normalized, so the tuple differed from the response's list.

**Fix.** Tuples are normalized too.

**Test.** `test_accepts_tuple_of_conditions`.

**Cost.** None.
