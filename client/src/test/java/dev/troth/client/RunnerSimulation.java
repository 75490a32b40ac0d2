package dev.troth.client;

import static dev.troth.client.SimulatedEffectLog.RESOURCE_ID;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;

import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectResponseResult;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.WarningReason;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.BatchResults;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a scenario file's runner on one thread, as its host, client and device. Time passes only inside its requests and
 * sleeps, where its timers run.
 */
final class RunnerSimulation extends RunnerHost implements EffectRunner.Device {
    static final List<String> FAULTS = List.of(
            "ERROR_CODE_UNAVAILABLE",
            "ERROR_CODE_UNAUTHENTICATED",
            "ERROR_CODE_PERMISSION_DENIED",
            "ERROR_CODE_INVALID_ARGUMENT",
            "ERROR_CODE_TOO_LARGE",
            "lost_response",
            "kill_after",
            "kill",
            "file lost",
            "file corrupt",
            "file cursor",
            "disk full");

    private static final int DURATION_SECONDS = 200;
    private static final int RECOVERY_SECONDS = 16;

    private static final class ProcessExit extends Error {
        private static final long serialVersionUID = 1L;
    }

    final List<String> trace = new ArrayList<>();
    final Set<String> declinedIds = new HashSet<>();
    int requestCount;

    private final String fault;
    private final int faultIndex;
    private final String resourceFilter;
    private final Map<Integer, List<String>> commands = new HashMap<>();
    private final SimulatedEffectLog log = new SimulatedEffectLog();
    private final Set<String> flags = new HashSet<>();
    private final Set<String> runningIds = new HashSet<>();
    private final Set<String> warnedIds = new HashSet<>();
    /** The effects whose pledge was read after their last response. Any other acknowledgement is a renewal. */
    private final Set<String> fetchedIds = new HashSet<>();

    private String instance = "";
    private String text = "";
    private int rulesVersion = 5;
    private int pageSize = Integer.MAX_VALUE;
    private int second;
    private int skewSeconds;
    private int disruptionSecond;
    private int failingStopCount;
    /** The longest prefix of the feed that the runner has received. */
    private int readCount;

    private @Nullable EffectSchedule schedule;

    RunnerSimulation(List<String> lines, String fault, int faultIndex) {
        super(Path.of("unused"));
        this.fault = fault;
        this.faultIndex = faultIndex;
        resourceFilter = lines.contains("fleet") ? "" : RESOURCE_ID;
        for (String line : lines) {
            String[] parts = line.split(" ", 2);
            if (parts[0].equals("instance")) {
                instance = parts[1];
            } else if (parts[0].matches("\\d+")) {
                commands.computeIfAbsent(Integer.parseInt(parts[0]), _ -> new ArrayList<>())
                        .add(parts[1]);
            }
        }
    }

    RunnerSimulation runScenario() {
        var api = new EffectReader.Api(this::getStatus, this::listEffects, this::getPledges, this::respondToEffects);
        applyCommands();
        while (second < DURATION_SECONDS) {
            try {
                if (flags.contains("kill")) {
                    advanceSecond();
                    continue;
                }
                disruptionSecond = second;
                schedule = new EffectSchedule(this, resourceFilter, instance, this);
                var reader = new EffectReader(api, this, schedule, resourceFilter, instance, this);
                while (true) {
                    reader.runStep();
                }
            } catch (ProcessExit _) {
                schedule = null;
                if (!flags.contains("kill") && second < DURATION_SECONDS) {
                    advanceSecond();
                }
            }
        }
        return this;
    }

    private void advanceSecond() {
        EffectSchedule running = schedule;
        if (running != null) {
            running.runTimers();
            log.effects.forEach(this::checkInvariants);
            if (running.findFinalFailure() != null) {
                running.close();
                recordEvent("exit");
                throw new ProcessExit();
            }
        }
        log.expireAcknowledgements(toMillis(second)).forEach(effectId -> recordEvent("expired " + effectId));
        second++;
        applyCommands();
        if (running != null) {
            if (flags.contains("kill") || second >= DURATION_SECONDS) {
                throw new ProcessExit();
            }
            running.runTimers();
        }
    }

