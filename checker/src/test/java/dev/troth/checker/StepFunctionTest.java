package dev.troth.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Window;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StepFunctionTest {
    private static final int END_MILLIS = 20;

    @Test
    void agreesWithAnArrayOfEveryMillisecond() {
        var random = new SplittableRandom(1);
        var function = new StepFunction();
        long[] expectedKw = new long[END_MILLIS + 1];
        for (int step = 0; step < 500; step++) {
            int startMillis = random.nextInt(END_MILLIS);
            int endMillis = random.nextInt(startMillis, END_MILLIS + 1);
            long kw = step % 2 == 0 ? random.nextInt(-1, 2) : -expectedKw[startMillis];
            function.add(
                    Window.newBuilder()
                            .setStartMillis(startMillis)
                            .setEndMillis(endMillis)
                            .build(),
                    kw);
            IntStream.range(startMillis, endMillis).forEach(time -> expectedKw[time] += kw);

            long nextStepMillis = Long.MAX_VALUE;
            for (int time = END_MILLIS; time >= 0; time--) {
                assertThat(function.getValue(time)).isEqualTo(expectedKw[time]);
                assertThat(function.getNextStepMillis(time)).isEqualTo(nextStepMillis);
                nextStepMillis = time > 0 && expectedKw[time - 1] != expectedKw[time] ? time : nextStepMillis;
            }
        }
    }
}
