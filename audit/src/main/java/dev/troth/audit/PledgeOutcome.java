package dev.troth.audit;

import dev.troth.proto.Disposition;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Dispositions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One row of the columns of {@link Dispositions}. */
public record PledgeOutcome(int number, Disposition disposition, DispositionDetail detail) {
    public static List<PledgeOutcome> listAll(Dispositions dispositions) {
        Map<Integer, DispositionDetail> details = new HashMap<>();
        dispositions.getDetailsList().forEach(detail -> details.put(detail.getNumber(), detail));
        return IntStream.range(0, dispositions.getNumbersCount())
                .mapToObj(index -> new PledgeOutcome(
                        dispositions.getNumbers(index),
                        dispositions.getDispositions(index),
                        details.getOrDefault(dispositions.getNumbers(index), DispositionDetail.getDefaultInstance())))
                .toList();
    }

    public long getCommittedKw(long pledgedKw) {
        if (disposition != Disposition.DISPOSITION_COMMITTED) {
            return 0;
        }
        return detail.getCommittedKw() > 0 ? detail.getCommittedKw() : pledgedKw;
    }
}
