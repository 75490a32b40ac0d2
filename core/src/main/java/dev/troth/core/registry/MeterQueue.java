package dev.troth.core.registry;

import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.proto.MeterQueueRow;
import dev.troth.proto.MeterRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The unanswered requests of one owner, oldest first. The owner and its registrar apply the same limit. */
final class MeterQueue {
    /** Of what a block requests, and of what it decides. The unit is one meter, which takes a few microseconds. */
    static final int MAX_BLOCK_WORK = 1_250;

    /** Two full requests, so that the registrar decides one while the other travels. */
    private static final int MAX_WORK = 2_100;

    private static final int WORK_PER_REQUEST = 4;
    private static final int BYTES_PER_WORK = 128;

    private final String id;
    private final Deque<MeterRequest> requests = new ArrayDeque<>();
    private long lastNumber;
    private int work;
    private boolean hasChanged;

    MeterQueue(MeterQueueRow row) {
        id = row.getOrganizationId();
        row.getRequestsList().forEach(this::addRequest);
        lastNumber = row.getLastNumber();
        hasChanged = false;
    }

    static int computeWork(List<String> meterIds) {
        return WORK_PER_REQUEST + meterIds.size();
    }

    boolean hasRoomFor(List<String> meterIds) {
        return work + computeWork(meterIds) <= MAX_WORK;
    }

    long getLastNumber() {
        return lastNumber;
    }

    /** The caller must not change the collection. */
    Deque<MeterRequest> getRequests() {
        return requests;
    }

    void addRequest(MeterRequest request) {
        requests.addLast(request);
        lastNumber = request.getNumber();
        work += computeWork(request.getMeterIdsList());
        hasChanged = true;
    }

    MeterRequest removeOldest() {
        MeterRequest request = requests.removeFirst();
        work -= computeWork(request.getMeterIdsList());
        hasChanged = true;
        return request;
    }

    long getChargedBytes() {
        return (long) BYTES_PER_WORK * work;
    }

    void captureChanges(List<RowSource> sources) {
        if (hasChanged) {
            hasChanged = false;
            MeterQueueRow row = MeterQueueRow.newBuilder()
                    .setOrganizationId(id)
                    .addAllRequests(requests)
                    .setLastNumber(lastNumber)
                    .build();
            sources.add(output -> output.accept(Table.METER_QUEUE.encodeRow(row, id)));
        }
    }
}
