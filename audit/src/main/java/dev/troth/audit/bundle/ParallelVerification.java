package dev.troth.audit.bundle;

import dev.troth.ledger.VerificationException;
import java.util.ArrayList;
import java.util.List;

/** Verifies independent parts of a bundle in parallel, because signatures are most of its cost. */
public final class ParallelVerification {
    /** Verifies one part. */
    public interface Verifier<T, R> {
        R verify(T part) throws VerificationException;
    }

    private interface Result<R> {
        R get() throws VerificationException;
    }

    private ParallelVerification() {}

    /** Returns the results in the order of {@code parts}, or throws the first failure in that order. */
    public static <T, R> List<R> verifyAll(List<T> parts, Verifier<T, R> verifier) throws VerificationException {
        List<R> verified = new ArrayList<>();
        for (Result<R> result :
                parts.parallelStream().map(part -> verifyPart(part, verifier)).toList()) {
            verified.add(result.get());
        }
        return verified;
    }

    private static <T, R> Result<R> verifyPart(T part, Verifier<T, R> verifier) {
        try {
            R verified = verifier.verify(part);
            return () -> verified;
        } catch (VerificationException e) {
            return () -> {
                throw e;
            };
        }
    }
}
