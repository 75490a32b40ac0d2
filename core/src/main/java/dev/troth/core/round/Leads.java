package dev.troth.core.round;

/** How long before a deadline a home asks. These are facts about the home, which no single round's log determines. */
interface Leads {
    /** No request precedes the deadline by more. */
    int MAX_MILLIS = 1_000;

    /** Returns the lead of a request whose answer should arrive with the deadline, or 0 to ask at the deadline. */
    int getLeadMillis(String organizationId, long deadlineMillis);

    /** Returns how much earlier than that a Prepare is sent, because many rounds have this deadline. */
    int getMarginMillis(long deadlineMillis);
}
