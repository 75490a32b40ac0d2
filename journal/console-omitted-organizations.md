# The console says "All" for an audience that omits members

**Found by** a model that read the [change to the default audience](admission-lowers-rules.md).

**Symptom.** A round's summary says "Organizations: All", although the home's view lists members in `omitted_organizations`. The form's review step says the same.

**Cause.** `round-summary.js` reads only `audience`, which is absent for a default audience. No page reads `omitted_organizations`.

**Still open.** The summary should name the omitted members, as the `troth` command does.

**Test.** `ConsoleAudienceTest.showsAllOrganizationsAlthoughTheAudienceOmitsAMember` passes while the fault exists. It adds the field to the server's response.
A first attempt admitted an organization that never started, and the home omitted nobody: an unheard member counts as the federation file's version, which was 5.
