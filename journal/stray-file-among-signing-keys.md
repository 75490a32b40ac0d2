# A stray file among the signing keys halted replicas

A model that tested the operator's tools found it. A public key was saved as a `.pem` file in `signing-keys`. Nothing happened until the next
rotation, when each running replica read its directory again, and the parse error halted it.

`SigningKeyDirectory` skips such a file with one warning, and keeps its keys if the directory cannot be listed, as when descriptors
run out. Catching the error at the callers would have kept the replica alive without its new key. A start fails only if no key is usable.

`ReplicaFilesTest.keepsItsSigningKeysBesideAStrayFileAndWithoutTheDirectory` shows it. There is no cost.
