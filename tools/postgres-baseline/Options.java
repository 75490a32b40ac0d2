import java.util.HashMap;
import java.util.Map;

/** The command line. README.md describes each option. */
record Options(
        boolean stampede,
        boolean batch,
        int organizationCount,
        int pledgesPerSecond,
        int stampedePledgeCount,
        int measuredSeconds,
        int warmupSeconds,
        int connectionCount,
        int batchIntervalMillis,
        int seed) {
    private static final Map<String, Integer> DEFAULTS = Map.of(
            "--organizations", 4,
            "--rate", 556,
            "--pledges", 3_000,
            "--seconds", 20,
            "--warmup", 4,
            "--connections", 0,
            "--batch-interval-ms", 0,
            "--seed", 1);

    static Options parseArguments(String[] arguments) {
        Map<String, Integer> values = new HashMap<>(DEFAULTS);
        boolean batch = false;
        boolean stampede = false;
        for (int index = 0; index < arguments.length; index++) {
            String argument = arguments[index];
            if (argument.equals("--batch")) {
                batch = true;
            } else if (argument.matches("steady|stampede")) {
                stampede = argument.equals("stampede");
            } else if (values.containsKey(argument)
                    && ++index < arguments.length
                    && arguments[index].matches("[1-9][0-9]{0,6}")) {
                values.put(argument, Integer.valueOf(arguments[index]));
            } else {
                throw new IllegalArgumentException("invalid argument " + argument
                        + ": expected steady, stampede, --batch, or a positive integer after one of "
                        + values.keySet());
            }
        }
        values.replace("--connections", 0, batch ? 1 : 16);
        return new Options(
                stampede,
                batch,
                values.get("--organizations"),
                values.get("--rate"),
                values.get("--pledges"),
                values.get("--seconds"),
                values.get("--warmup"),
                values.get("--connections"),
                values.get("--batch-interval-ms"),
                values.get("--seed"));
    }
}