    private void checkInvariants(Effect effect) {
        String id = effect.getId();
        Pledge.Builder pledge = log.getPledge(id);
        boolean isRecovering = second - disruptionSecond <= RECOVERY_SECONDS;
        boolean isForgetful = flags.contains("forgetful");
        boolean isDue = pledge.getEffectResponse() != EFFECT_RESPONSE_UNSPECIFIED
                && pledge.getInstance().equals(instance)
                && effect.getWindow().getStartMillis() <= getWallMillis()
                && getWallMillis() < effect.getWindow().getEndMillis();
        boolean isViolated;
        if (runningIds.contains(id)) {
            ListEffectsResponse read = log.readFeed(0, readCount);
            boolean isCancelled = read.getNoticesList().stream()
                            .anyMatch(notice -> notice.getEffectId().equals(id))
                    || read.getWarningsList().stream()
                            .anyMatch(warning -> warning.getEffectId().equals(id)
                                    && warning.getStandDownAtMillis() > 0
                                    && warning.getStandDownAtMillis() <= toMillis(second));
            boolean isExcused = isRecovering && (isForgetful || flags.contains("stop_failed"));
            // A pair's runner without its file cannot tell its own delivery from its partner's.
            boolean isUnknown = !instance.isEmpty() && isForgetful;
            isViolated = (isCancelled || !isDue) && !isExcused && !isUnknown;
        } else {
            isViolated = isDue
                    && !isRecovering
                    && !isForgetful
                    && log.isActive(effect, toMillis(second))
                    && !warnedIds.contains(id);
        }
        if (isViolated) {
            throw new AssertionError("fault=%s index=%d: %s has isRunning=%s at second=%d: %s"
                    .formatted(fault, faultIndex, id, runningIds.contains(id), second, trace));
        }
    }

    private void applyCommands() {
        commands.getOrDefault(second, List.of()).forEach(this::applyCommand);
    }

    private void applyCommand(String command) {
        String[] words = command.split(" ", -1);
        String effectId = words.length > 1 ? "own:" + words[1] : "";
        switch (words[0]) {
            case "issue" ->
                log.issueEffect(
                        effectId,
                        toMillis(Integer.parseInt(words[2])),
                        toMillis(Integer.parseInt(words[3])),
                        words.length > 4 ? Long.parseLong(words[4]) : 1);
            case "history" -> {
                for (int index = 0; index < Integer.parseInt(words[1]); index++) {
                    applyCommand("issue old" + index + " -20 -10");
                    log.getPledge("own:old" + index).setEffectResponse(EFFECT_RESPONSE_ACKNOWLEDGED);
                }
            }
            case "page_size" -> pageSize = Integer.parseInt(words[1]);
            case "recover_site" -> {
                log.recoverSite();
                readCount = 0;
            }
            case "decline" -> log.declineEffect(effectId);
            case "lose_condition" -> log.loseCondition(effectId);
            case "warn" -> log.addWarning(effectId, WarningReason.WARNING_REASON_TARGET_AT_RISK, 0);
            case "stand_down" ->
                log.addWarning(effectId, WarningReason.WARNING_REASON_STAND_DOWN, toMillis(Integer.parseInt(words[2])));
            case "claim" -> {
                log.getPledge(effectId).setInstance("other").setEffectResponse(EFFECT_RESPONSE_ACKNOWLEDGED);
                log.expiryMillisById.remove(effectId);
            }
            case "rules" -> rulesVersion = Integer.parseInt(words[1]);
            case "fail_stops" -> failingStopCount = Integer.parseInt(words[1]);
            case "file" -> {
                flags.add("forgetful");
                text = switch (words[1]) {
                    case "lost" -> "";
                    case "corrupt" -> "\0\n\0";
                    case "cursor" -> text.split("\n", -1)[0];
                    default -> "foreign";
                };
            }
            case "start" -> flags.remove("kill");
            default -> {
                switch (command) {
                    case "link up" -> flags.remove("link down");
                    case "token valid" -> flags.remove("token invalid");
                    default -> flags.add(command);
                }
                skewSeconds = words[0].equals("skew") ? Integer.parseInt(words[1]) : skewSeconds;
                disruptionSecond = second;
            }
        }
    }

    private static long toMillis(int second) {
        return (1_800_000_000L + second) * 1_000;
    }

    private void recordEvent(String event) {
        trace.add((second + " " + event)
                .replaceAll("own:|EFFECT_RESPONSE_|NOTICE_REASON_|WARNING_REASON_", "")
                .strip());
    }

