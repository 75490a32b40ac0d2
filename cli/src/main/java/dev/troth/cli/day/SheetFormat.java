package dev.troth.cli.day;

import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * What a sheet of targets or bids may leave unstated.
 *
 * @param zone the time zone of a time without an offset
 * @param decimalMark needed if a number such as 1,234 has two readings
 */
public record SheetFormat(@Nullable ZoneId zone, @Nullable Character decimalMark) {}
