/* contingency.pml: a timeout counts as a decline, and the round stands down below its target. */
#define FIRST_OWNER_PLEDGES 9
#define MAX_KW 6
#define REQUIRED_KW 3
#define HAS_ACKNOWLEDGE_WITHIN 1
#define MAX_DECLINE_COUNT 1