    private <T> T serveRequest(Supplier<T> execute, long waitMillis, BooleanSupplier isReady) {
        String currentFault = requestCount++ == faultIndex ? fault : "";
        if (!currentFault.isEmpty()) {
            disruptionSecond = second;
        }
        if (currentFault.startsWith("file") || currentFault.startsWith("disk")) {
            applyCommand(currentFault);
        }
        if (currentFault.equals("kill") || currentFault.startsWith("file")) {
            throw new ProcessExit();
        }
        if (currentFault.startsWith("ERROR_CODE_")) {
            throw createError(ErrorCode.valueOf(currentFault));
        }
        int startSecond = second;
        while (flags.contains("link down")
                || !(isReady.getAsBoolean()
                        || (second - startSecond) * 1_000L >= waitMillis
                        || flags.contains("token invalid"))) {
            if (second >= startSecond + 30) {
                throw createError(ErrorCode.ERROR_CODE_UNAVAILABLE);
            }
            advanceSecond();
        }
        if (flags.contains("token invalid")) {
            throw createError(ErrorCode.ERROR_CODE_UNAUTHENTICATED);
        }
        T result = execute.get();
        if (currentFault.equals("kill_after")) {
            throw new ProcessExit();
        }
        if (currentFault.equals("lost_response")) {
            throw createError(ErrorCode.ERROR_CODE_UNAVAILABLE);
        }
        return result;
    }

    private <T> T serveRequest(Supplier<T> execute) {
        return serveRequest(execute, 0, () -> true);
    }

    private static ApiException createError(ErrorCode code) {
        return ApiErrors.createException(code, "simulated");
    }

    private ReplicaStatus getStatus() {
        return serveRequest(() -> ReplicaStatus.newBuilder()
                .setReady(true)
                .setRulesVersion(rulesVersion)
                .setClockTimeMillis(toMillis(second))
                .build());
    }

    private ListEffectsResponse listEffects(ListEffectsRequest request) {
        if (request.getActive()) {
            return serveRequest(() -> log.listActiveEffects(toMillis(second)));
        }
        log.requireCurrentCursor(request.getAfter());
        int position = Integer.parseInt("0" + request.getAfter().replace(log.getCursorPrefix(), ""));
        if (flags.contains("slow pages") && pageSize < log.feed.size() - position) {
            sleep(6_000);
        }
        IntSupplier endPosition = () -> position + Math.min(pageSize, log.feed.size() - position);
        ListEffectsResponse page = serveRequest(
                () -> {
                    log.requireCurrentCursor(request.getAfter());
                    return log.readFeed(position, endPosition.getAsInt());
                },
                request.getWaitMillis(),
                () -> log.feed.size() > position || !log.isCurrentCursor(request.getAfter()));
        readCount = Math.max(readCount, endPosition.getAsInt());
        if (!text.isEmpty()) {
            flags.remove("forgetful");
        }
        if (endPosition.getAsInt() > position && flags.remove("cut_after_page")) {
            applyCommand("link down");
        }
        return request.getIncludeWarnings()
                ? page
                : page.toBuilder().clearWarnings().build();
    }

    private <Q, R> List<BatchResult<R>> serveBatch(List<Q> requests, Function<Q, R> executeItem) {
        try {
            return serveRequest(() -> executeBatch(requests, executeItem));
        } catch (ApiException e) {
            return Collections.nCopies(requests.size(), BatchResult.ofFailure(e));
        }
    }

    static <Q, R> List<BatchResult<R>> executeBatch(List<Q> requests, Function<Q, R> executeItem) {
        List<BatchResult<R>> results = new ArrayList<>();
        for (Q request : requests) {
            try {
                results.add(BatchResult.ofValue(executeItem.apply(request)));
            } catch (ApiException e) {
                results.add(BatchResult.ofFailure(e));
            }
        }
        return results;
    }

    private List<BatchResult<Pledge>> getPledges(List<GetPledgeRequest> requests) {
        for (GetPledgeRequest request : requests) {
            if (flags.contains("slow history") && request.getName().startsWith("old")) {
                advanceSecond();
            }
        }
        return serveBatch(requests, this::getPledge);
    }

    private Pledge getPledge(GetPledgeRequest request) {
        Pledge pledge = log.getPledge("own:" + request.getName()).build();
        fetchedIds.add("own:" + request.getName());
        if (flags.contains("unverifiable " + request.getName())) {
            throw new InvalidReceiptException(request.getRoundId(), "no receipt");
        }
        return pledge;
    }

