# The planted bugs' audit step did not run with an older default Java

The model that coordinated the fixes ran `testkit/planted-bugs/run` on a machine whose default `java` is 17. Each bug in the fold was reported as
`MISSED ... in the audit`.

**Cause.** The script called Maven directly, without the launcher's search for a JDK 25, and ignored its exit status. No fixture was written, so the
audit rejected none. The control run without a planted bug passed for the same reason.

**Fix.** The script writes the fixtures through `./troth test`, and stops with the build's output if there are none.

**Test.** The script itself, on that machine. CI only checks that the patches apply.

**Cost.** None for the product.
