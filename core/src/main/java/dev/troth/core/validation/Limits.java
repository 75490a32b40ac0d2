package dev.troth.core.validation;

/**
 * The limits on input. They keep 64-bit arithmetic exact:
 *
 * <ul>
 *   <li>a round's total is at most {@link #MAX_PLEDGES_PER_ROUND} x {@link #MAX_PLEDGE_KW} = 1e15 kW;
 *   <li>one pledge's energy is at most {@link #MAX_PLEDGE_KW} x {@link #MAX_WINDOW_MILLIS} = 7.9e18 kW ms;
 *   <li>an energy budget, one pledge's energy in a budget period, and the energy of everything that fits a budgeted
 *       resource's power in that period are each at most 2.7e18 kW ms, so the sum of all three fits as well.
 * </ul>
 */
public final class Limits {
    private static final long DAY_MILLIS = 86_400_000;

    /** Also the largest capacity of a resource that has an energy budget. */
    public static final long MAX_PLEDGE_KW = 1_000_000_000L;

    public static final long MAX_CAPACITY_KW = 1_000_000_000_000L;
    /** For a target, a cap, or a total in a condition. */
    public static final long MAX_TOTAL_KW = 1_000_000_000_000_000L;

    public static final long MAX_ENERGY_KWH = 700_000_000_000L;
    /** In either sign. */
    public static final long MAX_PRICE_PER_MWH = 1_000_000_000_000L;

    /** 9999-12-31T23:59:59.999Z, the last instant that RFC 3339 can express. */
    public static final long MAX_TIME_MILLIS = 253_402_300_799_999L;

    /**
     * The least time from a decision to the window's end, if the outcome goes to another organization. It covers a
     * delivery, a failover of its receiver, and the difference between two organizations' clocks.
     */
    public static final long DELIVERY_MARGIN_MILLIS = 5_000;

    /** Closing gets this before that margin: up to half as grace, and the rest for a probe to be answered or become overdue. */
    public static final long MIN_CLOSING_MILLIS = 2_000;

    public static final long MAX_WINDOW_MILLIS = 92 * DAY_MILLIS;
    public static final long MAX_ENERGY_PERIOD_MILLIS = 31 * DAY_MILLIS;
    public static final long MAX_GRACE_MILLIS = 3_600_000;

    public static final long MIN_ACKNOWLEDGEMENT_MILLIS = 1_000;
    public static final long MAX_ACKNOWLEDGEMENT_MILLIS = 900_000;

    /** A home cancels effects without an operator only this long before their start, because controllers poll every 10 s. */
    public static final long STAND_DOWN_LEAD_MILLIS = 30_000;

    public static final int MAX_ZONES_PER_ROUND = 64;
    public static final int MAX_ZONES_PER_RESOURCE = 16;

    public static final int MAX_INTERVAL_COUNT = 1_000;
    /** Of the {@code interval_max_kw} of all zone limits together. It keeps an announcement within a flow-control window. */
    public static final int MAX_ZONE_LIMIT_AMOUNTS = 20_000;
    /** Of the live members of one group. */
    public static final int MAX_GROUP_SIZE = 1_000;
    /**
     * Of a day's pledges and condition nodes, times its intervals. Verification takes at most a few steps, and 8 bytes, for
     * each. It allows 333,333 pledges with 96 intervals.
     */
    public static final long MAX_DAY_WORK = 32_000_000;

    /** The memory of one home's unsettled rounds, in each organization. It allows 524,288 rounds that name no audience. */
    public static final long MAX_ROUND_BYTES_PER_HOME = 256 << 20;

    /** The peak memory of the accepted pledges of one home's unsettled rounds: about 4 million without a condition. */
    public static final long MAX_OFFER_BYTES_PER_HOME = 1L << 30;

    /** Counts every accepted pledge, including withdrawn and replaced ones. */
    public static final int MAX_PLEDGES_PER_ROUND = 1_000_000;

    /**
     * Keeps a round's requests and its outcome within the largest slice. Before rules version 4 it applies to all of a
     * round's pledges.
     */
    public static final int MAX_SHARED_PLEDGES_PER_ROUND = 600_000;

    public static final int MAX_REQUIRED_PARTICIPANTS = 600_000;

    public static final int MAX_CONDITION_DEPTH = 16;
    public static final int MAX_CONDITION_NODES = 1_024;
    public static final int MAX_AUDIENCE_SIZE = 1_000;
    public static final int MAX_AGENTS_PER_RESOURCE = 1_000;
    public static final int MAX_SCHEDULE_STEPS = 10_000;
    public static final int MAX_ENERGY_BUDGETS = 1_000;
    /** In UTF-16 code units, for a reason, an address or a URL. */
    public static final int MAX_TEXT_LENGTH = 1_024;

    public static final int MAX_CERTIFICATE_LENGTH = 16_384;

    public static final long MAX_DELIVERED_KWH = 1_000_000_000L;

    public static final int MAX_GOVERNANCE_KEYS = 100;

    /** The fold takes a few milliseconds for so many. */
    public static final int MAX_METERS_PER_REQUEST = 1_000;

    private Limits() {}
}