    private List<BatchResult<EffectResponseResult>> respondToEffects(List<RespondToEffectRequest> requests) {
        List<BatchResult<EffectResponseResult>> results = serveBatch(requests, this::respondToEffect);
        if (results.getFirst().isSuccess() && flags.remove("cut_after_response")) {
            applyCommand("link down");
            return Collections.nCopies(
                    requests.size(), BatchResult.ofFailure(createError(ErrorCode.ERROR_CODE_UNAVAILABLE)));
        }
        return results;
    }

    private EffectResponseResult respondToEffect(RespondToEffectRequest request) {
        if ((request.getValidForMillis() != 0 || !request.getIfCursor().isEmpty()) && rulesVersion < 5) {
            throw new AssertionError("valid_for or if_cursor was sent at rules_version=" + rulesVersion);
        }
        log.requireCurrentCursor(request.getIfCursor());
        boolean wasExpired = log.getPledge(request.getEffectId()).getAcknowledgementExpired();
        Pledge pledge = log.applyResponse(request, toMillis(second));
        if (request.getResponse() == EFFECT_RESPONSE_DECLINED) {
            declinedIds.add(request.getEffectId());
        }
        if (fetchedIds.remove(request.getEffectId()) || request.getResponse() == EFFECT_RESPONSE_DECLINED) {
            recordEvent(request.getResponse() + " " + request.getEffectId() + " " + request.getInstance());
        }
        if (wasExpired && !pledge.getAcknowledgementExpired()) {
            recordEvent("renewed " + request.getEffectId());
        }
        return BatchResults.createResponseResult(pledge);
    }

    @Override
    long getWallMillis() {
        return toMillis(second + skewSeconds);
    }

    @Override
    long getMonotonicMillis() {
        return second * 1_000L;
    }

    @Override
    void sleep(long millis) {
        for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 1_000) {
            advanceSecond();
        }
    }

    @Override
    String readFile() {
        return text;
    }

    @Override
    void writeFile(String newText) throws IOException {
        requireWritable();
        if (flags.contains("disk full")) {
            throw new IOException("no space left on device");
        }
        text = newText;
    }

    private void requireWritable() throws IOException {
        if (flags.contains("disk read_only")) {
            throw new IOException("read-only file system");
        }
    }

    @Override
    void runInBackground(Runnable task) {
        task.run();
    }

    @Override
    void deleteFile() throws IOException {
        requireWritable();
        applyCommand("file lost");
    }

    @Override
    public void onStart(Effect effect) {
        recordEvent("start " + effect.getId() + (effect.getKw() == 1 ? "" : " kw=" + effect.getKw()));
        if (flags.contains(effect.getId().replace("own:", "fail_starts "))) {
            applyCommand("start_failed");
            throw new IllegalStateException("the inverter does not answer");
        }
        runningIds.add(effect.getId());
    }

    @Override
    public void onStop(String effectId) {
        recordEvent("stop " + effectId);
        if (failingStopCount > 0) {
            failingStopCount--;
            applyCommand("stop_failed");
            throw new IllegalStateException("the inverter does not answer");
        }
        runningIds.remove(effectId);
    }

    @Override
    public void onResume(Set<String> activeIds) {
        recordEvent("resume " + String.join(" ", new TreeSet<>(activeIds)));
        runningIds.retainAll(activeIds);
    }

    @Override
    public Optional<String> checkEffect(Effect effect, Pledge pledge) {
        return Optional.of("x" + Character.toString(0x1F50B).repeat(1_000))
                .filter(_ -> flags.contains(effect.getId().replace("own:", "object ")));
    }

    @Override
    public void onScheduled(Effect effect) {
        recordEvent("scheduled " + effect.getId());
    }

    @Override
    public void onNotice(EffectNotice notice) {
        recordEvent("notice " + notice.getEffectId() + " " + notice.getReason());
    }

    @Override
    public void onWarning(EffectWarning warning) {
        recordEvent("warning " + warning.getEffectId() + " " + warning.getReason());
        warnedIds.remove(warning.getEffectId());
        if (warning.getReason() == WarningReason.WARNING_REASON_HOME_UNREACHABLE) {
            warnedIds.add(warning.getEffectId());
        }
    }
}
