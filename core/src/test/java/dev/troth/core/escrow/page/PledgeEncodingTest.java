package dev.troth.core.escrow.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class PledgeEncodingTest {
    /** These locate the name and the options, or are not stored. */
    private static final Set<String> LAYOUT_FIELDS =
            Set.of("NAME_LENGTH", "RECORD_OFFSET", "OPTIONS_LENGTH", "LINK", "CONDITION_HINT");

    @Test
    void digestCoversEveryFieldOfAPledge() throws IllegalAccessException {
        for (Field constant : PledgeField.class.getFields()) {
            if (constant.get(null) instanceof PledgeField field) {
                assertThat(PledgeEncoding.VALUES.contains(field))
                        .as("PledgeEncoding.VALUES has %s", constant.getName())
                        .isEqualTo(!LAYOUT_FIELDS.contains(constant.getName()));
            }
        }
    }
}
