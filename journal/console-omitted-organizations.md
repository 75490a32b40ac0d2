# The console said "All" for an audience that omits members

**Found by** a model that read the [change to the default audience](admission-lowers-rules.md).

**Symptom.** A round's summary says "Organizations: All", although the home's view lists members in `omitted_organizations`. The form's review step says the same.

**Cause.** `round-summary.js` reads only `audience`, which is absent for a default audience. No page reads `omitted_organizations`.

**Fix.** The summary names the omitted members and the reason. The review step cannot know them yet, and says "Every member that can take part". It costs nothing.

**Test.** `ConsoleAudienceTest.namesTheMembersThatTheAudienceOmits`. It adds the field to the server's response.
A first attempt admitted an organization that never started, and the home omitted nobody: an unheard member counts as the federation file's version, which was 5.
