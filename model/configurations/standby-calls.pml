/* contingency.pml: declines and silence cross calls, releases and an operator's stand-down. */
#define FIRST_OWNER_PLEDGES 3
#define MAX_KW 5
#define REQUIRED_KW 0
#define HAS_ACKNOWLEDGE_WITHIN 0
#define MAX_DECLINE_COUNT 2
