package dev.troth.core.view;

import dev.troth.proto.ListMetersResponse;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Meter;
import dev.troth.proto.Organization;
import dev.troth.proto.Registry;
import org.jspecify.annotations.Nullable;

/** Reads of the registry, under the conditions of {@link StateQueries}. */
public interface RegistryQueries {
    /** The result has no {@code federation_id}. */
    Registry describeRegistry();

    /** Returns the member whose admission is the registry's next change, and which a command has yet to admit; or null. */
    @Nullable
    Organization findPendingAdmission();

    /** Returns the location of the message that certifies this organization's own record, if it has changed its CAs. */
    @Nullable
    MessageLocation findCaLocation();

    /** Returns the leases that this organization has granted as the registrar. */
    Meter getMeter(String meterId);

    /** Omits the meters whose leases have all ended. */
    ListMetersResponse listMeters(String resourceName, String after, int limit);

    int countMeters(String resourceId);
}
