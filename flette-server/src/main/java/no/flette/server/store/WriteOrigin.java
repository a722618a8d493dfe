package no.flette.server.store;

import java.util.List;
import no.flette.core.PackRange;
import no.flette.platform.net.Fingerprint;
import org.jspecify.annotations.Nullable;

/**
 * Why and for whom a server writes, which decides how much free space the write must leave.
 *
 * @param uploader the node whose {@link SpaceQuota} applies; null for the server's own work
 * @param isCopy whether the shares are computed from other servers' ones, and so may be of any age
 */
public record WriteOrigin(WritePurpose purpose, @Nullable Fingerprint uploader, boolean isCopy) {
  public static WriteOrigin ofServer(WritePurpose purpose) {
    return new WriteOrigin(purpose, null, /* isCopy= */ true);
  }

  /** Returns the origin of a request that stores or pins {@code ranges}. */
  public static WriteOrigin ofRequest(Fingerprint sender, List<PackRange> ranges) {
    WritePurpose purpose = WritePurpose.DATA.raiseFor(ranges);
    return new WriteOrigin(
        purpose, purpose == WritePurpose.DATA ? sender : null, /* isCopy= */ false);
  }

  public WriteOrigin asCopy() {
    return new WriteOrigin(purpose, uploader, /* isCopy= */ true);
  }
}
